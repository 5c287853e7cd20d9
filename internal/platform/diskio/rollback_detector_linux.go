package diskio

import "os"

func getRollbackDetectorDirectory() string { return "/dev/shm" }

func readBootID() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }
