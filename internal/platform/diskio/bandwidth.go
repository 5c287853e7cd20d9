package diskio

import (
	"cmp"
	"time"
)

const (
	intervalDuration = 100 * time.Millisecond
	// Throughput is averaged over windowIntervals, because a capped disk allows a short burst.
	windowIntervals = 5

	// A foreground operation is stalled if it takes minStall longer than twice the fastest recent one.
	minStall = 8 * time.Millisecond
	// A window is saturated if stalls cover saturatedStallShare of it, and most of its intervals are contended.
	saturatedStallShare = 0.3
	// An interval with a stall multiplies the rate by decreaseFactor. The nth in a row without
	// one raises it by n times increaseStep: by 8% in 0.9 s, and threefold in 3.3 s.
	decreaseFactor = 0.92
	increaseStep   = 0.002
	// A shared disk has occasional stalls at any rate. Urgent work outgrows them by urgentIncrease for each interval.
	urgentIncrease = 0.04
	// The floor of the rate is a share of the peak, from minPeakShare to urgentPeakShare by the urgency.
	// It exceeds minPeakShare only once pacing has ended the stalls, and stays below the rate that did so.
	// Stalls that continue there have another cause, so pacing ends for the urgency's share of maxRetryDelay.
	minPeakShare    = 0.25
	urgentPeakShare = 0.6
	maxRetryDelay   = 15 * time.Second
	// A throughput of reachedShare of a rate counts as reaching it.
	reachedShare = 0.8
	minRate      = 4 << 20
	// An estimate slows no request before confirmationDuration, because a short slowdown may only cost latency.
	confirmationDuration = 5 * time.Second
	// Pacing ends after idleTimeout in which it delayed nothing. A quiet node
	// flushes once in several minutes, and needs the estimate when a surge begins.
	idleTimeout = time.Hour

	// Each byte of log takes about writeAmplification bytes, with its flush.
	writeAmplification = 1.8
)

// interval is what happened on the disk in about intervalDuration, or the sum of several.
type interval struct {
	duration                         time.Duration
	foregroundBytes, backgroundBytes int
	stalledDuration                  time.Duration
	// These sum the seconds of each foreground operation, and their squares.
	latencySum, latencySquareSum float64
	// isLimited means that the pacing delayed background I/O.
	isLimited bool
	// contendedCount counts the intervals in which an operation stalled beside background I/O.
	contendedCount int
}

func (i interval) isSaturated() bool {
	return i.contendedCount > windowIntervals/2 && i.stalledDuration.Seconds() >= saturatedStallShare*i.duration.Seconds()
}

// bandwidthEstimator finds the highest rate that does not stall foreground I/O,
// as congestion control does for a network path. It does no I/O.
//
// Too high a rate costs latency for half a second, but too low a one would starve
// flushes and so stop writes. An estimate therefore starts only from a window
// without pacing, and is discarded, never repaired, once the disk contradicts it.
// See journal/disk-scheduling.md.
type bandwidthEstimator struct {
	// rate is in bytes per second. Zero means no limit.
	rate          float64
	isFixed       bool
	urgency       float64
	runQueueDelay time.Duration

	current       interval
	intervalStart time.Duration
	window        [windowIntervals]interval // newest first
	// wait is the mean latency of the window's foreground operations, weighted by
	// latency, because more requests arrive during a longer one.
	wait time.Duration
	// peakRate is the highest throughput of a window since the estimate began.
	foregroundRate, throughput, peakRate float64
	// unstalledRate is the rate at which pacing first ended the stalls, or zero. Under a cap
	// of operations it is far below the peak, at which background I/O also took the log's operations.
	unstalledRate float64
	// startTime is when the estimate began, and failureTime when pacing last failed to end the stalls.
	startTime, failureTime time.Duration
	limitedTime, stallEnd  time.Duration
	minLatency             time.Duration
	increaseCount          int
}

func (e *bandwidthEstimator) observeOperation(start, end time.Duration) {
	latency := end - start
	e.current.latencySum += latency.Seconds()
	e.current.latencySquareSum += latency.Seconds() * latency.Seconds()
	if e.minLatency == 0 || latency < e.minLatency {
		e.minLatency = latency
	}
	if latency > 2*(e.minLatency+e.runQueueDelay)+minStall {
		e.current.stalledDuration += end - max(start, e.stallEnd)
		e.stallEnd = end
	}
}

