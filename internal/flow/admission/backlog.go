package admission

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// A queue whose oldest request has waited for less than standingDelay has no backlog.
	standingDelay = 10 * time.Millisecond
	// In an overload, a request waits for its timeout divided by overloadWaitDivisor, up to maxOverloadWait.
	overloadWaitDivisor = 8
	maxOverloadWait     = 200 * time.Millisecond
	// Refusals shorten a queue too, so it does not count as draining for refusalMemory after one.
	refusalMemory = time.Second
)

// Backlog decides how long requests wait to be sent, in a gateway or a client.
//
// A backlog is an overload for a request once its delay has reached getOverloadDelay of that request's
// timeout, and it has stood for that timeout without draining. The request then waits only
// briefly, so that those which are sent have time left. The oldest are refused, not the newest:
// credit returns in bursts, which a short queue could not fill.
type Backlog struct {
	// start is when the queue was last short or draining, and peakDelay its longest delay since.
	start, peakDelay time.Duration
	// refusingUntil is refusalMemory after the last refusal.
	refusingUntil time.Duration
}

// getOverloadDelay returns the delay from which a standing backlog is an overload for a request with timeout.
// A long timeout may use all of its wait first, because a split and its moves take seconds.
func getOverloadDelay(timeout time.Duration) time.Duration {
	return min(max(timeout/4, timeout-MaxWait), maxCreditWait)
}

// RecordDelay takes the wait of the oldest request.
func (b *Backlog) RecordDelay(delay, now time.Duration) {
	if isDraining := delay < standingDelay || delay < b.peakDelay/8*7; isDraining && now >= b.refusingUntil {
		b.start, b.peakDelay = now, 0
	}
	b.peakDelay = max(b.peakDelay, delay)
}

// RecordOverload adopts a node's report that requests with timeout meet an overload.
func (b *Backlog) RecordOverload(timeout, now time.Duration) {
	b.start, b.peakDelay = min(b.start, now-timeout), max(b.peakDelay, getOverloadDelay(timeout))
	b.refusingUntil = now + refusalMemory
}

// recordFullQueue follows a refusal for lack of memory, without which the delay would have grown.
func (b *Backlog) recordFullQueue(now time.Duration) {
	b.peakDelay = max(b.peakDelay, maxCreditWait)
	b.refusingUntil = now + refusalMemory
}

// getOverloadedTimeout returns the longest timeout for which the backlog is an overload.
func (b *Backlog) getOverloadedTimeout(now time.Duration) time.Duration {
	timeout := now - b.start
	if b.peakDelay < maxCreditWait {
		return min(timeout, 4*b.peakDelay, b.peakDelay+MaxWait)
	}
	return timeout
}

// CheckWait returns why a request with timeout may wait no longer, and records that refusal, or returns nil.
// maxWait applies outside an overload.
func (b *Backlog) CheckWait(wait, maxWait, timeout, now time.Duration) (failure *pb.Failure) {
	switch {
	case wait > min(timeout/overloadWaitDivisor, maxOverloadWait) && timeout <= b.getOverloadedTimeout(now):
		failure = OverloadedFailure
	case wait > maxWait:
		failure, b.peakDelay = ExpiredFailure, max(b.peakDelay, getOverloadDelay(timeout))
	default:
		return nil
	}
	b.refusingUntil = now + refusalMemory
	return failure
}
