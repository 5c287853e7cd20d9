package gateway

import (
	"slices"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// A replica whose tasks are stuck, as on a disk that hangs, loses its leadership but returns no call. Its node
// still answers pings, so no client leaves. The gateway therefore ends those calls, as it does forwards to a deposed peer.

var heldByFormerLeader = &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: "the shard's former leader on this node did not answer"}

var heldByFollower = &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: "the follower that was given the read did not answer"}

// heldForwards has the unfinished localForwards whose calls can be recalled.
type heldForwards struct {
	mu       sync.Mutex
	forwards []*localForward
}

// hasRetryingSender reports whether the call's sender loses no result that may only be late: another gateway or a client
// that chooses nodes repeats its request elsewhere, and a coordinator aborts an attempt that it has not decided.
// A commit whose result another partition stores has no generation, but the caller's retry finds that result.
func (c *call) hasRetryingSender() bool {
	return c.forwarder != 0 || c.Generation != 0 || c.message.GetToFollower() || c.isPrepare() || c.message.GetTxn().GetPhase().HasParticipantResult()
}

// newRepeat returns a call that replaces c, and shares nothing that the replica which holds c may change.
func (c *call) newRepeat() *call {
	request := c.Request().CloneVT()
	repeat := &call{
		origin: c.origin, RequestHeader: c.RequestHeader, message: request, size: replica.EstimateSize(request),
		creditWait: c.creditWait, follower: c.follower, isDetached: true,
	}
	repeat.class = admission.GetClass(request, repeat.size)
	repeat.prepareRepeat()
	return repeat
}

func (c *call) isPrepare() bool {
	return c.message.GetTxn().GetPhase().GetKind() == pb.TxnPhase_KIND_PREPARE
}

// isStrandedPrepare reports whether c should end on a deposed peer that is not silent. It cannot be
// repeated, but may be given up. A parent returns its backlog at a cutover, and a wait for a lock is no stall.
func (f *forward) isStrandedPrepare(c *call, route *pb.Route, now time.Duration) bool {
	return c.isPrepare() && now-f.time >= leaderSilenceTimeout && route.Shard.Id == f.route.Shard.Id && f.isWaiting == nil
}

func (h *heldForwards) add(pending *localForward) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forwards = append(h.forwards, pending)
}

// recallAbandonedCalls ends the late calls of the local replicas that no longer lead, or no longer accept reads as followers.
func (g *Gateway) recallAbandonedCalls() {
	var abandoned []*localForward
	h, now := &g.held, g.Runtime.Elapsed()
	h.mu.Lock()
	h.forwards = slices.DeleteFunc(h.forwards, func(pending *localForward) bool {
		isFinished := pending.pendingCount.Load() == 0
		if !isFinished && pending.checkAbandoned(now) {
			abandoned = append(abandoned, pending)
		}
		return isFinished
	})
	h.mu.Unlock()
	for _, pending := range abandoned {
		g.waiting.add(pending.recallCalls(now), true)
	}
}

// checkAbandoned gives a replica that works silenceTimeout to return the calls by itself.
func (l *localForward) checkAbandoned(now time.Duration) bool {
	if now-l.time < leaderSilenceTimeout-silenceTimeout || l.isServing() && !l.local.IsStuck() {
		l.deposedTime = 0
	} else if l.deposedTime == 0 {
		l.deposedTime = now
	}
	return l.deposedTime != 0 && now-l.deposedTime >= silenceTimeout
}

func (l *localForward) isServing() bool {
	return l.local.View().IsLeader || l.flow == nil && l.local.AcceptsFollowerReads()
}

// recallCalls returns the calls that the gateway must repeat for their senders.
// It reads only the fields of a call that no replica changes, because the replica may wake at any moment.
func (l *localForward) recallCalls(now time.Duration) (repeats []replica.Call) {
	outcome, failure, isWrite := pb.Outcome_OUTCOME_REJECTED, heldByFormerLeader, l.flow != nil && l.flow.class.IsWrite()
	if isWrite {
		outcome = pb.Outcome_OUTCOME_UNKNOWN
	} else if l.flow == nil {
		failure = heldByFollower
	}
	for index := range l.recallable {
		if l.hasNoRetry != nil && l.hasNoRetry[index] && now-l.time <= forwardTimeout {
			continue
		}
		if c := l.recallable[index].Swap(nil); c != nil {
			if l.finishCall(); !c.hasRetryingSender() && c.isRepeatable() {
				repeats = append(repeats, c.newRepeat())
				continue
			}
			if c.forwarder == 0 && !c.isSystem {
				c.gateway.Latency.CountFailure(l.local.View().Shard, isWrite, c.gateway.Runtime.Elapsed())
			}
			c.responder.Respond(&pb.Response{Id: c.ID, Outcome: outcome, Failure: failure})
		}
	}
	return repeats
}