// endIntervalIfDue ends the current interval if it is due.
func (e *bandwidthEstimator) endIntervalIfDue(now time.Duration) {
	last := e.current
	if last.duration = now - e.intervalStart; last.duration < intervalDuration {
		return
	}
	if last.stalledDuration > 0 && (last.backgroundBytes+e.window[0].backgroundBytes > 0 || e.isForegroundAtRate()) {
		last.contendedCount = 1
	}
	if last.isLimited {
		e.limitedTime = e.intervalStart
	}
	copy(e.window[1:], e.window[:])
	e.window[0], e.current, e.intervalStart = last, interval{}, now
	e.minLatency = min(e.minLatency+e.minLatency/100, time.Second) // so that it follows a disk that becomes slower

	total := e.sumWindow()
	e.wait = time.Duration(total.latencySquareSum / max(total.latencySum, 1e-9) * float64(time.Second))
	e.foregroundRate = float64(total.foregroundBytes) / total.duration.Seconds()
	e.throughput = float64(total.foregroundBytes+total.backgroundBytes) / total.duration.Seconds()
	switch {
	case e.isFixed:
	case e.rate > 0:
		e.peakRate = max(e.peakRate, e.throughput)
		if !e.adjustRate(now, total) || now-e.limitedTime > idleTimeout {
			e.rate, e.peakRate, e.unstalledRate = 0, 0, 0
		}
	case total.isSaturated() && !total.isLimited && !e.hasForeignStalls(now):
		e.peakRate, e.startTime, e.limitedTime, e.failureTime, e.increaseCount = e.throughput, now, now, 0, 0
		e.rate = max(decreaseFactor*e.peakRate, minRate)
	}
}

func (e *bandwidthEstimator) sumWindow() (total interval) {
	for _, past := range e.window {
		total.duration += max(past.duration, intervalDuration)
		total.stalledDuration += past.stalledDuration
		total.foregroundBytes += past.foregroundBytes
		total.backgroundBytes += past.backgroundBytes
		total.latencySum += past.latencySum
		total.latencySquareSum += past.latencySquareSum
		total.isLimited = total.isLimited || past.isLimited
		total.contendedCount += past.contendedCount
	}
	return total
}

// adjustRate reports whether the estimate still holds.
func (e *bandwidthEstimator) adjustRate(now time.Duration, total interval) (isValid bool) {
	last := e.window[0]
	switch {
	case last.contendedCount > 0:
		urgentFloor := (minPeakShare + (urgentPeakShare-minPeakShare)*e.urgency) * e.peakRate
		floor := max(min(urgentFloor, reachedShare*e.unstalledRate), minPeakShare*e.peakRate, minRate)
		e.rate, e.increaseCount = max(decreaseFactor*e.rate, floor), 0
		if e.rate == floor && e.throughput < reachedShare*e.peakRate {
			// The log may need more operations than when an old estimate began, so only a new one proves another cause.
			if !e.isConfirmed() {
				e.failureTime = now
			}
			return false
		}
		return !total.isSaturated() || e.throughput >= reachedShare*min(e.rate, e.peakRate)
	case last.isLimited || e.isForegroundAtRate():
		e.unstalledRate = cmp.Or(e.unstalledRate, e.rate)
		e.increaseCount++
		urgency := e.urgency
		if e.isForegroundAtRate() {
			urgency = 1
		}
		e.rate *= 1 + increaseStep*float64(e.increaseCount) + urgentIncrease*urgency
	}
	return total.stalledDuration > 0 || e.foregroundRate <= max(e.rate, decreaseFactor*e.peakRate)
}

// isForegroundAtRate reports whether the estimate may be what limits the log, which leaders keep below it.
func (e *bandwidthEstimator) isForegroundAtRate() bool {
	return e.rate > 0 && e.foregroundRate > reachedShare*e.rate
}

func (e *bandwidthEstimator) hasForeignStalls(now time.Duration) bool {
	return e.failureTime > 0 && (now-e.failureTime).Seconds() < e.urgency*maxRetryDelay.Seconds()
}

func (e *bandwidthEstimator) isConfirmed() bool {
	return e.isFixed || e.rate > 0 && e.intervalStart-e.startTime >= confirmationDuration
}

func (e *bandwidthEstimator) getForegroundShare() float64 {
	if e.rate == 0 {
		return 0
	}
	return e.foregroundRate / e.getBandwidth()
}

// getBandwidth returns zero while the bandwidth is unknown.
func (e *bandwidthEstimator) getBandwidth() float64 { return max(e.rate, e.peakRate) }
