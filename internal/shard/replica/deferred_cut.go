package replica

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
)

// The cut of a large shard takes over a third of a saturated leader's core, when its followers have some to spare.
// Such a leader therefore cuts only after the cutover, and its followers lead the children. See journal/surge-timeline.md.
const (
	// maxCutDeferral bounds the wait for the followers' cuts. One that takes longer would also leave the children too long without a spare voter.
	maxCutDeferral = 1500 * time.Millisecond
	// A follower has cores to spare below maxFollowerUtilization.
	maxFollowerUtilization = 0.85
	// Two leaders serve about one and a half times what one does.
	// A demand above maxDeferringDemandRatio times what is served needs the third at once.
	maxDeferringDemandRatio = 1.5
)

// mayDeferCut holds if splitCoordinator.canDeferCut should decide when the replica cuts.
func (a *applier) mayDeferCut() bool {
	return a.Split.Automatic && !a.mustFlushBeforeCut() && a.store.DiskBytes() >= a.shared.Config.MinDeferredCutBytes &&
		a.replica.View().IsLeader
}

// benefitsFromDeferredCut reports whether the leader lacks cores, and its followers could serve the demand without it.
func benefitsFromDeferredCut(load *pb.ShardLoad, isCoreSaturated bool) bool {
	return (isCoreSaturated || load.GetSaturatedResource() == pb.Resource_RESOURCE_CPU) && signals.GetDemandRatio(load) <= maxDeferringDemandRatio
}

// cutDeferral is the state of canDeferCut.
type cutDeferral struct {
	splitID uint64
	endTime time.Duration
}

// canDeferCut reports whether the leader, whose cut has not started, can still leave the children to its followers.
func (c *splitCoordinator) canDeferCut() bool {
	l := c.leader
	applied, isFirstCall := &l.replica.applied, c.deferral.splitID != l.replica.applied.Split.Id
	if isFirstCall {
		c.deferral = cutDeferral{splitID: applied.Split.Id}
		if benefitsFromDeferredCut(l.load.load, l.replica.flowSignals.isCoreSaturated()) {
			c.deferral.endTime = l.now + maxCutDeferral
		}
	}
	return l.now < c.deferral.endTime && len(applied.Shard.Replicas) > 2 && !slices.ContainsFunc(applied.Shard.Replicas, func(member *pb.Replica) bool {
		id, node := member.ReplicaID(), member.NodeID()
		// Later readings include the follower's cut.
		return id != l.replica.id && (isFirstCall && l.followers.get(id).usage.CPUUtilization >= maxFollowerUtilization ||
			!l.shared.Peers.IsLive(node) || !l.followers.isResponsive(id) || l.shared.Health.IsSlow(node) ||
			c.getRelativeCPU(id) < c.getRelativeCPU(l.replica.id) ||
			c.getProgress(id).GetPhase() == pb.SplitPhase_SPLIT_PHASE_DROPPED)
	})
}
