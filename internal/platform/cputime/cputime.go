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

// CoreTimes is the cumulative use of some cores, by all processes.
type CoreTimes struct {
	// Count is the number of those cores.
	Count int
	// busySeconds includes stolenSeconds.
	busySeconds, availableSeconds, stolenSeconds float64
}

// GetStolenShareSince returns the fraction of the time after earlier in which the hypervisor withheld the cores.
func (t CoreTimes) GetStolenShareSince(earlier CoreTimes) float64 {
	stolenSeconds := t.stolenSeconds - earlier.stolenSeconds
	if stolenSeconds <= 0 {
		return 0
	}
	return t.GetUtilizationSince(earlier) * stolenSeconds / max(t.busySeconds-earlier.busySeconds, stolenSeconds)
}

// GetUtilizationSince returns the fraction of the time after earlier in which the cores were busy.
func (t CoreTimes) GetUtilizationSince(earlier CoreTimes) float64 {
	busySeconds := t.busySeconds - earlier.busySeconds
	if busySeconds <= 0 {
		return 0
	}
	return busySeconds / (busySeconds + max(t.availableSeconds-earlier.availableSeconds, 0))
}
