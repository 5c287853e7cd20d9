//go:build !darwin

package bootid

import "os"

// Read returns the ID that the kernel drew when it booted.
func Read() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }
