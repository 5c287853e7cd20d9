package peers

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// maxClockOffset is the most by which two correct clocks differ.
	maxClockOffset = 200 * time.Millisecond
	// A round whose result is wider than maxClockOffset waits for the other
	// voters, unless their last round trip or their silence exceeds promptReplyTimeout.
	promptReplyTimeout = 600 * time.Millisecond
	// roundRetryDelay is the least time before a round is repeated because its pings may be lost.
	roundRetryDelay = 200 * time.Millisecond
	// A round for waiters starts no sooner than minRoundInterval after the last. While that
	// one is overdue, it waits for roundOverlapDelay, and longer if pings wait in queues.
	minRoundInterval  = time.Millisecond
	roundOverlapDelay = 50 * time.Millisecond
	// From minDeferralDelay of queueing on, packets are scarce, and a confirmation first asks only the fastest majority.
	minDeferralDelay = 5 * time.Millisecond
	// maxConfirmationAdvance bounds what a round's duration adds to the confirmed time. If the
	// pings were delayed, and not the replies, each TTL that counts from it ends that much later.
	maxConfirmationAdvance = 500 * time.Millisecond
	// roundTimeout bounds a round, and the wait for one.
	roundTimeout = 3 * time.Second
)

// round reads the clocks of a voterSet with pings that leave together. Readings
// are combined only within a round. So its result is true if one majority of the
// clocks is correct while it runs, whatever they show before or after.
type round struct {
	set      *voterSet
	start    time.Duration
	readings map[ids.NodeID]timeBounds
	// result combines readings, once they are a majority.
	result timeBounds
	// isConfirmation means that the round was started for waiters.
	isConfirmation bool
	// isFinished means that nobody waits for the round. Later readings still narrow its result.
	isFinished bool
	// isLate means that no majority had answered within promptReplyTimeout.
	isLate         bool
	disputeWaiters []disputeWaiter
	// deferred are the live voters that get no ping. If there are any, only a narrow result finishes the round.
	deferred []ids.NodeID
	// isRepeated means that the round is wide or late, and another has asked all voters.
	isRepeated bool
}

// waiter waits for a round that starts at or after since.
type waiter struct {
	since time.Duration
	done  func(confirmedTime ids.Timestamp)
}

// ConfirmTime waits for a new round, and then runs done, from any task. done gets a time that a
// correct clock had not passed at the call, even if this node has been frozen, or
// zero if no majority of shard's voters answered within roundTimeout. Calls that
// are close in time share a round, across all shards with the same voters. stamp is for AwaitSlowVoters.
func (t *Tracker) ConfirmTime(shard *pb.Shard, done func(confirmedTime ids.Timestamp)) (stamp time.Duration) {
	t.mu.Lock()
	defer t.unlock()
	set, stamp := t.findVoterSetLocked(shard), t.stampPingLocked()
	set.waiters = append(set.waiters, waiter{stamp, done})
	t.runAfterUnlock(func() {
		t.Cork.DeferFlush(func() {
			t.mu.Lock()
			defer t.unlock()
			t.scheduleConfirmationLocked(set)
		})
	})
	return stamp
}

// ExpediteConfirmation starts the round of shard's waiters without waiting for a running one.
func (t *Tracker) ExpediteConfirmation(shard *pb.Shard) {
	t.mu.Lock()
	defer t.unlock()
	if set := t.findVoterSetLocked(shard); set.needsRound() && t.Runtime.Elapsed()-set.lastStart >= minRoundInterval {
		t.startRoundLocked(set, false)
	}
}

// needsRound reports whether a waiter has arrived since the start of the last round.
func (s *voterSet) needsRound() bool {
	return len(s.waiters) > 0 && s.waiters[len(s.waiters)-1].since > s.lastStart
}

// scheduleConfirmationLocked starts a round, once that is due, if one of set's waiters has none.
func (t *Tracker) scheduleConfirmationLocked(set *voterSet) {
	if !set.needsRound() || set.isTimerSet {
		return
	}
	age := t.Runtime.Elapsed() - set.lastStart
	if isRunning := set.waiters[0].since <= set.lastStart; isRunning && age < roundOverlapDelay+t.queueingDelay/2 && !t.isOnScheduleLocked(set) {
		return // The running round's end or a Tick calls again.
	}
	if age >= minRoundInterval {
		t.startRoundLocked(set, false)
		return
	}
	set.isTimerSet = true
	t.Runtime.After(minRoundInterval-age, func() {
		t.mu.Lock()
		defer t.unlock()
		set.isTimerSet = false
		t.scheduleConfirmationLocked(set)
	})
}

// isOnScheduleLocked reports whether the distance to a live voter explains how long set's oldest waiter has waited.
func (t *Tracker) isOnScheduleLocked(set *voterSet) bool {
	wait := t.Runtime.Elapsed() - set.waiters[0].since
	return slices.ContainsFunc(set.nodes, func(node ids.NodeID) bool {
		p := t.peers[node]
		return p != nil && p.isLive() && p.roundTrips.base > minRoundInterval && wait < 2*p.roundTrips.base
	})
}

// startRoundLocked lets the pings wait, if mayBeCarried, until the next Tick for other messages to carry them.
func (t *Tracker) startRoundLocked(set *voterSet, mayBeCarried bool) {
	r := &round{set: set, start: t.stampPingLocked(), readings: make(map[ids.NodeID]timeBounds), isConfirmation: len(set.waiters) > 0}
	// Beyond maxClockOffset, the round trip alone makes a majority's result wide, and the round would be repeated.
	if r.isConfirmation && !set.isDisputed && t.queueingDelay >= minDeferralDelay && t.queueingDelay < maxClockOffset {
		r.deferred = t.listSpareVotersLocked(set)
	}
	t.rounds, set.lastStart, set.isDisputed = append(t.rounds, r), r.start, false
	for _, node := range set.nodes {
		switch p := t.peers[node]; {
		case node == t.Self:
			r.readings[node] = newReading(t.Runtime.Now(), r.start, t.Runtime.Elapsed())
		case p == nil: // The last shard of set has gone.
		case slices.Contains(r.deferred, node):
		case r.isConfirmation:
			t.sendConfirmationPingLocked(node, r.start)
		case mayBeCarried && p.roundStart == 0 && p.bootID != 0: // The first contact is not delayed.
			p.roundStart = r.start
		default:
			t.sendPingLocked(node, p, r.start)
		}
	}
	t.advanceRoundLocked(r, true)
}

// listSpareVotersLocked returns the live voters beyond the majority that has answered fastest and most recently.
func (t *Tracker) listSpareVotersLocked(set *voterSet) []ids.NodeID {
	estimateReply := func(node ids.NodeID) time.Duration {
		if node == t.Self {
			return -1
		} else if p := t.peers[node]; p != nil && p.isLive() {
			return p.roundTrips.base + p.roundTrips.queueingDelay + p.silence
		}
		return math.MaxInt64
	}
	nodes := slices.Clone(set.nodes)
	slices.SortStableFunc(nodes, func(a, b ids.NodeID) int { return cmp.Compare(estimateReply(a), estimateReply(b)) })
	return slices.DeleteFunc(nodes[len(nodes)/2+1:], func(node ids.NodeID) bool { return estimateReply(node) == math.MaxInt64 })
}

// repeatRoundLocked starts one round with all voters if r has deferred any. They cannot
// join r, because its timeouts and their round trips count from r.start.
func (t *Tracker) repeatRoundLocked(r *round) {
	if len(r.deferred) > 0 && !r.isRepeated {
		r.isRepeated, r.set.isDisputed = true, true
		t.startRoundLocked(r.set, false)
	}
}

// findRoundLocked returns the index of the first round that started at or after start.
func (t *Tracker) findRoundLocked(start time.Duration) (index int, isExact bool) {
	return slices.BinarySearchFunc(t.rounds, start, func(r *round, start time.Duration) int { return cmp.Compare(r.start, start) })
}

