package diskio

import (
	"slices"
	"time"
)

const (
	intervalDuration = 100 * time.Millisecond
	// Throughput is averaged over windowIntervals, because a capped disk allows a short burst.
	windowIntervals = 5

	// A foreground operation is stalled if it takes minStall longer than twice the fastest recent one.
	minStall = 8 * time.Millisecond
	// Pacing starts after stalls in startStallCount intervals, which cover saturatedStallShare of a window.
	startStallCount     = 3
	saturatedStallShare = 0.3
	// A stall lowers the rate to decreaseFactor of the throughput, but not below a
	// share of the peak, which grows from minPeakShare to urgentPeakShare with the urgency.
	decreaseFactor  = 0.93
	minPeakShare    = 0.2
	urgentPeakShare = 0.8
	minRate         = 4 << 20
	// The nth interval in a row without a stall raises the rate by n times
	// increaseStep: by 7% in 2 s, and threefold in 8 s.
	increaseStep = 0.00035
	// If stalls go on for probeStallCount intervals, the peak is out of date, or
	// they have another cause. One window without pacing then measures it again; a
	// peak that was measured under pacing would fall with each measurement. If
	// the stalls are hardly longer without it, it stays off for maxProbeIntervals.
	probeStallCount   = 50
	maxProbeIntervals = 300
	// A disk that was once changeRatio times as fast may have been slow only for a
	// moment. It is also probed after minRetryIntervals of pacing, and then at doubling
	// distances. confirmingProbeCount probes that find it unchanged confirm the estimate.
	changeRatio          = 1.4
	minRetryIntervals    = 10
	confirmingProbeCount = 3
	// Pacing ends after idleTimeout in which it delayed nothing. A quiet node
	// flushes once in several minutes, and needs the estimate when a surge begins.
	idleTimeout = time.Hour

	// Each byte of log takes about writeAmplification bytes, with its flush.
	writeAmplification = 1.8
)

// interval is what happened on the disk in about intervalDuration.
type interval struct {
	duration                         time.Duration
	foregroundBytes, backgroundBytes int
	stalledDuration                  time.Duration
	// These sum the seconds of each foreground operation, and their squares.
	latencySum, latencySquareSum float64
	// isLimited means that background I/O had to wait, and isUrgent that some was urgent.
	isLimited, isUrgent bool
}

func (i interval) getThroughput() float64 {
	return float64(i.foregroundBytes+i.backgroundBytes) / i.duration.Seconds()
}

// bandwidthEstimator finds the highest rate that does not stall foreground I/O,
// as congestion control does for a network path. It does no I/O.
type bandwidthEstimator struct {
	// rate is in bytes per second. Zero means no limit.
	rate    float64
	isFixed bool
	// urgency is the storage's, and lastUrgency the one that the last interval used.
	urgency, lastUrgency float64

	current       interval
	intervalStart time.Duration
	window        [windowIntervals]interval // newest first
	// wait is the mean latency of the window's foreground operations, weighted by
	// latency, because more requests arrive during a longer one.
	wait time.Duration
	// foregroundRate and peakRate are in bytes per second.
	foregroundRate, peakRate float64
	limitedTime, stallEnd    time.Duration
	minLatency               time.Duration
	// stalledCount counts the intervals with a stall beside background I/O, since the last window without one.
	stalledCount, unstalledCount int
	// probeIntervals is how much longer the pacing is suspended.
	probeIntervals int
	// maxProbeWait is the wait that ends a probe after its first window.
	maxProbeWait time.Duration
	// bestRate is the highest peakRate, and probedRate the one that probeCount probes have found unchanged.
	bestRate, probedRate float64
	probeCount           int
	// limitedCount counts the intervals, since the last probe, in which background I/O had to wait.
	limitedCount int
}

// getLimit returns the bytes per second to admit now, or zero for no limit.
func (e *bandwidthEstimator) getLimit() float64 {
	if e.probeIntervals > 0 {
		return 0
	}
	return e.rate
}

func (e *bandwidthEstimator) observeOperation(start, end time.Duration) {
	latency := end - start
	e.current.latencySum += latency.Seconds()
	e.current.latencySquareSum += latency.Seconds() * latency.Seconds()
	if e.minLatency == 0 || latency < e.minLatency {
		e.minLatency = latency
	}
	if latency > 2*e.minLatency+minStall {
		e.current.stalledDuration += end - max(start, e.stallEnd)
		e.stallEnd = end
	}
}

// advance ends the current interval if it is due.
func (e *bandwidthEstimator) advance(now time.Duration) {
	if e.current.duration = now - e.intervalStart; e.current.duration < intervalDuration {
		return
	}
	copy(e.window[1:], e.window[:])
	e.window[0], e.current, e.intervalStart = e.current, interval{}, now
	e.minLatency += e.minLatency / 100 // so that it follows a disk that becomes slower
	e.minLatency = min(e.minLatency, time.Second)

	var total interval
	for _, past := range e.window {
		total.duration += max(past.duration, intervalDuration)
		total.stalledDuration += past.stalledDuration
		total.foregroundBytes += past.foregroundBytes
		total.backgroundBytes += past.backgroundBytes
		total.latencySum += past.latencySum
		total.latencySquareSum += past.latencySquareSum
		total.isUrgent = total.isUrgent || past.isUrgent
	}
	e.wait = time.Duration(total.latencySquareSum / max(total.latencySum, 1e-9) * float64(time.Second))
	e.foregroundRate = float64(total.foregroundBytes) / total.duration.Seconds()
	e.peakRate = max(e.peakRate, total.getThroughput())
	e.bestRate = max(e.bestRate, e.peakRate)
	if e.window[0].isLimited {
		e.limitedCount++
		e.limitedTime = now - e.window[0].duration
	}
	if !e.isFixed {
		e.adjustRate(now, total)
	}
}

