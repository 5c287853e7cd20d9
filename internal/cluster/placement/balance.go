package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// stableDuration is how long a node must be live before it takes optional replicas and leaders.
	stableDuration = 5 * time.Second
	// Balance acts on a difference of at least minImbalance and at least a
	// tenth of the larger count. A scatter acts on any that it can reduce.
	minImbalance        = 3
	imbalanceDivisor    = 10
	minScatterImbalance = 2
	// maxBalanceCPU leaves a margin below saturation, so balance never causes relief.
	maxBalanceCPU = 0.55
	// A shard below minDataBytes counts as empty.
	minDataBytes = 1 << 20
	// A smaller difference than minImbalanceBytes matters to no disk, and may only show which shards have flushed.
	minImbalanceBytes = 256 << 20
)

func (n *node) isStable() bool { return n.LiveDuration >= stableDuration }

// balance evens out the bytes and counts of all user shards.
func (p *planner) balance() {
	p.balanceBytes()
	p.spread(keys.Range{}, ReasonBalance, func(s *shard, kind Kind, from, to *node, fromCount, toCount int) bool {
		return fromCount-toCount >= max(minImbalance, fromCount/imbalanceDivisor) && isHarmless(s, kind, from, to) &&
			(kind == TransferLeader || s.getDataBytes() == 0 || to.dataBytes+s.getDataBytes() <= from.dataBytes)
	})
}

// isHarmless reports whether an optional action undoes no other, and burdens no busy node.
func isHarmless(s *shard, kind Kind, from, to *node) bool {
	if s.pinned || s.mayHaveBacklog || s.hasVacated(to) || !to.isStable() || !to.isHealthy() || !to.hasHeadroom() || !s.leader.hasHeadroom() ||
		from.overload != nil || kind == TransferLeader && (to.hasFailedTransfer || s.hasLaggingReplica(to.Node)) {
		return false
	}
	cost := s.followerWork[requestCost]
	if kind == TransferLeader {
		cost = s.getLeadershipCost()
	} else if s.leader.sendSlots > 0 && s.leader.reportedWork[leaderCost] >= signals.MinSaturatingCost {
		return false // Its link has no signal until several snapshots have saturated it.
	}
	return cost == 0 || to.work[requestCost]+cost < from.work[requestCost] && predictCPU(from, to, cost) <= maxBalanceCPU
}

func (s *Shard) getDataBytes() int64 {
	if byteCount := int64(s.Load.GetDiskBytes()); byteCount >= minDataBytes && s.ShardID() != ids.SystemShard {
		return byteCount
	}
	return 0
}

// balanceBytes applies the rule for counts to bytes, in units of the shard that
// would move. Without it, a new node could get only empty shards.
func (p *planner) balanceBytes() {
	if slices.ContainsFunc(p.shards, func(s *shard) bool { return s.Load == nil }) {
		return // The nodes' totals are unknown.
	}
	minBytes := int64(math.MaxInt64)
	for _, n := range p.nodes {
		if n.isAvailable() {
			minBytes = min(minBytes, n.dataBytes)
		}
	}
	p.targets = nil
	for _, s := range p.shards {
		byteCount := s.getDataBytes()
		for index := 0; byteCount > 0 && index < len(s.voters) && s.isIdle(); index++ {
			from := s.voters[index]
			// Sizes differ, so the threshold lies between two and three shards.
			limit := from.dataBytes - max(minImbalance*byteCount-byteCount/2, from.dataBytes/imbalanceDivisor, minImbalanceBytes)
			// A node with one large shard must not give away all its small ones.
			if from == s.leader || minBytes > limit || 2*byteCount*int64(from.replicaCount) < from.dataBytes {
				continue
			}
			if p.targets == nil {
				p.indexTargets(func(a, b *node) int { return cmp.Or(cmp.Compare(a.dataBytes, b.dataBytes), compareReplicaCounts(a, b)) }, acceptAnyNode)
			}
			if to := p.targets.findEquivalent(s, from); to != nil && to.dataBytes <= limit && isHarmless(s, MoveReplica, from, to) {
				p.start(s, MoveReplica, from, to, ReasonBalance)
			}
		}
	}
}

