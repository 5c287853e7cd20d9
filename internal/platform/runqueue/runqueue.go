// Package runqueue observes the goroutines that wait for a core.
//
// The Go scheduler has no priorities, and preempts a goroutine only after 10 to
// 20 ms. A request passes through about eight goroutines, so on a node with few
// cores one busy background goroutine delays it several times. CPU utilization
// does not show this, because batches grow with the load: a leader on two cores
// uses 75% of them at 50,000 writes/s, and 80% at 90,000. See
// journal/background-cpu.md.
package runqueue

import (
	"runtime/metrics"
	"slices"
	"time"
)

// Delays is a cumulative histogram of the times that goroutines were runnable before they ran.
type Delays metrics.Float64Histogram

// ReadDelays returns the delays since the start of the process.
func ReadDelays() *Delays {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	return (*Delays)(samples[0].Value.Float64Histogram())
}

// GetP99Since returns a lower bound of the 99th percentile of the delays after earlier was read.
func (d *Delays) GetP99Since(earlier *Delays) time.Duration {
	var totalCount, tailCount uint64
	for index, count := range d.Counts {
		totalCount += count - earlier.Counts[index]
	}
	for index, count := range slices.Backward(d.Counts) {
		if tailCount += count - earlier.Counts[index]; 100*tailCount > totalCount {
			return time.Duration(max(d.Buckets[index], 0) * float64(time.Second))
		}
	}
	return 0
}
