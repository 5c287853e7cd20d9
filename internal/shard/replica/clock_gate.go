package replica

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/shard/peers"
)

// maxWriterClockLag is how far behind the leader's time a writer's clock, as
// of its request, may be and still confirm that time.
const maxWriterClockLag = time.Second

// boundsLifetime is how long the gate reuses the bounds of the time.
const boundsLifetime = time.Millisecond

// clockGate protects TTLs from a leader that was frozen together with its
// clocks: it would start them in the past, and serve records that have expired.
// Only another machine's clock, read after a request was made, can rule that out.
//
// For a write, the writer's own clock is free; without its agreement, the write
// waits for pings of the other voters. For a read, the heartbeat responses that
// confirm it carry clocks; if one disagrees, reads wait for such pings too.
type clockGate struct {
	leader *leader
	// checking arrived before the running confirmation started, and waiting after.
	checking []Call
	waiting  *admission.Queue[Call]
	// A follower's clock has disagreed before the running confirmation started, or after.
	isCheckingDisagreement, hasNewDisagreement bool
	isConfirming                               bool
	// hasSeenTTL covers the records with a TTL that have not been applied yet.
	hasSeenTTL bool

	// earliest and latest bound the time at boundsTime. Both are zero if it is unknown.
	earliest, latest ids.Timestamp
	boundsTime       time.Duration
	// isMajorityLocal means that a freeze would stop a majority of the clocks, so no ping could show it.
	isMajorityLocal bool
}

// confirmedCall is a write with the result of the confirmation that it waited for.
type confirmedCall struct {
	Call
	confirmedTime ids.Timestamp
}

// getRequestTime returns the least time from which the TTLs of a write that has passed the gate may count.
func getRequestTime(call Call) ids.Timestamp {
	if confirmed, ok := call.(*confirmedCall); ok {
		return confirmed.confirmedTime
	}
	return call.GetWrite().GetSentTime()
}

// holdWrite reports whether the gate has taken call, which is a write.
func (g *clockGate) holdWrite(call Call, write callSummary) bool {
	if !g.dependsOnTime(write) || g.agreesWith(write.sentTime) && (g.isMajorityLocal || g.isRemoteClock(write.clockID)) {
		return false
	}
	if failure := g.waiting.Push(call); failure != nil {
		g.leader.rejectExcess(failure, call)
	}
	return true
}

// dependsOnTime reports whether write sets a TTL, or may read a record that has one.
func (g *clockGate) dependsOnTime(write callSummary) bool {
	g.hasSeenTTL = g.hasSeenTTL || write.setsTTL
	l := g.leader
	return write.setsTTL ||
		write.readsRecord && (g.hasSeenTTL || !l.writes.IsStarted() || l.replica.applied.LatestExpiry > l.replica.applied.LogTime)
}

// observeClock takes the wall clock in a member's message, or zero if it has none.
func (g *clockGate) observeClock(sender ids.ReplicaID, wall ids.Timestamp) {
	if l := g.leader; wall != 0 && !g.hasDisagreement() {
		g.hasNewDisagreement = l.shared.Peers.IsReadTimeBehind(l.replica.applied.Shard, l.group.findNode(sender), wall)
	}
}

// hasDisagreement reports whether reads must wait for a confirmation.
func (g *clockGate) hasDisagreement() bool { return g.isCheckingDisagreement || g.hasNewDisagreement }

func (g *clockGate) isEmpty() bool { return len(g.checking)+g.waiting.Len() == 0 }

func (g *clockGate) isRemoteClock(id ids.ClockID) bool {
	local := g.leader.shared.Peers.ClockID
	return id != 0 && local != 0 && id != local
}

func (g *clockGate) agreesWith(writerTime ids.Timestamp) bool {
	if l := g.leader; l.now-g.boundsTime > boundsLifetime || g.latest == 0 {
		g.earliest, g.latest, _ = l.shared.Peers.BoundTime(l.replica.applied.Shard)
		g.boundsTime, g.isMajorityLocal = l.now, l.shared.Peers.SharesClockWithMajority(l.replica.applied.Shard)
	}
	return g.latest != 0 && writerTime >= g.earliest.Add(-maxWriterClockLag) && writerTime <= g.latest.Add(peers.ClockTolerance)
}

func (g *clockGate) startTimeCheck() {
	if g.isConfirming || g.waiting.Len() == 0 && !g.hasNewDisagreement {
		return
	}
	l := g.leader
	g.checking, g.isConfirming = g.waiting.RemoveAll(), true
	g.isCheckingDisagreement, g.hasNewDisagreement = g.hasNewDisagreement, false
	l.shared.Peers.ConfirmTime(l.replica.applied.Shard, func(confirmedTime ids.Timestamp) {
		isConfirmed := confirmedTime != 0
		l.replica.post(func() {
			calls := g.checking
			g.checking, l.now = nil, l.shared.Runtime.Elapsed()
			if !isConfirmed && g.isCheckingDisagreement {
				// Only a confirmation ends the disagreement, so the waiting reads cannot be served.
				g.hasNewDisagreement = true
				l.reject(stalled, l.reads.removeConfirmed()...)
			}
			g.isConfirming, g.isCheckingDisagreement = false, false
			if !isConfirmed {
				l.reject(stalled, calls...)
				return
			}
			for _, call := range calls {
				l.writes.admit(&confirmedCall{call, confirmedTime})
			}
		})
	})
}

// rerouteAll ends the gate's use: the leader has closed, or its shard has frozen.
func (g *clockGate) rerouteAll() {
	reroute(g.checking)
	reroute(g.waiting.RemoveAll())
	g.checking = nil
}

// prepareTime starts to read the voters' clocks, so that the first write of a new leader need not wait for them.
func (r *Replica) prepareTime() { r.shared.Peers.BoundTime(r.applied.Shard) }
