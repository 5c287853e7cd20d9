package budget

import (
	"runtime"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"
	"go.uber.org/automaxprocs/maxprocs"
)

// ReadProcessLimits returns the resources of the process's cgroup, or of the
// machine where the cgroup sets no limit or cannot be read.
func ReadProcessLimits() Limits {
	limits := Limits{MemoryBytes: int64(memory.TotalMemory()), CoreCount: float64(runtime.GOMAXPROCS(0))}
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil {
		limits.MemoryBytes = int64(min(cgroupBytes, memory.TotalMemory()))
	}
	// The Go runtime rounds a CPU quota up to at least two cores. This only reads the quota.
	_, _ = maxprocs.Set(maxprocs.RoundQuotaFunc(func(quota float64) int {
		limits.CoreCount = min(limits.CoreCount, quota)
		return runtime.GOMAXPROCS(0)
	}))
	limits.OpenFileCount = ReadOpenFileLimit()
	return limits
}

// ReadOpenFileLimit returns the process's current limit on open files.
func ReadOpenFileLimit() uint64 {
	var openFiles syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles) // It fails only on a bad argument.
	return openFiles.Cur
}
