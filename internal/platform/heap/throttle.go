package heap

import (
	"runtime"
	"sync"
)

const (
	// minThrottledBytes spares small requests the mutex, and so the wait for a collection.
	minThrottledBytes = 32 << 10
	// checkIntervalBytes makes the reading of the runtime's metrics cheap against the allocations.
	checkIntervalBytes = 2 << 20
	// 1/marginDivisor of the limit is left for the copies in progress, but at least minMarginBytes: a burst
	// of 4,000 calls also grows 50 MiB of stacks, which nothing paces.
	marginDivisor, minMarginBytes = 8, 80 << 20
	// The heap grows by 1/minGrowthDivisor of the limit between forced collections, even if live objects fill the limit.
	minGrowthDivisor = 16
)

// Throttle makes large allocations wait for a collection while the process is near its memory limit.
//
// The runtime's limit is soft. A collection frees nothing that was allocated while it ran, and
// it does not stop allocation while it waits for a thread without a core. Copies of large values
// become garbage at gigabytes a second, so they pass the limit within one slow collection.
// The zero Throttle is ready, and is safe for concurrent use.
type Throttle struct {
	// mutex is held during a forced collection, so that every caller waits for it.
	mutex          sync.Mutex
	uncheckedBytes int
	// baselineBytes is the least memory in use since the last forced collection.
	baselineBytes uint64
}

// PaceAllocation counts an allocation of byteCount bytes. It may block for the rest of one collection and all of another.
func (t *Throttle) PaceAllocation(byteCount int) {
	if byteCount < minThrottledBytes {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.countAllocationLocked(byteCount)
}

// AllocateBuffer is PaceAllocation and that allocation in one step, for callers whose number has no bound. Any
// number of them could otherwise pass the check, wait for a core or for the collector, and then allocate together.
func (t *Throttle) AllocateBuffer(byteCount int) []byte {
	if byteCount >= minThrottledBytes {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.countAllocationLocked(byteCount)
	}
	return make([]byte, byteCount)
}

func (t *Throttle) countAllocationLocked(byteCount int) {
	if t.uncheckedBytes += byteCount; t.uncheckedBytes < checkIntervalBytes {
		return
	}
	if t.uncheckedBytes = 0; t.isCollectionDue(readUsage()) {
		runtime.GC()
		t.baselineBytes = readUsage().getUsedBytes()
	}
}

func (t *Throttle) isCollectionDue(current usage) bool {
	usedBytes, limitBytes := current.getUsedBytes(), current.limitBytes
	marginBytes := min(max(limitBytes/marginDivisor, minMarginBytes), limitBytes/4)
	t.baselineBytes = min(t.baselineBytes, usedBytes)
	return usedBytes > max(limitBytes-marginBytes, t.baselineBytes+limitBytes/minGrowthDivisor)
}

// getUsedBytes returns the memory that the runtime cannot release without a collection.
func (u usage) getUsedBytes() uint64 { return u.getRuntimeBytes() - u.freeBytes }