// addReadingLocked takes node's reply to the ping that was sent at start.
func (t *Tracker) addReadingLocked(node ids.NodeID, start time.Duration, reading timeBounds) {
	index, found := t.findRoundLocked(start)
	if found && t.Runtime.Elapsed()-start < roundTimeout {
		r := t.rounds[index]
		r.isLate = r.isLate || len(r.readings) <= len(r.set.nodes)/2 && t.Runtime.Elapsed()-start > promptReplyTimeout
		r.readings[node] = reading
		t.advanceRoundLocked(r, true)
		t.advanceDisputeLocked(r, t.Runtime.Elapsed())
	}
}

func (t *Tracker) advanceRoundLocked(r *round, hasNewReading bool) {
	set, elapsed := r.set, t.Runtime.Elapsed()
	result, ok := combineReadings(r.readings, len(set.nodes))
	if !ok {
		return
	}
	r.result = result
	// Every clock was read after the waiters' calls, so the bound is safe as of any time from r.start on.
	_, latest := result.getAt(min(elapsed, r.start+maxConfirmationAdvance))
	isWide := result.isWide(elapsed)
	if isWide && len(r.deferred) > 0 {
		t.repeatRoundLocked(r)
		return
	}
	set.isDisputed = set.isDisputed || isWide
	r.isFinished = r.isFinished || !isWide || !t.expectsReadingLocked(r, elapsed)
	isUsable := !isWide || !r.isLate || set.isKnown(elapsed) || set.acceptLateResult(r, elapsed)
	if isUsable && (r.isFinished || hasNewReading) {
		set.update(r, elapsed)
	}
	if !r.isFinished {
		return
	}
	set.waiters = slices.DeleteFunc(set.waiters, func(w waiter) bool {
		if w.since > r.start {
			return false
		}
		t.runAfterUnlock(func() { w.done(latest) })
		return true
	})
	t.scheduleConfirmationLocked(set)
}

// expectsReadingLocked reports whether a voter that has not answered r is likely to do so soon.
func (t *Tracker) expectsReadingLocked(r *round, elapsed time.Duration) bool {
	return elapsed-r.start < silenceTimeout && slices.ContainsFunc(r.set.nodes, func(node ids.NodeID) bool {
		if p := t.peers[node]; p != nil && !p.isLive() {
			return elapsed < p.reconnectDeadline && r.hasContradiction(elapsed)
		}
		p := t.findPendingVoterLocked(r, node)
		return p != nil && !p.roundTrips.isSlow() &&
			elapsed-max(r.start, time.Duration(p.lastMessageTime.Load())) < promptReplyTimeout
	})
}

// findPendingVoterLocked returns nil unless node is live, and has not answered r.
func (t *Tracker) findPendingVoterLocked(r *round, node ids.NodeID) *peer {
	_, hasAnswered := r.readings[node]
	if p := t.peers[node]; !hasAnswered && p != nil && p.isLive() {
		return p
	}
	return nil
}

// tickRoundsLocked acts on the timeouts. A set with waiters always has a round that has not timed out, or a timer for one.
func (t *Tracker) tickRoundsLocked(elapsed time.Duration) {
	for _, r := range t.rounds {
		if !r.isFinished {
			if elapsed-r.start >= roundOverlapDelay+2*t.queueingDelay {
				t.repeatRoundLocked(r)
			}
			t.advanceRoundLocked(r, false)
		}
		t.advanceDisputeLocked(r, elapsed)
		set := r.set
		for len(set.waiters) > 0 && elapsed-set.waiters[0].since >= roundTimeout {
			done := set.waiters[0].done
			set.waiters = set.waiters[1:]
			t.runAfterUnlock(func() { done(0) })
		}
		t.scheduleConfirmationLocked(set)
		if len(set.waiters) > 0 && elapsed-set.lastStart >= max(t.getRoundRetryDelayLocked(), (elapsed-set.waiters[0].since)/3) {
			t.startRoundLocked(set, false)
		}
	}
	t.rounds = slices.DeleteFunc(t.rounds, func(r *round) bool {
		return len(r.readings)+len(r.deferred) == len(r.set.nodes) || elapsed-r.start >= roundTimeout
	})
}

func (t *Tracker) getRoundRetryDelayLocked() time.Duration { return roundRetryDelay + t.queueingDelay }
