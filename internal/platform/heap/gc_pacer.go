package heap

import (
	"cmp"
	"math"
	"time"
)

const (
	// The collector gets enough headroom to run once per gcInterval at the
	// recent allocation rate, within a cap that grows with the cores.
	gcInterval           = 8 * time.Second
	headroomBytesPerCore = 128 << 20
	maxHeadroomBytes     = 1 << 30
	// In a cgroup, garbage takes its memory from the page cache, which conditional writes read.
	maxHeadroomShare = 0.2
	// allocationDecay makes the headroom outlast a few idle seconds.
	allocationDecay  = 0.98
	defaultGCPercent = 100
	// A page fault can cost more than the collections that the page saves. So while the rate's headroom is near its cap, the
	// goal moves towards the default headroom by at most goalStepBytes in a sample, and a surge uses the pages that are mapped.
	goalStepBytes = 512 << 10
	// minHeapBytes is the live heap that the Go runtime assumes at the least.
	minHeapBytes = 4 << 20
)

// gcPacer chooses GOGC from one sample of the heap per sampleInterval.
//
// A busy node allocates far more per second than it keeps, so under the default
// GOGC it collects many times a second, and each cycle delays requests. A large
// fixed GOGC would make every idle node as large as a busy one. The headroom
// therefore follows the allocation rate. Setting GOGC turns this off. See
// journal/gc-pacing.md.
type gcPacer struct {
	// limitBytes is the memory limit. Zero means none.
	limitBytes    uint64
	headroomBytes float64
	goalBytes     float64
	liveBytes     uint64
	percent       int
}

// update reports whether percent changed. Setting GOGC stops the world, so until
// the next collection it ignores a change of less than a quarter. After one it
// is exact, because a busy node never returns the memory of its highest goal.
func (p *gcPacer) update(bytesPerSecond, liveBytes uint64, coreCount int) bool {
	maxBytes := min(maxHeadroomBytes, float64(cmp.Or(p.limitBytes, math.MaxInt64))*maxHeadroomShare)
	demand := float64(bytesPerSecond) * gcInterval.Seconds()
	p.headroomBytes = min(max(demand, p.headroomBytes*allocationDecay),
		float64(coreCount*headroomBytesPerCore), maxBytes)
	// The default headroom, the size of the live heap, is capped too: a large heap
	// is mostly caches and tables without pointers, which cost a collection little.
	heapBytes := float64(max(liveBytes, minHeapBytes))
	headroomBytes := min(heapBytes, maxBytes)
	if p.headroomBytes >= float64(coreCount*headroomBytesPerCore)/2 {
		previousBytes := p.goalBytes - heapBytes
		headroomBytes = min(max(headroomBytes, previousBytes-goalStepBytes), previousBytes+goalStepBytes, maxBytes)
	}
	headroomBytes = max(headroomBytes, p.headroomBytes)
	p.goalBytes = heapBytes + headroomBytes
	percent := max(int(100*headroomBytes/heapBytes), 1)
	isMinorChange := liveBytes == p.liveBytes && 4*max(percent, p.percent) < 5*min(percent, p.percent)
	if p.liveBytes = liveBytes; percent == p.percent || isMinorChange && percent != defaultGCPercent {
		return false
	}
	p.percent = percent
	return true
}

// getGoalBytes returns the heap size at which the next collection ends.
func (p *gcPacer) getGoalBytes() uint64 {
	return p.liveBytes + max(p.liveBytes, minHeapBytes)*uint64(p.percent)/100
}
