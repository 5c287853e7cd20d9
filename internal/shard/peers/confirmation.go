package peers

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// ClockTolerance is the difference up to which two clocks agree. It is
	// within the grace that each TTL gets.
	ClockTolerance = 50 * time.Millisecond
	// confirmationRetryDelay is the age at which a confirmation repeats its unanswered pings.
	confirmationRetryDelay = 200 * time.Millisecond
	// disagreementTimeout is how long, beyond its last round trip, a third voter
	// must send nothing before a confirmation stops waiting for it to tell a step
	// of a clock from a freeze. TTLs then count from the later of the other two
	// clocks, however wrong it is, so a voter that is only slow gets silenceTimeout.
	disagreementTimeout = 600 * time.Millisecond
	confirmationTimeout = 3 * time.Second
)

// confirmation is a call of ConfirmTime that waits for replies to pings.
type confirmation struct {
	shard *pb.Shard
	since time.Duration
	done  func(isConfirmed bool)
}

// ConfirmTime runs done, from any task, once the upper bound of BoundTime is
// no earlier than a correct clock was after the call, within ClockTolerance.
//
// BoundTime extrapolates samples by the local monotonic clock. If a virtual
// machine is frozen together with that clock, all of them fall behind, and
// nothing local need show it. A correct clock does, by a jump.
// So a confirmation needs the replies of a majority, and of the other voters
// only until they have been sampled after the last jump.
func (t *Tracker) ConfirmTime(shard *pb.Shard, done func(isConfirmed bool)) {
	t.mu.Lock()
	c := confirmation{shard, t.stampPingLocked(), done}
	t.confirmations = append(t.confirmations, c)
	t.mu.Unlock()
	for _, replica := range shard.Replicas {
		if replica.IsVoter() && replica.NodeID() != t.Self {
			t.sendPing(replica.NodeID(), c.since)
		}
	}
	t.finishConfirmations()
}

// NeedsConfirmation reports whether a reading of node's clock, or an earlier
// jump of any clock, suggests that the samples of shard's voters have fallen behind.
func (t *Tracker) NeedsConfirmation(shard *pb.Shard, node ids.NodeID, wall ids.Timestamp) bool {
	elapsed := t.Runtime.Elapsed()
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.ContainsFunc(shard.Replicas, func(replica *pb.Replica) bool {
		p := t.peers[replica.NodeID()]
		return replica.IsVoter() && p.hasClockVote(elapsed) &&
			(p.clock.lastSent < t.lastJumpTime || replica.NodeID() == node && p.clock.sample.isBehind(wall, elapsed))
	})
}

// stampPingLocked returns the monotonic time, and never the same value twice.
func (t *Tracker) stampPingLocked() time.Duration {
	t.lastPingTime = max(t.lastPingTime+1, t.Runtime.Elapsed())
	return t.lastPingTime
}

