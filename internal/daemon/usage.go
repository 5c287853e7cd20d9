package daemon

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/cputime"
)

const (
	sampleInterval = 250 * time.Millisecond
	// samplesPerSecond is the length of the window of the CPU utilization.
	samplesPerSecond = int(time.Second / sampleInterval)

	// The collector gets enough headroom to run once per gcInterval at the
	// recent allocation rate, within a cap that grows with the cores.
	gcInterval           = 8 * time.Second
	headroomBytesPerCore = 128 << 20
	maxHeadroomBytes     = 1 << 30
	// allocationDecay makes the headroom outlast a lull of a few seconds.
	allocationDecay  = 0.95
	defaultGCPercent = 100
	// minHeapBytes is the live heap that the Go runtime assumes at the least.
	minHeapBytes = 4 << 20
)

// usageMonitor samples the process's CPU time, and paces the garbage collector.
//
// A busy node allocates far more per second than it keeps, so under the default
// GOGC it collects many times a second, and each cycle delays requests. A large
// fixed GOGC would make every idle node as large as a busy one. The headroom
// therefore follows the allocation rate. Setting GOGC turns this off. See
// journal/gc-pacing.md.
type usageMonitor struct {
	cpuUtilization atomic.Uint64 // the bits of a float64
	stop           func()
}

func startUsageMonitor() *usageMonitor {
	ctx, cancel := context.WithCancel(context.Background())
	monitor := &usageMonitor{stop: cancel}
	go monitor.run(ctx)
	return monitor
}

// getCPUUtilization returns the fraction of the process's cores that it used in the last second.
func (m *usageMonitor) getCPUUtilization() float64 {
	return math.Float64frombits(m.cpuUtilization.Load())
}

func (m *usageMonitor) run(ctx context.Context) {
	type cpuSample struct {
		time    time.Time
		cpuTime time.Duration
	}
	window := []cpuSample{{time.Now(), cputime.Read()}}
	pacer := gcPacer{percent: defaultGCPercent}
	isPaced := os.Getenv("GOGC") == ""
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	pacer.allocatedBytes = heap[0].Value.Uint64()
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		coreCount := runtime.GOMAXPROCS(0)
		latest := cpuSample{time.Now(), cputime.Read()}
		window = append(window[max(0, len(window)-samplesPerSecond):], latest)
		utilization := float64(latest.cpuTime-window[0].cpuTime) / float64(latest.time.Sub(window[0].time)) / float64(coreCount)
		m.cpuUtilization.Store(math.Float64bits(min(utilization, 1)))

		metrics.Read(heap)
		if isPaced && pacer.update(heap[0].Value.Uint64(), heap[1].Value.Uint64(), coreCount) {
			debug.SetGCPercent(pacer.percent)
		}
	}
}

// gcPacer chooses GOGC from one sample of the heap per sampleInterval.
type gcPacer struct {
	allocatedBytes uint64
	headroomBytes  float64
	percent        int
}

// update reports whether percent changed. It ignores a change of less than a
// quarter, because setting GOGC stops the world.
func (p *gcPacer) update(allocatedBytes, liveBytes uint64, coreCount int) bool {
	demand := float64(allocatedBytes-p.allocatedBytes) * float64(gcInterval/sampleInterval)
	p.allocatedBytes = allocatedBytes
	p.headroomBytes = min(max(demand, p.headroomBytes*allocationDecay), float64(min(coreCount*headroomBytesPerCore, maxHeadroomBytes)))
	percent := max(defaultGCPercent, int(100*p.headroomBytes/float64(max(liveBytes, minHeapBytes))))
	if isSmall := 4*max(percent, p.percent) < 5*min(percent, p.percent); percent == p.percent || isSmall && percent != defaultGCPercent {
		return false
	}
	p.percent = percent
	return true
}
