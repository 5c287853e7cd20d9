package placement

import (
	"cmp"
	"slices"

	"github.com/finchline/splitkv/internal/flow/signals"
)

// markStarvedNodes sets starvedCPUShare of each node, and returns the share of its cores that a healthy node can get.
// That is the upper quartile, since a tunnel or a hypervisor may take much of every machine.
func markStarvedNodes(cluster *Cluster) (healthyShare float64) {
	var shares []float64
	for index := range cluster.Nodes {
		if n := &cluster.Nodes[index]; n.isAvailable() && n.getReportedCPUShare() > 0 {
			shares = append(shares, n.getReportedCPUShare())
		}
	}
	if healthyShare = 1; len(shares) > 0 {
		slices.Sort(shares)
		healthyShare = shares[3*len(shares)/4]
	}
	for index := range cluster.Nodes {
		n := &cluster.Nodes[index]
		if n.starvedCPUShare = signals.GetCPURatio(n.getReportedCPUShare(), healthyShare); n.starvedCPUShare >= 1 {
			n.starvedCPUShare = 0
		}
	}
	return healthyShare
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