func (t *Tracker) finishConfirmations() {
	var callbacks []func()
	t.mu.Lock()
	t.confirmations = slices.DeleteFunc(t.confirmations, func(c confirmation) bool {
		age := t.Runtime.Elapsed() - c.since
		isConfirmed := t.confirmLocked(c, age)
		if !isConfirmed && age < confirmationTimeout {
			return false
		}
		if isConfirmed {
			t.discardUncheckedSamplesLocked(c)
		}
		callbacks = append(callbacks, func() { c.done(isConfirmed) })
		return true
	})
	t.mu.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

func (t *Tracker) confirmLocked(c confirmation, age time.Duration) bool {
	t.replaceOlderSamplesLocked(c)
	_, confirmedLatest, ok := t.boundTimeLocked(c.shard, c.since)
	if ok {
		if _, latest, _ := t.boundTimeLocked(c.shard, 0); confirmedLatest.Sub(latest) <= ClockTolerance || t.excludesFreezeLocked(c) {
			return true
		}
	}
	if age < confirmationRetryDelay {
		return false
	}
	var unanswered []*peer
	for _, replica := range c.shard.Replicas {
		if p := t.peers[replica.NodeID()]; p != nil && replica.IsVoter() && p.clock.lastSent < c.since {
			p.sincePing = pingInterval // a ping may have been lost
			unanswered = append(unanswered, p)
		}
	}
	mayAnswer := func(p *peer) bool {
		return c.since+age-max(c.since, time.Duration(p.lastMessageTime.Load())) < disagreementTimeout+p.clock.roundTrip
	}
	if !ok || age < silenceTimeout && slices.ContainsFunc(unanswered, mayAnswer) {
		return false
	}
	for _, p := range unanswered {
		// No older sample, nor one that is still in flight, may outvote the confirmed time.
		p.clock.discardSamples()
		p.clock.lastSent = c.since - 1
	}
	return true
}

// discardUncheckedSamplesLocked keeps the samples that c has not seen from undoing
// it: those of silent voters, and those from before a jump that are in flight or behind.
// One that is behind is outvoted only while the voters that answered stay reachable.
func (t *Tracker) discardUncheckedSamplesLocked(c confirmation) {
	elapsed, steadySince := t.Runtime.Elapsed(), t.localClock.steadySince
	var unanswered []*peerClock
	for _, replica := range c.shard.Replicas {
		if p := t.peers[replica.NodeID()]; p.hasClockVote(elapsed) {
			steadySince = max(steadySince, p.clock.steadySince)
			if replica.IsVoter() && p.clock.lastSent < c.since {
				unanswered = append(unanswered, &p.clock)
			}
		} else if p != nil {
			p.clock.discardSamples()
		}
	}
	_, latest, _ := t.boundTimeLocked(c.shard, 0)
	for _, clock := range unanswered {
		if clock.sample.sent < steadySince && clock.sample.isBehind(latest, elapsed) {
			clock.discardSamples()
		}
	}
	t.oldestUsablePing = max(t.oldestUsablePing, min(steadySince, c.since))
}

// replaceOlderSamplesLocked gives the voters that have answered c their latest
// samples. An older, narrower one would hide a freeze shorter than the round trip.
func (t *Tracker) replaceOlderSamplesLocked(c confirmation) {
	var answered []*peerClock
	voterCount := 0
	for _, replica := range c.shard.Replicas {
		if !replica.IsVoter() {
			continue
		}
		voterCount++
		if p := t.peers[replica.NodeID()]; p != nil && p.isLive() && p.clock.lastSample.sent >= c.since {
			answered = append(answered, &p.clock)
		}
	}
	// If two of three clocks disagree, the third is correct, and would have jumped after a freeze.
	isLocalClockCorrect := voterCount == 3 && len(answered) == 2 &&
		!answered[0].lastSample.overlaps(answered[1].lastSample.interval, maxClockOffset)
	for _, clock := range answered {
		if clock.sample.sent < c.since && (!isLocalClockCorrect || clock.sample.sent < t.localClock.steadySince) {
			clock.sample = clock.lastSample
		}
	}
}

// excludesFreezeLocked reports whether the local clock and those that have answered
// c have been steady since before the other voters' samples were taken. They are a
// majority, so one of them is correct, and a freeze would have made that one jump.
func (t *Tracker) excludesFreezeLocked(c confirmation) bool {
	elapsed := t.Runtime.Elapsed()
	steadySince, oldestSent := t.localClock.steadySince, c.since
	for _, replica := range c.shard.Replicas {
		switch p := t.peers[replica.NodeID()]; {
		case !replica.IsVoter() || !p.hasClockVote(elapsed):
		case p.clock.lastSent < c.since:
			oldestSent = min(oldestSent, p.clock.sample.sent)
		case p.clock.roundTrip > ClockTolerance:
			return false // A jump shorter than the round trip does not show.
		default:
			steadySince = max(steadySince, p.clock.steadySince)
		}
	}
	return steadySince <= oldestSent
}
