package peers

import (
	"cmp"
	"maps"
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
	// isFinished means that nobody waits for the round. Later readings still narrow its result.
	isFinished bool
	// isLate means that no majority had answered within promptReplyTimeout.
	isLate bool
}

// waiter waits for a round that starts at or after since.
type waiter struct {
	since time.Duration
	done  func(confirmedTime ids.Timestamp)
}

// ConfirmTime runs a round, and then done, from any task. done gets a time that a
// correct clock had not passed at the call, even if this node has been frozen, or
// zero if no majority of shard's voters answered within roundTimeout.
func (t *Tracker) ConfirmTime(shard *pb.Shard, done func(confirmedTime ids.Timestamp)) {
	t.mu.Lock()
	defer t.unlock()
	set := t.findVoterSetLocked(shard)
	set.waiters = append(set.waiters, waiter{t.stampPingLocked(), done})
	t.startRoundLocked(set, false)
}

// startRoundLocked lets the pings wait, if mayBeCarried, until the next Tick for other messages to carry them.
func (t *Tracker) startRoundLocked(set *voterSet, mayBeCarried bool) {
	r := &round{set: set, start: t.stampPingLocked(), readings: make(map[ids.NodeID]timeBounds)}
	t.rounds, set.lastStart, set.isDisputed = append(t.rounds, r), r.start, false
	for _, node := range set.nodes {
		switch p := t.peers[node]; {
		case node == t.Self:
			r.readings[node] = newReading(t.Runtime.Now(), r.start, t.Runtime.Elapsed())
		case p == nil: // The last shard of set has gone.
		case mayBeCarried && p.roundStart == 0 && p.maxVersion >= ids.ClusterVersion2:
			p.roundStart = r.start
		default:
			t.sendPingLocked(node, p, r.start)
		}
	}
	t.advanceRoundLocked(r, true)
}

// addReadingLocked takes node's reply to the ping that was sent at start.
func (t *Tracker) addReadingLocked(node ids.NodeID, start time.Duration, reading timeBounds) {
	index, found := slices.BinarySearchFunc(t.rounds, start, func(r *round, start time.Duration) int { return cmp.Compare(r.start, start) })
	if found && t.Runtime.Elapsed()-start < roundTimeout {
		r := t.rounds[index]
		r.isLate = r.isLate || len(r.readings) <= len(r.set.nodes)/2 && t.Runtime.Elapsed()-start > promptReplyTimeout
		r.readings[node] = reading
		t.advanceRoundLocked(r, true)
	}
}

func (t *Tracker) advanceRoundLocked(r *round, hasNewReading bool) {
	set, elapsed := r.set, t.Runtime.Elapsed()
	result, ok := combineReadings(r.readings, len(set.nodes))
	if !ok {
		return
	}
	earliest, latest := result.getAt(elapsed)
	isWide := latest.Sub(earliest) > maxClockOffset
	set.isDisputed = set.isDisputed || isWide
	r.isFinished = r.isFinished || !isWide || !t.expectsReadingLocked(r, elapsed)
	isUsable := !isWide || !r.isLate || set.isKnown(elapsed) || set.acceptLateResult(r, elapsed)
	if isUsable && (r.isFinished || hasNewReading) {
		set.update(result, r, elapsed)
	}
	if !r.isFinished {
		return
	}
	if isUsable {
		maps.Copy(set.checkedClocks, r.readings)
	}
	set.waiters = slices.DeleteFunc(set.waiters, func(w waiter) bool {
		if w.since > r.start {
			return false
		}
		t.runAfterUnlock(func() { w.done(latest) })
		return true
	})
}

// expectsReadingLocked reports whether a voter that has not answered r is likely to do so soon.
func (t *Tracker) expectsReadingLocked(r *round, elapsed time.Duration) bool {
	return elapsed-r.start < silenceTimeout && slices.ContainsFunc(r.set.nodes, func(node ids.NodeID) bool {
		_, hasAnswered := r.readings[node]
		p := t.peers[node]
		return !hasAnswered && p != nil && p.isLive() && !p.roundTrips.isSlow(elapsed) &&
			elapsed-max(r.start, time.Duration(p.lastMessageTime.Load())) < promptReplyTimeout
	})
}

// tickRoundsLocked acts on the timeouts. A set with waiters always has a round that has not timed out.
func (t *Tracker) tickRoundsLocked(elapsed time.Duration) {
	for _, r := range t.rounds {
		if !r.isFinished {
			t.advanceRoundLocked(r, false)
		}
		set := r.set
		for len(set.waiters) > 0 && elapsed-set.waiters[0].since >= roundTimeout {
			done := set.waiters[0].done
			set.waiters = set.waiters[1:]
			t.runAfterUnlock(func() { done(0) })
		}
		if len(set.waiters) > 0 && elapsed-set.lastStart >= max(t.getRoundRetryDelayLocked(), (elapsed-set.waiters[0].since)/3) {
			t.startRoundLocked(set, false)
		}
	}
	t.rounds = slices.DeleteFunc(t.rounds, func(r *round) bool {
		return len(r.readings) == len(r.set.nodes) || elapsed-r.start >= roundTimeout
	})
}

func (t *Tracker) getRoundRetryDelayLocked() time.Duration { return roundRetryDelay + t.queueingDelay }