// scatter evens out the counts of the shards that overlap scope.
func (p *planner) scatter(scope keys.Range) {
	p.spread(scope, ReasonScatter, func(_ *shard, _ Kind, _, _ *node, fromCount, toCount int) bool {
		return fromCount-toCount >= minScatterImbalance
	})
}

// spreadPolicy decides whether to shift a replica or leader of s between nodes
// that hold fromCount and toCount of them.
type spreadPolicy func(s *shard, kind Kind, from, to *node, fromCount, toCount int) bool

func (p *planner) spread(scope keys.Range, reason Reason, allow spreadPolicy) {
	p.setScope(scope)
	p.spreadReplicas(reason, allow)
	for _, s := range p.shards {
		if !s.inScope || !s.isIdle() {
			continue
		}
		from, to := s.leader, s.findLeaderTarget(compareLeaderCounts)
		if to != nil && allow(s, TransferLeader, from, to, from.scopedLeaderCount, to.scopedLeaderCount) {
			p.start(s, TransferLeader, from, to, reason)
		}
	}
}

func (p *planner) setScope(scope keys.Range) {
	p.targets = nil
	for _, n := range p.nodes {
		n.scopedReplicaCount, n.scopedLeaderCount = 0, 0
	}
	for _, s := range p.shards {
		if s.inScope = s.overlaps(scope); !s.inScope {
			continue
		}
		for _, n := range s.voters {
			n.scopedReplicaCount++
		}
		if s.leader != nil {
			s.leader.scopedLeaderCount++
		}
	}
}

func (s *Shard) overlaps(scope keys.Range) bool {
	return s.ShardID() != ids.SystemShard && s.Range().Overlaps(scope)
}

func (p *planner) spreadReplicas(reason Reason, allow spreadPolicy) {
	// Only a node at or above its zone's mean gives up a replica. Otherwise a
	// node could shed one early in the pass and need it back later.
	type total struct{ nodeCount, replicaCount int }
	totals := map[string]total{}
	var emptiest *node
	for _, n := range p.nodes {
		if n.isAvailable() {
			sum := totals[n.Zone]
			totals[n.Zone] = total{sum.nodeCount + 1, sum.replicaCount + n.scopedReplicaCount}
			if emptiest == nil || n.scopedReplicaCount < emptiest.scopedReplicaCount {
				emptiest = n
			}
		}
	}
	if emptiest == nil {
		return
	}
	minCount := emptiest.scopedReplicaCount
	for _, s := range p.shards {
		if !s.inScope || !s.isIdle() {
			continue
		}
		for _, from := range s.voters {
			if from == s.leader || from.scopedReplicaCount-minCount < minScatterImbalance {
				continue
			}
			if sum := totals[from.Zone]; from.scopedReplicaCount*sum.nodeCount < sum.replicaCount {
				continue
			}
			if p.targets == nil {
				p.indexTargets(compareReplicaCounts, acceptAnyNode)
			}
			to := p.targets.findEquivalent(s, from)
			if to != nil && allow(s, MoveReplica, from, to, from.scopedReplicaCount, to.scopedReplicaCount) &&
				p.start(s, MoveReplica, from, to, reason) {
				break
			}
		}
	}
}

// AssignNodes chooses the voters of shardCount new shards among nodes, whose
// IDs must be 1 to len(nodes). The first voter of each shard is its first leader.
func AssignNodes(nodes []*pb.Node, shardCount int) [][]ids.NodeID {
	cluster := &Cluster{}
	for _, n := range nodes {
		cluster.Nodes = append(cluster.Nodes, Node{Node: n})
	}
	p := newPlanner(cluster)
	p.unpaced = true
	p.indexTargets(compareReplicaCounts, acceptAnyNode)
	assignments := make([][]ids.NodeID, shardCount)
	for index := range assignments {
		s := &shard{Shard: &Shard{}}
		for range min(ReplicationFactor, len(nodes)) {
			to, _ := p.targets.find(s, nil, 0)
			p.project(s, Action{Kind: MoveReplica, To: to.getID()})
		}
		slices.SortStableFunc(s.voters, compareLeaderCounts)
		s.voters[0].addLeader(s, 1)
		for _, n := range s.voters {
			assignments[index] = append(assignments[index], n.getID())
		}
	}
	return assignments
}
