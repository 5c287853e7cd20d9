// Package histogram counts durations in fixed buckets, for metrics. It reads no
// clock and takes no lock, so code on the request path and in a simulation can use it.
package histogram

import (
	"slices"
	"sync/atomic"
	"time"
)

// bounds are the buckets' inclusive upper limits. They include the latency that
// a surge must hold, 25 ms, and the longest permitted cutover pause, 2 s.
var bounds = [...]time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond,
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond,
	100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond,
	time.Second, 2 * time.Second, 5 * time.Second,
}

// Durations is a histogram that is safe for concurrent use. The zero value is empty.
type Durations struct {
	// The last count is of durations above every bound.
	counts [len(bounds) + 1]atomic.Uint64
	micros atomic.Uint64
}

// Observe adds count occurrences of duration. A negative duration counts as zero.
func (d *Durations) Observe(duration time.Duration, count int) {
	index, _ := slices.BinarySearch(bounds[:], duration)
	d.counts[index].Add(uint64(count))
	d.micros.Add(uint64(max(0, duration).Microseconds()) * uint64(count))
}

// Reading is a histogram in the form that Prometheus expects.
type Reading struct {
	Count   uint64
	Seconds float64
	// Buckets maps a duration in seconds to the number of observations no longer than it.
	Buckets map[float64]uint64
}

// Read returns everything observed so far.
func (d *Durations) Read() Reading {
	reading := Reading{Seconds: float64(d.micros.Load()) / 1e6, Buckets: make(map[float64]uint64, len(bounds))}
	for index, bound := range bounds {
		reading.Count += d.counts[index].Load()
		reading.Buckets[bound.Seconds()] = reading.Count
	}
	reading.Count += d.counts[len(bounds)].Load()
	return reading
}

// Accumulator joins consecutive observations of one bucket, so that they cost one update of the shared counters.
type Accumulator struct {
	target        *Durations
	index         int
	count, micros uint64
}

// Observe is target.Observe, but may take effect only at Flush.
func (a *Accumulator) Observe(target *Durations, duration time.Duration, count int) {
	index, _ := slices.BinarySearch(bounds[:], duration)
	if target != a.target || index != a.index {
		a.Flush()
		a.target, a.index = target, index
	}
	a.count, a.micros = a.count+uint64(count), a.micros+uint64(max(0, duration).Microseconds())*uint64(count)
}

// Flush completes the observations.
func (a *Accumulator) Flush() {
	if a.count > 0 {
		a.target.counts[a.index].Add(a.count)
		a.target.micros.Add(a.micros)
		a.count, a.micros = 0, 0
	}
}
