package bootid

import "golang.org/x/sys/unix"

// Read returns the ID that the kernel drew when it booted.
func Read() ([]byte, error) { return unix.SysctlRaw("kern.bootsessionuuid") }
