// Package admission decides which requests a busy node serves, and when.
//
// Its rules scale with the time that each caller is willing to wait:
//
//   - A request waits until only the last quarter of its timeout is left. Any stage
//     then refuses it, so no work is done for a caller who has gone. Behind a backlog,
//     half of a short timeout must be left for the commit (Deadline).
//   - A backlog waits for credit outside its leader, and costs only latency until it has
//     stood, without draining, for about a request's timeout. It is then an overload, and
//     the request is refused unless its wait is short (Backlog).
//   - Shards share the node's cores by the time that their work takes (Scheduler).
//
// All times are readings of one monotonic clock. See journal/admission.md.
package admission

import (
	"time"
)

const (
	// MaxWait bounds the wait of any request in a node. Its client then tries again.
	MaxWait = 3 * time.Second
	// maxCreditWait replaces it in a SenderQueue, where a retry would start again at the tail. It leaves a
	// second for the commit before the Go client repeats an attempt.
	maxCreditWait = 7 * time.Second
	// unstatedTimeout is assumed in an overload for a caller that states none. It is
	// short, because a long queue would serve nothing to a caller with a short one.
	unstatedTimeout = 200 * time.Millisecond
	// maxCommitMargin exceeds the slowest commits of a saturated core.
	maxCommitMargin = 200 * time.Millisecond
)

// Deadline is the time that a caller gives one attempt.
type Deadline struct {
	Arrival time.Duration
	// Timeout counts from Arrival. It is zero if the caller did not state one.
	Timeout time.Duration
	// CreditWait is how long the request has waited for credit in this node, which does not count against MaxWait.
	CreditWait time.Duration
	// SenderDelay is the time from the request's arrival in the node that forwarded it to Arrival, if it waited there.
	SenderDelay time.Duration
	// IsForwarded says that another node has sent the request.
	IsForwarded bool
	// IsUncongested says that the leader's node had no queue at Arrival, so the commit needs no margin for one.
	IsUncongested bool
	// IsInDoubt says that a refusal may end the write as unknown. New writes must not take all memory from it.
	IsInDoubt bool
}

// NewDeadline returns the Deadline of a request with the given remaining_ms.
func NewDeadline(arrival time.Duration, remainingMs uint32) Deadline {
	return Deadline{Arrival: arrival, Timeout: time.Duration(remainingMs) * time.Millisecond}
}

// GetSenderDelay returns the SenderDelay of a forward that has waited in its sender, and then been in transit.
func GetSenderDelay(wait, transit time.Duration) time.Duration {
	if wait < standingDelay { // The link may simply be long.
		return 0
	}
	return wait + transit
}

// GetExpiry returns the last time at which the request's execution may start.
func (d Deadline) GetExpiry() time.Duration {
	margin, maxWait := min(d.Timeout/4, MaxWait/2), d.CreditWait+MaxWait
	if d.Timeout == 0 {
		return d.Arrival + maxWait
	}
	if d.IsForwarded { // Its response must also pass a gateway that may be saturated.
		margin = d.Timeout / 2
	}
	if !d.IsUncongested && (d.CreditWait >= standingDelay || d.SenderDelay > 0) { // Fractions of what each earlier wait has left would compound.
		margin = max(margin, min((d.SenderDelay+d.Timeout)/2, maxCommitMargin))
	}
	return d.Arrival + min(d.Timeout-margin, maxWait)
}

// GetRemainingMs returns the remaining_ms with which to send the request on.
func (d Deadline) GetRemainingMs(now time.Duration) uint32 {
	if d.Timeout == 0 {
		return 0
	}
	return ToRemainingMs(d.Arrival + d.Timeout - now)
}

// ToRemainingMs converts a timeout to a remaining_ms, which is never zero.
func ToRemainingMs(timeout time.Duration) uint32 {
	// No rule depends on more than this, and it takes three bytes on the wire.
	const maxRemaining = 30 * time.Minute
	return uint32(max(min(timeout, maxRemaining)/time.Millisecond, 1))
}

// DeductTransit returns what is left of remainingMs after a wait outside the
// node, and whether that wait has passed the request's expiry.
func DeductTransit(remainingMs uint32, transit time.Duration) (_ uint32, isExpired bool) {
	deadline := NewDeadline(0, remainingMs)
	return deadline.GetRemainingMs(transit), remainingMs != 0 && transit > deadline.Timeout-deadline.Timeout/4
}