func (e *bandwidthEstimator) adjustRate(now time.Duration, total interval) {
	last, urgency := e.window[0], e.urgency
	if total.isUrgent {
		urgency = 1
	}
	isStalled := last.stalledDuration > 0 && last.backgroundBytes+e.window[1].backgroundBytes > 0
	if isStalled {
		e.stalledCount, e.unstalledCount = e.stalledCount+1, 0
	} else if total.stalledDuration == 0 {
		e.stalledCount = 0
	}
	isSaturated := isStalled && total.stalledDuration.Seconds() >= saturatedStallShare*total.duration.Seconds()
	hasDemand := !slices.ContainsFunc(e.window[:], func(past interval) bool { return past.backgroundBytes == 0 })
	isProbeMeasured := e.probeIntervals > 0 && e.probeIntervals <= maxProbeIntervals-windowIntervals+1
	if isSaturated && hasDemand && e.stalledCount >= windowIntervals &&
		(e.rate == 0 || isProbeMeasured || total.getThroughput() < urgentPeakShare*e.rate) {
		e.peakRate = total.getThroughput() // only the disk has limited this window
	}
	if e.rate == 0 || changeRatio*e.peakRate < e.probedRate {
		e.probedRate, e.probeCount, e.limitedCount = e.peakRate, 0, 0
	}
	floor := (minPeakShare + (urgentPeakShare-minPeakShare)*urgency) * e.peakRate
	switch {
	case e.rate == 0:
		if !isSaturated || e.stalledCount < startStallCount {
			return
		}
		e.rate, e.limitedTime = decreaseFactor*e.peakRate, now
	// A foreground that sets a new peak without a stall disproves the estimate.
	case now-e.limitedTime > idleTimeout, total.stalledDuration == 0 && e.foregroundRate > max(e.rate, 0.97*e.peakRate):
		e.rate = 0
		return
	case e.probeIntervals > 0:
		if e.probeIntervals--; isProbeMeasured && e.wait > e.maxProbeWait {
			e.probeIntervals, e.rate = 0, max(e.rate, floor)
		}
		if e.maxProbeWait == 0 && e.peakRate > changeRatio*e.probedRate {
			e.probeIntervals, e.rate, e.stalledCount = 0, 0, 0
			return
		}
		e.stalledCount = min(e.stalledCount, windowIntervals)
	case isStalled && e.stalledCount >= probeStallCount, e.hasBeenFaster() && e.limitedCount >= minRetryIntervals<<e.probeCount:
		e.probeIntervals, e.maxProbeWait = maxProbeIntervals, 0
		e.probedRate, e.probeCount, e.limitedCount = e.peakRate, e.probeCount+1, 0
		// If the foreground has the disk nearly to itself, its stalls are its own.
		if urgency >= 1 && e.stalledCount >= probeStallCount/2 && 4*total.backgroundBytes > total.foregroundBytes {
			e.maxProbeWait = e.wait * 3 / 2
		}
	case isStalled:
		// Unpaced background I/O may reach a peak that leaves the foreground no operations.
		floor *= 1 - 0.5*float64(e.stalledCount)/probeStallCount
		e.rate = min(e.rate, max(decreaseFactor*min(e.rate, max(last.getThroughput(), total.getThroughput())), floor))
	case last.isLimited || e.foregroundRate > urgentPeakShare*e.rate: // leaders keep the log below the estimate
		e.unstalledCount++
		e.rate *= 1 + increaseStep*float64(e.unstalledCount)
	}
	if urgency > e.lastUrgency {
		e.rate = max(e.rate, floor)
	}
	e.rate, e.lastUrgency = max(e.rate, minRate), urgency
}

func (e *bandwidthEstimator) hasBeenFaster() bool {
	if e.lastUrgency >= 1 {
		return urgentPeakShare*e.bestRate > changeRatio*e.rate
	}
	return e.bestRate > changeRatio*e.peakRate
}

// isConfirmed reports whether the bandwidth is certain enough to slow requests or spend CPU for it.
func (e *bandwidthEstimator) isConfirmed() bool {
	return e.isFixed || e.rate > 0 && (e.probeCount >= confirmingProbeCount || e.rate > urgentPeakShare*e.bestRate && e.limitedCount >= minRetryIntervals)
}

func (e *bandwidthEstimator) getForegroundShare() float64 {
	bandwidth := e.getBandwidth()
	if bandwidth == 0 {
		return 0
	}
	return e.foregroundRate / bandwidth
}

// getBandwidth returns zero while the bandwidth is unknown.
func (e *bandwidthEstimator) getBandwidth() float64 {
	if e.rate == 0 || e.isFixed {
		return e.rate
	}
	return max(e.rate, e.peakRate)
}
