// Package cputime reads the CPU time of the running process.
package cputime

import (
	"syscall"
	"time"
)

// Read returns the user and system time that the process has used.
func Read() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
