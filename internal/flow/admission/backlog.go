package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	// A queue whose oldest request has waited for less than standingDelay has no backlog.
	standingDelay = 10 * time.Millisecond
	// An overloaded queue admits a request whose expected wait is at most its timeout
	// divided by overloadWaitDivisor, and at most maxOverloadWait.
	overloadWaitDivisor = 5
	maxOverloadWait     = 200 * time.Millisecond
	// Refusals shorten a queue too, so it does not count as draining for refusalMemory after one.
	refusalMemory = time.Second
	// rateWindow is the time constant of the service rate.
	rateWindow = 100 * time.Millisecond
)

// Threshold is the shortest timeout that a queue admits. It is zero unless the queue is overloaded.
type Threshold time.Duration

// Refuses reports whether a request with the given remaining_ms is refused.
func (t Threshold) Refuses(remainingMs uint32) bool {
	return t.refusesDeadline(NewDeadline(0, remainingMs))
}

func (t Threshold) refusesDeadline(deadline Deadline) bool {
	return cmp.Or(deadline.Timeout, unstatedTimeout) < time.Duration(t)
}

// Backlog tells an overload from a slowdown that will pass.
type Backlog struct {
	// start is when the queue was last short or draining, and peakBytes its largest size since.
	start     time.Duration
	peakBytes int
	// refusingUntil is refusalMemory after the last refusal.
	refusingUntil time.Duration
	// servedBytes decays with rateWindow, as of updateTime.
	servedBytes float64
	updateTime  time.Duration
	// graceDuration is how long a backlog must stand to be an overload for any timeout.
	graceDuration time.Duration
}

// update takes the queue's size and the wait of its oldest request.
func (b *Backlog) update(queuedBytes int, delay, now time.Duration) Threshold {
	b.servedBytes = decayCount(b.servedBytes, now-b.updateTime)
	b.updateTime, b.peakBytes = now, max(b.peakBytes, queuedBytes)
	if isDraining := delay < standingDelay || queuedBytes < b.peakBytes/4*3; isDraining && now >= b.refusingUntil {
		b.start, b.peakBytes = now, queuedBytes
	}
	if delay < standingDelay || now-b.start < b.graceDuration {
		return 0
	}
	// The oldest request's wait lags behind admission, so a rule on it would let the queue run empty.
	expectedWait := float64(rateWindow) * float64(queuedBytes) / math.Max(b.servedBytes, 1)
	if expectedWait > float64(maxOverloadWait) {
		return Threshold(now - b.start)
	}
	return Threshold(min(now-b.start, overloadWaitDivisor*time.Duration(expectedWait)))
}

// Refuses is for a queue that keeps its own requests. It reports whether one with
// timeout must not join waitingCount others, the oldest of which has waited for delay.
func (b *Backlog) Refuses(timeout time.Duration, waitingCount int, delay, now time.Duration) bool {
	isRefused := b.update(waitingCount*RequestOverheadBytes, delay, now).refusesDeadline(Deadline{Arrival: now, Timeout: timeout})
	if isRefused {
		b.recordRefusal()
	}
	return isRefused
}

func (b *Backlog) recordRefusal() { b.refusingUntil = b.updateTime + refusalMemory }

func decayCount(count float64, duration time.Duration) float64 {
	return count * float64(rateWindow) / float64(rateWindow+duration)
}
