package daemon

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/platform/cputime"
	"github.com/finchline/splitkv/internal/platform/heap"
	"github.com/finchline/splitkv/internal/platform/maxprocs"
	"github.com/finchline/splitkv/internal/platform/runqueue"
)

// windowSampleCount intervals make one reading. The kernel counts the cores' times in units of 10 ms.
const windowSampleCount = 2

// usageMonitor samples the process's CPU time, its waits for a core and its heap.
type usageMonitor struct {
	coreCount float64
	latest    atomic.Pointer[usageReading]
	stop      func()
}

type usageSample struct {
	time    time.Time
	cpuTime time.Duration
	cores   cputime.CoreTimes
	delays  *runqueue.Delays
}

type usageReading struct {
	signals.Resources
	// window is in order of time, and is not empty.
	window []usageSample
}

func readUsageSample() usageSample {
	return usageSample{time.Now(), cputime.Read(), cputime.ReadCores(), runqueue.ReadDelays()}
}

func startUsageMonitor(nodeBudget *budget.Budget) *usageMonitor {
	ctx, cancel := context.WithCancel(context.Background())
	monitor := &usageMonitor{coreCount: nodeBudget.Limits.CoreCount, stop: cancel}
	monitor.latest.Store(&usageReading{window: []usageSample{readUsageSample()}})
	go monitor.sampleUsage(ctx, nodeBudget)
	return monitor
}

// getCPUSignals leaves the other resources' signals zero. A surge's backlog grows until
// its saturation shows, so CPUUtilization rises without waiting for the window.
func (m *usageMonitor) getCPUSignals() signals.Resources {
	reading, current := m.latest.Load(), usageSample{time: time.Now(), cpuTime: cputime.Read()}
	resources := reading.Resources
	for _, earlier := range reading.window {
		if current.time.Sub(earlier.time) >= signals.SampleInterval/2 {
			resources.CPUUtilization = max(resources.CPUUtilization, m.getUtilization(earlier, current))
		}
	}
	resources.CoreUtilization = max(resources.CoreUtilization, resources.CPUUtilization)
	return resources
}

func (m *usageMonitor) getUtilization(earlier, later usageSample) float64 {
	usedCores := float64(later.cpuTime-earlier.cpuTime) / float64(later.time.Sub(earlier.time))
	return min(usedCores/min(m.coreCount, float64(maxprocs.GetCoreCount())), 1)
}

func getCoreUsage(earlier, later usageSample) signals.CoreUsage {
	total := float64(later.cores.Count)
	return signals.CoreUsage{
		Total: total, Own: float64(later.cpuTime-earlier.cpuTime) / float64(later.time.Sub(earlier.time)),
		Idle: total * (1 - later.cores.GetUtilizationSince(earlier.cores)), Stolen: total * later.cores.GetStolenShareSince(earlier.cores),
	}
}

func (m *usageMonitor) sampleUsage(ctx context.Context, nodeBudget *budget.Budget) {
	var meanUsage signals.CoreUsage
	window := m.latest.Load().window
	ticker := time.NewTicker(signals.SampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		nodeBudget.SetLiveHeapBytes(heap.GetLiveBytes())
		nodeBudget.SetOpenFileLimit(budget.ReadOpenFileLimit())
		previous, latest := window[len(window)-1], readUsageSample()
		meanUsage.AddSample(getCoreUsage(previous, latest), latest.time.Sub(previous.time))
		window = append(window[max(0, len(window)-windowSampleCount):], latest)
		oldest := window[0]
		utilization := m.getUtilization(oldest, latest)
		m.latest.Store(&usageReading{window: window, Resources: signals.Resources{
			RunQueueDelay:  latest.delays.GetP99Since(oldest.delays),
			CPUUtilization: utilization, CoreUtilization: max(utilization, latest.cores.GetUtilizationSince(oldest.cores)),
			AvailableCPUShare: meanUsage.EstimateAvailableShare(m.coreCount),
		}})
	}
}
