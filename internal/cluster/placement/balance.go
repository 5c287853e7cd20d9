package placement

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// stableDuration is how long a node must be live before it takes optional replicas and leaders.
	stableDuration = 5 * time.Second
	// Balance acts on a difference of at least minImbalance and at least a
	// tenth of the larger count. A scatter acts on any that it can reduce.
	minImbalance        = 3
	imbalanceDivisor    = 10
	minScatterImbalance = 2
	// maxBalanceCPU leaves a margin below cpuPressureLevel, so balance never causes relief.
	maxBalanceCPU = 0.55
)

func (n *node) isStable() bool { return n.LiveDuration >= stableDuration }

// balance evens out the counts of all user shards.
func (p *planner) balance() {
	p.spread(keys.Range{}, ReasonBalance, func(s *shard, from, to *node, fromCount, toCount int, work float64) bool {
		if fromCount-toCount < max(minImbalance, fromCount/imbalanceDivisor) || s.pinned || s.hasVacated(to) || !to.isStable() {
			return false
		}
		return work == 0 || to.work+work < from.work && !to.hadPressure && predictCPU(from, to, work) <= maxBalanceCPU
	})
}

// scatter evens out the counts of the shards that overlap scope.
func (p *planner) scatter(scope keys.Range) {
	p.spread(scope, ReasonScatter, func(_ *shard, _, _ *node, fromCount, toCount int, _ float64) bool {
		return fromCount-toCount >= minScatterImbalance
	})
}

// spreadPolicy decides whether to shift a replica or leader of s, which costs
// work, between nodes that hold fromCount and toCount of them.
type spreadPolicy func(s *shard, from, to *node, fromCount, toCount int, work float64) bool

func (p *planner) spread(scope keys.Range, reason Reason, allow spreadPolicy) {
	p.setScope(scope)
	p.spreadReplicas(reason, allow)
	for _, s := range p.shards {
		if !s.inScope || !s.isIdle() {
			continue
		}
		from, to := s.leader, s.findLeaderTarget(compareLeaderCounts)
		if to != nil && allow(s, from, to, from.scopedLeaderCount, to.scopedLeaderCount, s.leaderWork-s.followerWork) {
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
			if to != nil && allow(s, from, to, from.scopedReplicaCount, to.scopedReplicaCount, s.followerWork) &&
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
			p.project(s, MoveReplica, nil, to)
		}
		slices.SortStableFunc(s.voters, compareLeaderCounts)
		s.voters[0].addLeader(s, 1)
		for _, n := range s.voters {
			assignments[index] = append(assignments[index], n.getID())
		}
	}
	return assignments
}
