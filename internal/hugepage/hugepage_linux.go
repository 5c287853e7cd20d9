package hugepage

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	bytesPerCore = 512 << 20
	maxBytes     = 8 << 30
	// blockBytes keeps each mapping far below any limit on a single one.
	blockBytes = 64 << 20

	sampleInterval = 100 * time.Millisecond
	// The heap is populated beyond its size by what the process allocates in
	// marginDuration, up to maxMarginBytes. An idle process populates nothing.
	marginDuration        = 4 * time.Second
	maxMarginBytes        = 512 << 20
	minBusyBytesPerSecond = 4 << 20
	// stepBytes bounds how long one call holds the address space's lock.
	stepBytes = 2 << 20
)

// ManageHeap backs the heap with huge pages, and populates them ahead of its
// growth until ctx ends. Call it once, at start-up.
func ManageHeap(ctx context.Context) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	size := min(uint64(runtime.GOMAXPROCS(0))*bytesPerCore, maxBytes, uint64(system.Totalram)*uint64(system.Unit)/4) //nolint:unconvert // Totalram is a uint32 on 32-bit systems
	go populateAhead(ctx, adviseHeap(size), size)
}

// adviseHeap grows the heap's address range without touching it, marks the
// range for huge pages, frees it, and returns its start. The runtime fills the
// lowest addresses first, so later allocations land there.
func adviseHeap(size uint64) uintptr {
	defer debug.FreeOSMemory()
	// A collection during the loop would free a block for the next to reuse.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	start := uintptr(math.MaxUint)
	for range size / blockBytes {
		block := make([]byte, blockBytes)
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // a kernel without huge pages refuses
		start = min(start, uintptr(unsafe.Pointer(unsafe.SliceData(block))))
	}
	return start
}

// populateAhead never changes the content of a page, and passes quickly over
// those that are present.
func populateAhead(ctx context.Context, start uintptr, size uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; <-ticks {
		previous := samples[0].Value.Uint64()
		metrics.Read(samples)
		bytesPerSecond := (samples[0].Value.Uint64() - previous) * uint64(time.Second/sampleInterval)
		if bytesPerSecond < minBusyBytesPerSecond {
			continue
		}
		end := min(bytesPerSecond*uint64(marginDuration/time.Second), maxMarginBytes)
		for _, sample := range samples[1:] {
			end += sample.Value.Uint64()
		}
		for offset := uint64(0); offset+stepBytes <= min(end, size); offset += stepBytes {
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start+uintptr(offset), stepBytes,
				unix.MADV_POPULATE_WRITE); errno != 0 {
				return // Linux before 5.14
			}
		}
	}
}
