package cputime

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadCores returns the times of the cores on which the process may run, or zeros if they are unknown.
func ReadCores() (times CoreTimes) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	stat, _ := proc.Stat() // empty after an error
	for index, core := range stat.CPU {
		if allowed.IsSet(int(index)) {
			times.busySeconds += core.User + core.System + core.IRQ + core.SoftIRQ + core.Steal
			times.availableSeconds += core.Idle + core.Iowait + core.Nice
			times.stolenSeconds += core.Steal
			times.Count++
		}
	}
	return times
}
