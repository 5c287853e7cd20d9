package diskio

import (
	"os"

	"golang.org/x/sys/unix"
)

func getRollbackDetectorDirectory() string { return os.TempDir() }

func readBootID() ([]byte, error) { return unix.SysctlRaw("kern.bootsessionuuid") }
