package daemon

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"github.com/finchline/splitkv/internal/platform/vmclock"
)

// machineGeneration tells whether the virtual machine has been restored since the process started.
type machineGeneration struct {
	counter *vmclock.Counter
	initial uint64
}

func readMachineGeneration(config Config) machineGeneration {
	counter, err := vmclock.Open(config.VMClockPath)
	if err == nil {
		config.Logger.Info("the hypervisor reports restores from snapshots", "device", config.VMClockPath)
	} else if vmclock.IsWithheld(err, os.DirFS("/sys")) {
		config.Logger.Warn("the kernel has a device that can report restores from snapshots, but the node cannot open it; "+
			"grant access, or never resume this machine from a snapshot", "error", err)
	} else if !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Info("the node cannot read the hypervisor's reports of restores from snapshots", "error", err)
	}
	return machineGeneration{counter, counter.GetGeneration()}
}

func (g machineGeneration) hasChanged() bool { return g.counter.GetGeneration() != g.initial }

// restartProcess runs the program again under the same PID, so it needs no supervisor. It returns only on failure.
func restartProcess() error {
	path, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(path, os.Args, os.Environ())
}
