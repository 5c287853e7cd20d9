package diskio

import "time"

const (
	intervalDuration = 100 * time.Millisecond
	// Throughput is averaged over windowIntervals, because a capped disk allows a short burst.
	windowIntervals = 5
	// peakLifetime is how long the highest throughput counts as the disk's bandwidth.
	peakLifetime = 30 * time.Second

	// A log batch is stalled if it takes minStall longer than twice the fastest recent one.
	minStall = 8 * time.Millisecond
	// Pacing starts once the log was stalled for this share of a window.
	startStallShare = 0.4
	// A stall lowers the rate by decreaseFactor, but not below minPeakShare of
	// the peak: stalls that have another cause must not starve compactions.
	decreaseFactor = 0.93
	minPeakShare   = 0.7
	// The nth interval in a row without a stall raises the rate by n times
	// increaseStep: by 7% in 2 s, and threefold in 8 s.
	increaseStep = 0.00035
	// The rate stays above minLogMultiple times the log's, so that flushes never stop.
	minLogMultiple = 1.5
	minRate        = 8 << 20
	// Pacing ends after idleTimeout in which it delayed no write. A quiet node
	// flushes once in several minutes, and needs the estimate when a surge begins.
	idleTimeout = time.Hour

	// Each byte of log takes at least writeAmplification bytes, with its flush and compactions.
	writeAmplification = 2.5
)

// interval is what happened on the disk in about intervalDuration.
type interval struct {
	duration                  time.Duration
	logBytes, backgroundBytes int
	stalledDuration           time.Duration
	// isLimited means that a background write had to wait.
	isLimited bool
}

// bandwidthEstimator finds the highest rate of writes that does not stall the
// log, as congestion control does for a network path. It does no I/O.
type bandwidthEstimator struct {
	// rate is in bytes per second. Zero means no limit.
	rate    float64
	isFixed bool

	current       interval
	intervalStart time.Duration
	window        [windowIntervals]interval // newest first
	// logRate and peakRate are in bytes per second.
	logRate, peakRate     float64
	peakTime, limitedTime time.Duration
	minLogLatency         time.Duration
	unstalledCount        int
}

func (e *bandwidthEstimator) observeLogLatency(latency time.Duration) {
	if e.minLogLatency == 0 || latency < e.minLogLatency {
		e.minLogLatency = latency
	}
	if latency > 2*e.minLogLatency+minStall {
		e.current.stalledDuration += latency
	}
}

// advance ends the current interval if it is due.
func (e *bandwidthEstimator) advance(now time.Duration) {
	if e.current.duration = now - e.intervalStart; e.current.duration < intervalDuration {
		return
	}
	copy(e.window[1:], e.window[:])
	e.window[0], e.current, e.intervalStart = e.current, interval{}, now
	e.minLogLatency += e.minLogLatency / 100 // so that it follows a disk that becomes slower

	var total interval
	for _, past := range e.window {
		total.duration += max(past.duration, intervalDuration)
		total.stalledDuration += past.stalledDuration
		total.logBytes += past.logBytes
		total.backgroundBytes += past.backgroundBytes
	}
	e.logRate = float64(total.logBytes) / total.duration.Seconds()
	throughput := float64(total.logBytes+total.backgroundBytes) / total.duration.Seconds()
	// An idle disk says nothing about its bandwidth, so only a busy one lowers the peak.
	if throughput > e.peakRate || now-e.peakTime > peakLifetime && total.stalledDuration > 0 && total.backgroundBytes > total.logBytes {
		e.peakRate, e.peakTime = throughput, now
	}
	if e.window[0].isLimited {
		e.limitedTime = now - e.window[0].duration
	}
	if !e.isFixed {
		e.adjustRate(now, total)
	}
}

func (e *bandwidthEstimator) adjustRate(now time.Duration, total interval) {
	last := e.window[0]
	switch {
	case e.rate == 0:
		if total.stalledDuration.Seconds() < startStallShare*total.duration.Seconds() || total.backgroundBytes <= total.logBytes {
			return
		}
		e.rate, e.limitedTime, e.unstalledCount = decreaseFactor*e.peakRate, now, 0
	case now-e.limitedTime > idleTimeout:
		e.rate = 0
		return
	case last.stalledDuration > 0 && last.backgroundBytes > 0:
		e.rate, e.unstalledCount = min(e.rate, max(decreaseFactor*e.rate, minPeakShare*e.peakRate)), 0
	case last.isLimited:
		e.unstalledCount++
		e.rate *= 1 + increaseStep*float64(e.unstalledCount)
	}
	e.rate = max(e.rate, minLogMultiple*e.logRate, minRate)
}

func (e *bandwidthEstimator) getUtilization() float64 {
	bandwidth := e.rate
	if bandwidth == 0 {
		return 0
	}
	if !e.isFixed {
		bandwidth = max(e.rate, e.peakRate)
	}
	return min(writeAmplification*e.logRate/bandwidth, 1)
}
