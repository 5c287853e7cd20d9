package diskio

import (
	"os"

	"golang.org/x/sys/unix"
)

func getWitnessDirectory() string { return os.TempDir() }

func readBootID() ([]byte, error) { return unix.SysctlRaw("kern.bootsessionuuid") }
