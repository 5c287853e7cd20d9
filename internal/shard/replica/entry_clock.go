package replica

import (
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/peers"
)

// entryClock is the state from which a leader's entries take their times.
type entryClock struct {
	shardClock peers.ShardClock
	// minHybridTime is at least the hybrid time of each entry of this term, and what each admitted write requires.
	minHybridTime ids.Timestamp
	// hasCheckedTerm means that the time has agreed with the clocks that acknowledged the term's first entry.
	hasCheckedTerm bool
	isLagDisputed  bool
}

// readEntryTime returns the times of the next entry. ok is false while they are unknown.
func (g *clockGate) readEntryTime() (_ kv.TimeBounds, ok bool) {
	l := g.leader
	now, ok := l.shared.Peers.ReadShardTime(l.replica.applied.Shard, &g.shardClock, l.replica.applied.LogTime)
	if ok {
		g.reportDispute(now)
	}
	// The node may have been frozen for any time since it last led, and a deadline passes no gate.
	g.hasCheckedTerm = g.hasCheckedTerm || !g.hasDisagreement()
	bounds := kv.TimeBounds{Earliest: now.Earliest, Latest: now.Latest, Estimate: now.Estimate, Hybrid: g.drawHybridTime(now.Estimate)}
	return bounds, ok && g.hasCheckedTerm
}

// drawHybridTime returns the timestamp of the next entry, or zero if it needs none. A shard's timestamps never fall.
func (g *clockGate) drawHybridTime(estimate ids.Timestamp) ids.Timestamp {
	applied, tracker := &g.leader.replica.applied, g.leader.shared.Peers
	if applied.Archive == nil {
		return 0
	}
	g.minHybridTime = max(g.minHybridTime, applied.HybridTime, estimate, tracker.AdvanceHybridTime(applied.Shard))
	tracker.ObserveHybridTime(g.minHybridTime)
	return g.minHybridTime
}

// orderAfterEarlierSteps keeps a transaction whole in the archive, whatever the clocks do: its commit is stamped no
// earlier than its prepares, and its releases no earlier than its commit. A release has no confirmedTime, so it is never refused.
func (g *clockGate) orderAfterEarlierSteps(call *submittedCall) *pb.Failure {
	if lead := call.minHybridTime.Sub(call.confirmedTime); call.minHybridTime != 0 && call.confirmedTime != 0 && lead > peers.MaxHybridOffset {
		return &pb.Failure{
			Reason:  pb.Failure_REASON_UNAVAILABLE,
			Message: fmt.Sprintf("the archive time of one of the transaction's shards is %v ahead of another's clocks", lead.Round(time.Second)),
		}
	}
	g.minHybridTime = max(g.minHybridTime, call.minHybridTime)
	return nil
}

func (g *clockGate) reportDispute(now peers.ShardTime) {
	if now.DisputedLag != 0 && !g.isLagDisputed {
		g.leader.replica.logger.Warn("the voters' clocks differ, and too few answer to outvote the wrong one; "+
			"if that is the earlier, expiries, write deadlines and archive times lag by the difference", "difference", now.DisputedLag)
	}
	g.isLagDisputed = now.DisputedLag != 0
}
