package placement

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// A hypervisor mostly takes cores for seconds. So a quiet shard waits for shortRecoveryTimeout before it stops depending on
	// a starved node, unless a backlog grows. A follower that no majority needs stays that long if hot, and else for longRecoveryTimeout.
	shortRecoveryTimeout, longRecoveryTimeout = 10 * time.Second, time.Minute
	// Here a shard is hot if its leader has minHotMeanShare of a node's mean work. Any shard is much of a starved node's capacity.
	minHotMeanShare = 0.25
)

// updateStarvation sets starvedCPUShare and starvedDuration of each node, and needsStarvedFollower of each shard.
func (c *Controller) updateStarvation(now time.Duration, cluster *Cluster, healthyShare float64) {
	starts := map[uint64]time.Duration{}
	for index := range cluster.Nodes {
		n := &cluster.Nodes[index]
		share, start := n.getReportedCPUShare(), c.starvationStarts[n.Id]
		if signals.IsStarved(share, healthyShare, start != 0) {
			starts[n.Id] = cmp.Or(start, now)
			n.starvedCPUShare, n.starvedDuration = share/healthyShare, now-starts[n.Id]
		}
	}
	c.starvationStarts = starts
	for index := 0; index < len(cluster.Shards) && len(starts) > 0; index++ {
		cluster.Shards[index].needsStarvedFollower = cluster.needsStarvedFollower(&cluster.Shards[index])
	}
}

// findHealthyCPUShare returns the share of its cores that a healthy node can get.
func findHealthyCPUShare(cluster *Cluster) float64 {
	var shares []float64
	for index := range cluster.Nodes {
		if n := &cluster.Nodes[index]; n.isAvailable() && n.getReportedCPUShare() > 0 {
			shares = append(shares, n.getReportedCPUShare())
		}
	}
	return cmp.Or(signals.FindHealthyCPU(shares), 1)
}

func (n *Node) lacksCores() bool {
	return signals.LacksCores(n.Load.GetCoreUtilization(), time.Duration(n.Load.GetCpuWaitSeconds()*float64(time.Second)))
}

// awaitsStarvedFollower reports whether a starved follower is probably what saturates s.
func (s *Shard) awaitsStarvedFollower() bool {
	return s.needsStarvedFollower && IsShardSaturated(s.Load)
}

func (n *Node) getReportedCPUShare() float64 {
	if n.Load.GetCoreCount() == 0 {
		return 0
	}
	return n.Load.AvailableCoreCount / n.Load.CoreCount
}

// isStarved reports whether other processes or the hypervisor leave n clearly less of its cores than a healthy node.
func (n *Node) isStarved() bool { return n.starvedCPUShare > 0 }

// getCPUShare returns what a core of n can serve, relative to one of a healthy node.
func (n *Node) getCPUShare() float64 { return cmp.Or(n.starvedCPUShare, 1) }

// getMeanWork returns the work of a healthy node if all available ones shared total by their CPU.
func getMeanWork(total work, availableCount int, totalCPUShare float64) (mean work) {
	mean.addMultiple(total, 1/float64(max(availableCount, 1)))
	if totalCPUShare > 0 {
		mean[requestCost] = total[requestCost] / totalCPUShare
	}
	return mean
}

// isQuietOnStarvedNode reports whether s is a small part of the mean work, and the overloaded node n lacks CPU by starvation.
func (r *reliefRound) isQuietOnStarvedNode(s *shard, n *node) bool {
	return n.getFairShare(n.overload.resource) < 1 && s.leaderWork[requestCost] < minHotMeanShare*r.mean[requestCost]
}

// awaitsRecovery reports whether the overloaded node n is starved, but not for long enough to justify an action of kind on s.
func (r *reliefRound) awaitsRecovery(s *shard, n *node, kind Kind) bool {
	switch isQuiet := r.isQuietOnStarvedNode(s, n); {
	case isQuiet && kind == MoveReplica && r.hasBusyHotShard(n):
		return true
	case isQuiet && (kind == TransferLeader || s.needsStarvedFollower):
		return n.starvedDuration < shortRecoveryTimeout && !n.needsUrgentMoves()
	case isQuiet:
		return n.starvedDuration < longRecoveryTimeout
	}
	return n.getFairShare(n.overload.resource) < 1 && s.leader != n && !s.needsStarvedFollower && n.starvedDuration < shortRecoveryTimeout
}

// hasBusyHotShard reports whether a hot shard of the starved node n splits or moves. A quiet one's snapshot would delay that.
func (r *reliefRound) hasBusyHotShard(n *node) bool {
	return slices.ContainsFunc(n.shards, func(s *shard) bool { return s.busy && !r.isQuietOnStarvedNode(s, n) })
}

// compareCPUShares ranks healthy nodes first, and then starved ones by their CPU.
func compareCPUShares(a, b *node) int { return cmp.Compare(b.getCPUShare(), a.getCPUShare()) }

func (c *Cluster) hasStarvedVoter(s *Shard) bool {
	return slices.ContainsFunc(s.Replicas, func(replica *pb.Replica) bool {
		n := c.findNode(replica.NodeID())
		return n != nil && n.isStarved() && replica.IsVoter()
	})
}

// needsStarvedFollower reports whether every live majority of s includes a starved follower, which so limits it.
func (c *Cluster) needsStarvedFollower(s *Shard) bool {
	voterCount, healthyCount, starvedCount := 0, 0, 0
	for _, replica := range s.Replicas {
		n := c.findNode(replica.NodeID())
		if n == nil || !replica.IsVoter() {
			continue
		}
		switch voterCount++; {
		case n.Health != Live || s.isDisconnectedFrom(n):
		case n.isStarved() && replica.NodeID() != s.Leader:
			starvedCount++
		default:
			healthyCount++
		}
	}
	return starvedCount > 0 && 2*healthyCount <= voterCount
}
