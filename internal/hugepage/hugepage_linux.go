package hugepage

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	bytesPerCore = 512 << 20
	maxBytes     = 8 << 30
	// blockBytes keeps each mapping far below any limit on a single one.
	blockBytes = 64 << 20
)

// AdviseHeap grows the heap's address range without touching it, marks the
// range for huge pages, and frees it. The runtime fills the lowest addresses
// first, so later allocations land there. Call it once, at start-up.
func AdviseHeap() {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	size := min(uint64(runtime.GOMAXPROCS(0))*bytesPerCore, maxBytes, uint64(system.Totalram)*uint64(system.Unit)/4)
	// A collection during the loop would only slow it down.
	percent := debug.SetGCPercent(-1)
	for range size / blockBytes {
		_ = unix.Madvise(make([]byte, blockBytes), unix.MADV_HUGEPAGE) // a kernel without huge pages refuses
	}
	debug.SetGCPercent(percent)
	debug.FreeOSMemory()
}
