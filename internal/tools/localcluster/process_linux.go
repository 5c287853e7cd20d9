package localcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes ties the node's life to its launcher, and keeps it out
// of the terminal's process group so that the launcher alone handles Ctrl-C.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// allowedCores is read at start-up, before the caller can narrow its own affinity.
var allowedCores = func() (cores []int) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return nil
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}()

// pinThread restricts the calling thread to cores.
func pinThread(cores []int) error {
	var selected unix.CPUSet
	for _, core := range cores {
		selected.Set(core)
	}
	return unix.SchedSetaffinity(0, &selected)
}
