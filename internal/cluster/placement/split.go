package placement

import (
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// A shard splits if it alone takes maxShardUtilization of a node's capacity,
	// into children that take childUtilization.
	maxShardUtilization = 0.6
	childUtilization    = 0.25
	// A node that a stall or a storm of retries keeps from serving seems to have hardly any
	// capacity. So a shard counts for at most maxSplitDemandRatio times its share of the
	// node's work. If it needs more, its children split again once they have nodes of their own.
	maxSplitDemandRatio = 2.25
	// A shard of childUtilization that would take too long to move splits into children of childBytes.
	// Smaller ones would move sooner, but each child delays the cutover, and costs batching.
	maxMovedBytes = 1 << 30
	childBytes    = 512 << 20
	// Only a split can relieve a node that has soleShardShare of its work in one shard.
	soleShardShare = 0.8
)

// canSplit holds during a move for balance or repair, which the leader then cancels. A large shard's move off a starved
// node yields too. A small shard that needs a starved follower finishes any move, since its children would need that as well.
func (s *shard) canSplit() bool {
	isLarge := s.Load.GetDiskBytes() >= childBytes
	yieldsToSplit := func(action Action) bool {
		if !isLarge && s.needsStarvedFollower {
			return false
		}
		leavesStarvedNode := slices.ContainsFunc(s.leavingVoters, func(n *node) bool { return n.getID() == action.From && n.isStarved() })
		return action.Reason == ReasonBalance || s.isRepair(action) || leavesStarvedNode && (isLarge || action.From != s.Leader)
	}
	return s.maySplit && s.leader != nil && !s.isSplitting() && !s.hasNewAction &&
		!slices.ContainsFunc(s.running, func(action Action) bool { return !yieldsToSplit(action) })
}

func (s *shard) isSplitting() bool { return s.Splitting || s.hasInFlight(SplitShard) }

// awaitsSplit reports whether a running split is about to change much of an overloaded node's work.
func (n *node) awaitsSplit() bool {
	return n.isInCutover || n.overload != nil && slices.ContainsFunc(n.shards, func(s *shard) bool {
		return s.isSplitting() && s.getWorkOn(n)[n.overload.dimension] > n.work[n.overload.dimension]/2
	})
}

// isDrainingBacklog reports whether a split has just brought the overloaded node within the capacity of its
// cores. Moves would then only add headroom, and their snapshots would prolong the backlog. A starved follower would limit the drain,
// and a silent voter leads no child and must be replaced anyway.
func (n *node) isDrainingBacklog() bool {
	return n.overload.resource == pb.Resource_RESOURCE_CPU && n.work[requestCost] <= n.overload.capacity &&
		slices.ContainsFunc(n.shards, func(s *shard) bool {
			return s.mayHaveBacklog && !s.needsStarvedFollower &&
				!slices.ContainsFunc(s.voters, func(voter *node) bool { return voter.Health != Live || s.isDisconnectedFrom(voter.Node) })
		})
}

// splitStepBoundShards gives each voter a child to lead. That needs no other node.
func (p *planner) splitStepBoundShards() {
	for _, s := range p.shards {
		if s.Load.GetSaturatedResource() == pb.Resource_RESOURCE_ORDERED_STEP && s.canSplit() {
			p.startSplit(s, s.getMinPartCount(), ReasonOrderedStep)
		}
	}
}

