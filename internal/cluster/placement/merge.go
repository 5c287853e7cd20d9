package placement

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
)

// A merge adds so little load and so few bytes to the larger shard that it cannot be the cause of a split.
const (
	// DefaultMergeDelay outlasts the pauses between the waves of a sale.
	DefaultMergeDelay = time.Hour
	// The smaller shard serves at most about 100 small writes a second, and the larger one 4,000.
	maxColdCost     = signals.MinSaturatingCost / 10
	maxNeighborCost = 4 * signals.MinSaturatingCost
	// The smaller shard has at most a splitBytesDivisor-th of MergePolicy.SplitBytes, and both leave as much room below that.
	splitBytesDivisor = 8
	// maxMergeCount pairs move or merge at once.
	maxMergeCount = 8
)

// MergePolicy says when placement undoes an automatic split. The zero value undoes none.
type MergePolicy struct {
	// Delay is how long the two shards at a boundary must have been small and cold.
	Delay time.Duration
	// SplitBytes is the size at which a shard splits by itself.
	SplitBytes int64
}

// mergePair holds two adjacent shards, as indexes into Cluster.Shards.
type mergePair struct{ left, right int }

// IsSmaller reports whether a merge moves the left shard instead of the right one. The
// margin keeps the choice from changing between two moves, as flushes change the sizes.
func IsSmaller(left, right *pb.ShardLoad) bool {
	return 2*left.GetDiskBytes()+largeShardBytes < right.GetDiskBytes()
}

// isSmallAndCold takes shards whose loads are known.
func (c *Cluster) isSmallAndCold(left, right *Shard) bool {
	maxBytes := uint64(c.Merge.SplitBytes / splitBytesDivisor)
	canBeAbsorbed := func(s, other *Shard) bool {
		return s.Load.DiskBytes <= min(maxBytes, maxMovedBytes) && signals.GetLeaderCost(s.Load) <= maxColdCost &&
			signals.GetLeaderCost(other.Load) <= maxNeighborCost
	}
	return (canBeAbsorbed(left, right) || canBeAbsorbed(right, left)) && !left.Load.Saturated && !right.Load.Saturated &&
		left.Load.DiskBytes+right.Load.DiskBytes <= (splitBytesDivisor-1)*maxBytes
}

// updateMergePairs sets mergePairs. A boundary keeps its time while its shards move or merge with others.
func (c *Controller) updateMergePairs(now time.Duration, cluster *Cluster) {
	indexByEnd, starts := map[string]int{}, map[string]time.Duration{}
	if cluster.mergePairs = nil; slices.ContainsFunc(cluster.Shards, func(s Shard) bool { return s.StartIsAutomatic }) {
		for index := range cluster.Shards {
			indexByEnd[string(cluster.Shards[index].End)] = index
		}
	}
	for index := range cluster.Shards {
		right := &cluster.Shards[index]
		leftIndex, hasLeft := indexByEnd[string(right.Start)]
		if !right.StartIsAutomatic || !hasLeft {
			continue
		}
		left := &cluster.Shards[leftIndex]
		start, wasCold := c.coldStarts[string(right.Start)]
		switch isKnown := left.Leader != 0 && right.Leader != 0 && left.Load != nil && right.Load != nil; {
		case isKnown && !cluster.isSmallAndCold(left, right), !isKnown && !wasCold:
			continue
		case !wasCold:
			start = now
		case now-start >= cluster.Merge.Delay && cluster.Replication.GetReplicaCount(left.Shard) == cluster.Replication.GetReplicaCount(right.Shard):
			cluster.mergePairs = append(cluster.mergePairs, mergePair{leftIndex, index})
		}
		starts[string(right.Start)] = start
	}
	c.coldStarts = starts
	slices.SortFunc(cluster.mergePairs, func(a, b mergePair) int {
		return bytes.Compare(cluster.Shards[a.right].Start, cluster.Shards[b.right].Start)
	})
}

// mergeColdShards takes disjoint pairs, and keeps balance from separating their replicas again.
func (p *planner) mergeColdShards(cluster *Cluster) {
	count, lastRight := 0, -1
	for _, pair := range cluster.mergePairs {
		left, right := p.shards[pair.left], p.shards[pair.right]
		if count == maxMergeCount || pair.left == lastRight || left.pinned || right.pinned {
			continue
		}
		if left.busy || right.busy || p.advanceMerge(left, right) {
			left.busy, right.busy, count, lastRight = true, true, count+1, pair.right
		}
	}
}

// advanceMerge reports whether the pair, of which neither is busy, can merge soon.
func (p *planner) advanceMerge(left, right *shard) bool {
	isReady := func(n *node) bool {
		return n.isAvailable() && n.isStable() && n.isHealthy() && n.hasHeadroom() && !n.isLowOnDisk()
	}
	if len(left.voters) != len(right.voters) || slices.ContainsFunc(slices.Concat(left.voters, right.voters), func(n *node) bool { return !isReady(n) }) {
		return false
	}
	moved, target := right, left
	if IsSmaller(left.Load, right.Load) {
		moved, target = left, right
	}
	getNode := func(id ids.NodeID) *pb.Node { return p.findNode(id).Node.Node }
	switch from, to := ChooseColocatingMove(moved.Shard.Shard, target.Shard.Shard, getNode); {
	case to != 0:
		if !p.findNode(to).acceptsReplicas() || checkMove(moved.Shard.Shard, from, to, getNode) != nil {
			return false
		}
		p.start(moved, MoveReplica, p.findNode(from), p.findNode(to), ReasonCold)
	case p.hasBudget():
		p.addAction(left, Action{Kind: MergeShards, Shard: left.ShardID(), Next: right.ShardID(), Reason: ReasonCold})
	}
	return true
}

// ChooseColocatingMove returns the next move that brings moved to the nodes of target, or zeros.
// It prefers one that puts no more voters on one machine or in one zone.
func ChooseColocatingMove(moved, target *pb.Shard, getNode func(ids.NodeID) *pb.Node) (from, to ids.NodeID) {
	for _, source := range moved.Replicas {
		for _, member := range target.Replicas {
			if target.FindReplicaOnNode(source.NodeID()) != nil || moved.FindReplicaOnNode(member.NodeID()) != nil {
				continue
			}
			if from, to = source.NodeID(), member.NodeID(); checkMove(moved, from, to, getNode) == nil {
				return from, to
			}
		}
	}
	return from, to
}

func checkMove(s *pb.Shard, from, to ids.NodeID, getNode func(ids.NodeID) *pb.Node) error {
	var remaining []*pb.Node
	for _, member := range s.Replicas {
		if member.NodeID() != from {
			remaining = append(remaining, getNode(member.NodeID()))
		}
	}
	return CheckFailureDomains(remaining, getNode(from), getNode(to))
}
