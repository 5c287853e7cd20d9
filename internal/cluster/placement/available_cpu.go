package placement

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// A starved node has recovered once it gets minRecoveredCPUShare of what a healthy one does.
	minRecoveredCPUShare = 0.75
	// A hypervisor mostly takes cores for seconds. A follower that no majority needs
	// is worth a copy only after hotMoveDelay of starvation, or after quietMoveDelay unless its shard is hot.
	hotMoveDelay, quietMoveDelay = 10 * time.Second, time.Minute
)

// updateStarvation sets starvedCPUShare and starvedDuration of each node, and needsStarvedFollower of each shard.
func (c *Controller) updateStarvation(now time.Duration, cluster *Cluster, healthyShare float64) {
	starts := map[uint64]time.Duration{}
	for index := range cluster.Nodes {
		n := &cluster.Nodes[index]
		share, start := n.getReportedCPUShare(), c.starvationStarts[n.Id]
		if signals.GetCPURatio(share, healthyShare) < 1 || start != 0 && share > 0 && share < minRecoveredCPUShare*healthyShare {
			starts[n.Id] = cmp.Or(start, now)
			n.starvedCPUShare, n.starvedDuration = share/healthyShare, now-starts[n.Id]
		}
	}
	c.starvationStarts = starts
	for index := 0; index < len(cluster.Shards) && len(starts) > 0; index++ {
		cluster.Shards[index].needsStarvedFollower = cluster.needsStarvedFollower(&cluster.Shards[index])
	}
}

// findHealthyCPUShare returns the share of its cores that a healthy node can get. That is the
// upper quartile, since a tunnel or a hypervisor may take much of every machine.
func findHealthyCPUShare(cluster *Cluster) float64 {
	var shares []float64
	for index := range cluster.Nodes {
		if n := &cluster.Nodes[index]; n.isAvailable() && n.getReportedCPUShare() > 0 {
			shares = append(shares, n.getReportedCPUShare())
		}
	}
	if len(shares) == 0 {
		return 1
	}
	slices.Sort(shares)
	return shares[3*len(shares)/4]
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

// mayRecoverInTime reports whether the overloaded node is starved, but not for long enough to move its replica of s.
func (n *node) mayRecoverInTime(s *shard) bool {
	switch {
	case !n.isStarved() || n.overload.resource != pb.Resource_RESOURCE_CPU:
		return false
	case s.getWorkOn(n)[requestCost] < minHotShare*n.overload.capacity:
		return n.starvedDuration < quietMoveDelay
	}
	return s.leader != n && !s.needsStarvedFollower && n.starvedDuration < hotMoveDelay
}

// compareCPUShares ranks healthy nodes first, and then starved ones by their CPU.
func compareCPUShares(a, b *node) int { return cmp.Compare(b.getCPUShare(), a.getCPUShare()) }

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
