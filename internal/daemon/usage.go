package daemon

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/platform/cputime"
	"github.com/finchline/splitkv/internal/platform/heap"
	"github.com/finchline/splitkv/internal/platform/runqueue"
)

// windowSampleCount intervals make one reading. The kernel counts the cores' times in units of 10 ms.
const windowSampleCount = 2

// usageMonitor samples the process's CPU time, its waits for a core and its heap.
type usageMonitor struct {
	latest atomic.Pointer[signals.Resources]
	stop   func()
}

func startUsageMonitor(nodeBudget *budget.Budget) *usageMonitor {
	ctx, cancel := context.WithCancel(context.Background())
	monitor := &usageMonitor{stop: cancel}
	monitor.latest.Store(&signals.Resources{})
	go monitor.sampleUsage(ctx, nodeBudget)
	return monitor
}

// getCPUSignals leaves the other resources' signals zero.
func (m *usageMonitor) getCPUSignals() signals.Resources { return *m.latest.Load() }

func (m *usageMonitor) sampleUsage(ctx context.Context, nodeBudget *budget.Budget) {
	type usageSample struct {
		time    time.Time
		cpuTime time.Duration
		cores   cputime.CoreTimes
		delays  *runqueue.Delays
	}
	readSample := func() usageSample {
		return usageSample{time.Now(), cputime.Read(), cputime.ReadCores(), runqueue.ReadDelays()}
	}
	window := []usageSample{readSample()}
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
		latest := readSample()
		window = append(window[max(0, len(window)-windowSampleCount):], latest)
		oldest := window[0]
		usedCores := float64(latest.cpuTime-oldest.cpuTime) / float64(latest.time.Sub(oldest.time))
		utilization := min(usedCores/min(nodeBudget.Limits.CoreCount, float64(runtime.GOMAXPROCS(0))), 1)
		m.latest.Store(&signals.Resources{
			RunQueueDelay:  latest.delays.GetP99Since(oldest.delays),
			CPUUtilization: utilization, CoreUtilization: max(utilization, latest.cores.GetUtilizationSince(oldest.cores)),
		})
	}
}
