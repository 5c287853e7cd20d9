package localcluster

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes ties the node's life to its launcher, and keeps it out
// of the terminal's process group so that the launcher alone handles Ctrl-C.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// pinThread restricts the calling thread to coreCount of its allowed cores, from the firstCore-th on.
func pinThread(firstCore, coreCount int) error {
	var allowed, selected unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	if firstCore+coreCount > allowed.Count() {
		return fmt.Errorf("cores %d to %d are beyond the %d available", firstCore, firstCore+coreCount-1, allowed.Count())
	}
	for core, rank := 0, 0; rank < firstCore+coreCount; core++ {
		if allowed.IsSet(core) {
			if rank >= firstCore {
				selected.Set(core)
			}
			rank++
		}
	}
	return unix.SchedSetaffinity(0, &selected)
}
