package peers

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// disputeWaiter waits, until expiry, for the slow voters of a finished round.
type disputeWaiter struct {
	expiry time.Duration
	done   func(confirmedTime ids.Timestamp)
}

// AwaitSlowVoters continues the confirmation with stamp, if its clocks contradicted each other and a live voter
// has yet to answer. Otherwise it returns false. done runs, from any task, once that voter has answered or the
// monotonic time expiry has passed. Its time is as safe as that of ConfirmTime, but may leave out a fast clock.
func (t *Tracker) AwaitSlowVoters(shard *pb.Shard, stamp, expiry time.Duration, done func(confirmedTime ids.Timestamp)) bool {
	t.mu.Lock()
	defer t.unlock()
	set, elapsed := t.findVoterSetLocked(shard), t.Runtime.Elapsed()
	index, _ := t.findRoundLocked(stamp)
	for _, r := range t.rounds[index:] {
		if r.set == set && r.isFinished && t.canResolveDisputeLocked(r, elapsed) {
			r.disputeWaiters = append(r.disputeWaiters, disputeWaiter{expiry, done})
			return true
		}
	}
	return false
}

// canResolveDisputeLocked reports whether a further reading may yet outvote a wrong clock in r, which is finished.
func (t *Tracker) canResolveDisputeLocked(r *round, elapsed time.Duration) bool {
	return elapsed-r.start < roundTimeout && r.result.isWide(elapsed) && r.hasContradiction(elapsed) &&
		slices.ContainsFunc(r.set.nodes, func(node ids.NodeID) bool { return t.findPendingVoterLocked(r, node) != nil })
}

// hasContradiction reports whether two readings are further apart than correct clocks can be.
func (r *round) hasContradiction(elapsed time.Duration) bool {
	for _, first := range r.readings {
		for _, second := range r.readings {
			if earliest, latest := (timeBounds{first.low, second.high}).getAt(elapsed); earliest.Sub(latest) > maxClockOffset {
				return true
			}
		}
	}
	return false
}

func (t *Tracker) advanceDisputeLocked(r *round, elapsed time.Duration) {
	r.disputeWaiters = slices.DeleteFunc(r.disputeWaiters, func(w disputeWaiter) bool {
		if elapsed < w.expiry && t.canResolveDisputeLocked(r, elapsed) {
			return false
		}
		// Every clock was read after r.start. The bound as of now would add the slow voter's round trip.
		_, latest := r.result.getAt(r.start)
		t.runAfterUnlock(func() { w.done(latest) })
		return true
	})
}
