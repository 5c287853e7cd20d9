package daemon

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/platform/cputime"
	"github.com/finchline/splitkv/internal/platform/runqueue"
)

const (
	sampleInterval = 250 * time.Millisecond
	// samplesPerSecond is the length of the window of the CPU utilization.
	samplesPerSecond = int(time.Second / sampleInterval)
	// delaySampleCount is the length of the window of the run queue delay, which must show a short stall.
	delaySampleCount = 2
)

// usageMonitor samples the process's CPU time and its waits for a core.
type usageMonitor struct {
	cpuUtilization atomic.Uint64 // the bits of a float64
	runQueueDelay  atomic.Int64
	stop           func()
}

func startUsageMonitor(coreCount float64) *usageMonitor {
	ctx, cancel := context.WithCancel(context.Background())
	monitor := &usageMonitor{stop: cancel}
	go monitor.run(ctx, coreCount)
	return monitor
}

// getCPUUtilization returns the fraction of the process's cores that it used in the last second.
func (m *usageMonitor) getCPUUtilization() float64 {
	return math.Float64frombits(m.cpuUtilization.Load())
}

// getRunQueueDelay returns the p99 of the goroutines' waits for a core in the last half second.
func (m *usageMonitor) getRunQueueDelay() time.Duration { return time.Duration(m.runQueueDelay.Load()) }

func (m *usageMonitor) run(ctx context.Context, coreCount float64) {
	type usageSample struct {
		time    time.Time
		cpuTime time.Duration
		delays  *runqueue.Delays
	}
	readSample := func() usageSample { return usageSample{time.Now(), cputime.Read(), runqueue.ReadDelays()} }
	window := []usageSample{readSample()}
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		latest := readSample()
		m.runQueueDelay.Store(int64(latest.delays.GetP99Since(window[max(0, len(window)-delaySampleCount)].delays)))
		window = append(window[max(0, len(window)-samplesPerSecond):], latest)
		utilization := float64(latest.cpuTime-window[0].cpuTime) / float64(latest.time.Sub(window[0].time)) / min(coreCount, float64(runtime.GOMAXPROCS(0)))
		m.cpuUtilization.Store(math.Float64bits(min(utilization, 1)))
	}
}
