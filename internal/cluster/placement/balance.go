package placement

import (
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
	// Bulk loads fill shards one after another, so the differences that they make mostly end with them.
	// From minBulkBytesPerSecond in all, they write minImbalanceBytes in about a minute.
	minBulkBytesPerSecond = 4 << 20
	bulkLoadMemory        = 30 * time.Second
	// Slowness tends to recur, and each return of a node's leaders would cost two transfers for each.
	unhealthyMemory = time.Minute
)

func (n *node) isStable() bool { return n.LiveDuration >= stableDuration }

// updateDisturbances sets hasBulkLoad, and wasUnhealthy of each node.
func (c *Controller) updateDisturbances(now time.Duration, cluster *Cluster) {
	var bulkBytesPerSecond float64
	for index := range cluster.Shards {
		bulkBytesPerSecond += cluster.Shards[index].Load.GetBulkBytesPerSecond()
	}
	if bulkBytesPerSecond >= minBulkBytesPerSecond {
		c.bulkLoadUntil = now + bulkLoadMemory
	}
	cluster.hasBulkLoad = now < c.bulkLoadUntil
	for index := range cluster.Nodes {
		n := &cluster.Nodes[index]
		history := c.getNodeHistory(n)
		if n.Health == Live && !n.isHealthy() && !n.Load.GetUnreachable() {
			history.unhealthyUntil = now + unhealthyMemory
			c.nodes[ids.NodeID(n.Id)] = history
		}
		n.wasUnhealthy = now < history.unhealthyUntil
	}
}

// balance evens out the bytes and counts of all user shards. It waits while
// relief moves replicas, whose targets and links it would otherwise share.
func (p *planner) balance(cluster *Cluster) {
	isRelieved := func(n *node) bool { return n.overload != nil && !n.overload.isInferred && n.leavingCount > 0 }
	// An urgent move may replace a silent voter, and so leave no overloaded node.
	hasUrgentMove := func(s *shard) bool {
		return slices.ContainsFunc(s.inFlight, func(action Action) bool { return action.IsUrgent })
	}
	if slices.ContainsFunc(p.nodes, isRelieved) || slices.ContainsFunc(p.shards, hasUrgentMove) {
		return
	}
	if !cluster.hasBulkLoad {
		p.balanceBytes()
	}
	p.spread(keys.Range{}, ReasonBalance, func(s *shard, kind Kind, from, to *node, fromCount, toCount int) bool {
		return fromCount-toCount >= max(minImbalance, fromCount/imbalanceDivisor) && isHarmless(s, kind, from, to) &&
			(kind == TransferLeader || s.getDataBytes() == 0 || to.dataBytes+s.getDataBytes() <= from.dataBytes)
	})
}

// isHarmless reports whether an optional action undoes no other, and burdens no busy node.
func isHarmless(s *shard, kind Kind, from, to *node) bool {
	if s.pinned || s.mayHaveBacklog || s.hasVacated(to) || !to.isStable() || !to.isHealthy() || to.isStarved() || !to.hasHeadroom() || !s.leader.hasHeadroom() ||
		from.overload != nil || kind == TransferLeader && (to.hasFailedTransfer || to.wasUnhealthy || s.hasLaggingReplica(to.Node)) {
		return false
	}
	cost := s.followerWork[requestCost]
	if kind == TransferLeader {
		cost = s.getLeadershipCost()
	} else if s.leader.sendSlots > 0 && s.leader.reportedWork[leaderCost] >= signals.MinSaturatingCost {
		return false // Its link has no signal until several snapshots have saturated it.
	}
	return cost == 0 || !to.wasRelieved && to.work[requestCost]+cost < from.work[requestCost] && predictCPU(from, to, cost) <= maxBalanceCPU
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
	getMinGap := func(s *shard, from *node) int64 {
		// Sizes differ, so the threshold lies between two and three shards.
		return max(minImbalance*s.getDataBytes()-s.getDataBytes()/2, from.dataBytes/imbalanceDivisor, minImbalanceBytes)
	}
	p.moveFollowers(followerRule{
		reason:  ReasonBalance,
		getSize: func(n *node) int64 { return n.dataBytes },
		canLeave: func(s *shard, from *node, maxGap int64) bool {
			// A node with one large shard must not give away all its small ones.
			return s.getDataBytes() > 0 && maxGap >= getMinGap(s, from) && 2*s.getDataBytes()*int64(from.replicaCount) >= from.dataBytes
		},
		allow: func(s *shard, from, to *node) bool {
			return from.dataBytes-to.dataBytes >= getMinGap(s, from) && isHarmless(s, MoveReplica, from, to)
		},
	})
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
	p.moveFollowers(followerRule{
		reason:   reason,
		getSize:  func(n *node) int64 { return int64(n.scopedReplicaCount) },
		canLeave: func(s *shard, _ *node, maxGap int64) bool { return s.inScope && maxGap >= minScatterImbalance },
		allow: func(s *shard, from, to *node) bool {
			return allow(s, MoveReplica, from, to, from.scopedReplicaCount, to.scopedReplicaCount)
		},
	})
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

// AssignNodes chooses the voters of shardCount new shards among nodes, whose
// IDs must be 1 to len(nodes). The first voter of each shard is its first leader.
func AssignNodes(nodes []*pb.Node, shardCount, replicaCount int) [][]ids.NodeID {
	cluster := &Cluster{}
	for _, n := range nodes {
		cluster.Nodes = append(cluster.Nodes, Node{Node: n})
	}
	p := newPlanner(cluster)
	p.unpaced = true
	voterCount := min(replicaCount, len(nodes))
	// The first setCount shards of a layer divide the nodes into sets, which its other shards reuse.
	setCount := len(nodes) / voterCount
	layerShardCount := ((shardCount-1)/(setsPerNode*setCount) + 1) * setCount
	assignments := make([][]ids.NodeID, shardCount)
	for index := range assignments {
		if index%layerShardCount == 0 {
			p.peers = peerTable{}
		}
		s := &shard{Shard: &Shard{}}
		for range voterCount {
			best, _ := p.getRepairTargets().find(s, nil, 0)
			// The first voter was the emptiest node of all. A larger surplus could make balance move a replica.
			to := p.preferPeer(s, nil, best, func(n *node) bool { return n.replicaCount <= max(best.replicaCount, s.voters[0].replicaCount) })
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
