package heap

import (
	"math"
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugeBytesPerCore = 512 << 20
	maxHugeBytes     = 8 << 30
	// blockBytes keeps each mapping far below any limit on a single one.
	blockBytes = 64 << 20
	// stepBytes bounds how long one call holds the address space's lock.
	stepBytes = 2 << 20
)

// hugePages is the start of the heap's address range.
type hugePages struct {
	start uintptr
	size  uint64
}

// adviseHugePages grows the heap's address range without touching it, marks the
// range for huge pages, and frees it. The runtime fills the lowest addresses
// first, so later allocations land there.
func adviseHugePages() hugePages {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)                                    // Fails only for a bad address.
	memoryBytes := uint64(system.Totalram) * uint64(system.Unit) //nolint:unconvert // Totalram is a uint32 on 32-bit systems
	pages := hugePages{start: math.MaxUint, size: min(uint64(runtime.GOMAXPROCS(0))*hugeBytesPerCore, maxHugeBytes, memoryBytes/4)}
	// The runtime does not count the pages that are populated ahead, so they must be within its limit.
	pages.size = min(pages.size, uint64(debug.SetMemoryLimit(-1))/4*3)
	pages.size -= pages.size % blockBytes
	defer debug.FreeOSMemory()
	// A collection during the loop would free a block for the next to reuse.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for range pages.size / blockBytes {
		block := make([]byte, blockBytes)
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // A kernel without huge pages refuses.
		pages.start = min(pages.start, uintptr(unsafe.Pointer(unsafe.SliceData(block))))
	}
	return pages
}

// populate maps the bytes from startOffset to endOffset. It never changes the
// content of a page, and passes quickly over those that are present.
func (p hugePages) populate(startOffset, endOffset uint64) {
	for offset := startOffset - startOffset%stepBytes; offset+stepBytes <= min(endOffset, p.size); offset += stepBytes {
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, p.start+uintptr(offset), stepBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
			return // Linux before 5.14
		}
	}
}