func (r *reliefRound) splitHotShards(from *node) {
	o := from.overload
	if slices.ContainsFunc(from.shards, from.isSheddingChild) {
		return
	}
	capacity := max(o.capacity, from.work[o.dimension]/maxSplitDemandRatio)
	for _, s := range from.shards {
		utilization, byteCount := s.getWorkOn(from)[o.dimension]/capacity, s.Load.GetDiskBytes()
		if !s.canSplit() || utilization < childUtilization || utilization < maxShardUtilization && byteCount < maxMovedBytes {
			continue
		}
		// A follower's share would ask for too few children, and its capacity was not even measured.
		// A starved follower only has to leave.
		if (o.isInferred || from.isStarved()) && s.leader != from || o.isInferred && utilization < maxShardUtilization {
			continue
		}
		hasRoom, spareCount := false, 0
		for _, to := range r.candidates {
			if minSkew*to.work[o.dimension] < from.work[o.dimension] {
				if hasRoom = true; !slices.Contains(s.voters, to) {
					spareCount++
				}
			}
		}
		// Children cannot spread over a voter that is behind, and many on few nodes only lose batching. A starved one is about to be replaced.
		if slices.ContainsFunc(s.voters, func(n *node) bool { return n != s.leader && n.isBehind() && !n.isStarved() }) && o.dimension == requestCost {
			hasRoom, spareCount = hasRoom && s.getWorkOn(from)[requestCost] >= soleShardShare*from.work[requestCost], 0
		}
		if hasRoom {
			r.startSplit(s, choosePartCount(utilization, byteCount, s.getMinPartCount(), spareCount), reliefReasons[o.resource])
		}
	}
}

// splitLeavingShards covers the large shards that are still led by the starved node n, although its projected work lacks them.
// Their backlog would grow throughout the copy, whereas each child adds capacity as it leaves.
func (r *reliefRound) splitLeavingShards(n *node) {
	for _, s := range n.shards {
		ratio, byteCount := signals.GetDemandRatio(s.Load), s.Load.GetDiskBytes()
		if s.Leader == n.getID() && slices.Contains(s.leavingVoters, n) && ratio >= minSurgeDemandRatio && !r.isQuietOnStarvedNode(s, n) && s.canSplit() {
			r.startSplit(s, choosePartCount(min(ratio, maxSplitDemandRatio)*n.getCPUShare(), byteCount, s.getMinPartCount(), len(r.candidates)), ReasonCPU)
		}
	}
}

// splitBeforeMove splits s, and reports so, if it is too large to leave its starved follower whole. The
// commits would wait for that follower throughout the copy, and a later split would copy everything again.
func (r *reliefRound) splitBeforeMove(s *shard, from *node) bool {
	if !from.isStarved() || s.leader == from || from.overload.resource != pb.Resource_RESOURCE_CPU || len(s.running) > 0 || !s.canSplit() {
		return false
	}
	healthyCapacity := max(from.overload.capacity, from.work[requestCost]/maxSplitDemandRatio) / from.getCPUShare()
	utilization, byteCount := s.leaderWork[requestCost]/healthyCapacity, s.Load.GetDiskBytes()
	if utilization < childUtilization || byteCount <= maxMovedBytes {
		return false
	}
	r.startSplit(s, choosePartCount(utilization, byteCount, s.getMinPartCount(), len(r.candidates)), ReasonCPU)
	return true
}

// isSheddingChild reports whether s, the child of a recent split, is being taken off n.
func (n *node) isSheddingChild(s *shard) bool {
	return s.isNewChild && slices.ContainsFunc(s.inFlight, func(action Action) bool { return action.From == n.getID() && action.Reason != ReasonBalance })
}

func (n *node) isBehind() bool { return !n.isAvailable() || !n.isHealthy() || n.isLagging }

// getMinPartCount returns the number of voters, without one that is missing or is being replaced.
func (s *shard) getMinPartCount() int {
	if len(s.voters) >= pb.MaxReplicaCount {
		return pb.MaxReplicaCount
	}
	return pb.DefaultReplicaCount
}

// choosePartCount returns a multiple of the number of voters, so that they lead
// equal shares at once. Each child costs batching, so there are at most two for each spare node.
func choosePartCount(utilization float64, byteCount uint64, voterCount, spareCount int) int {
	partCount := min(max(utilization/childUtilization, float64(byteCount)/childBytes), float64(voterCount+2*spareCount))
	return voterCount * min(int(math.Ceil(partCount/float64(voterCount))), pb.MaxSplitChildren/voterCount)
}

func (p *planner) startSplit(s *shard, partCount int, reason Reason) {
	if p.hasBudget() {
		p.addAction(s, Action{Kind: SplitShard, Shard: s.ShardID(), Reason: reason, PartCount: partCount})
		s.Splitting = true
	}
}
