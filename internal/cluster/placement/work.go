package placement

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
)

// dimension is a measure of load.
type dimension int

const (
	// requestCost is in the unit of package signals, per second.
	requestCost dimension = iota
	// writtenBytes is the growth of the log, per second.
	writtenBytes
	// leaderCost is the requestCost of leaders alone, which send nearly all of a node's traffic.
	leaderCost
	dimensionCount
)

func getDimension(resource pb.Resource) dimension {
	switch resource {
	case pb.Resource_RESOURCE_DISK:
		return writtenBytes
	case pb.Resource_RESOURCE_NETWORK:
		return leaderCost
	default:
		return requestCost
	}
}

// getSizeRatio returns how much of resource n has, relative to other. Only their cores are known.
func getSizeRatio(resource pb.Resource, n, other *Node) float64 {
	if resource != pb.Resource_RESOURCE_CPU || n.Load.GetCoreCount() == 0 || other.Load.GetCoreCount() == 0 {
		return 1
	}
	return n.Load.CoreCount / other.Load.CoreCount
}

// getFairShare returns the part of a healthy node's work with which n would use as much of resource.
func (n *Node) getFairShare(resource pb.Resource) float64 {
	if resource != pb.Resource_RESOURCE_CPU {
		return 1
	}
	return n.getCPUShare()
}

// work is what a replica, or all of a node's, takes in each dimension.
type work [dimensionCount]float64

// minCost is the leader's cost below which a shard counts as having no work.
const minCost = 300

func (w *work) addMultiple(other work, factor float64) {
	for index := range w {
		w[index] += factor * other[index]
	}
}

// getServedWork returns the work of the requests that a shard serves, on its leader and on each follower.
func getServedWork(load *pb.ShardLoad) (leader, follower work) {
	if cost := signals.GetLeaderCost(load); cost >= minCost {
		byteCount := signals.GetForegroundWriteBytes(load)
		return work{cost, byteCount, cost}, work{signals.GetFollowerCost(load), byteCount}
	}
	return work{}, work{}
}

// getBulkWork returns the work of a shard's bulk loads, which getServedWork omits.
func getBulkWork(load *pb.ShardLoad) (leader, follower work) {
	cost, byteCount := signals.GetBulkCost(load), load.GetBulkBytesPerSecond()
	return work{cost, byteCount, cost}, work{cost, byteCount}
}

// sumWork returns the total of getWork over the voters on each node.
func sumWork(cluster *Cluster, getWork func(*pb.ShardLoad) (leader, follower work)) []work {
	totals := make([]work, len(cluster.Nodes))
	for index := range cluster.Shards {
		s := &cluster.Shards[index]
		leaderWork, followerWork := getWork(s.Load)
		if cluster.findNode(s.Leader) == nil || leaderWork == (work{}) {
			continue
		}
		for _, replica := range s.Replicas {
			if replica.NodeID() == s.Leader {
				totals[replica.NodeId-1].addMultiple(leaderWork, 1)
			} else if replica.IsVoter() && cluster.findNode(replica.NodeID()) != nil {
				totals[replica.NodeId-1].addMultiple(followerWork, 1)
			}
		}
	}
	return totals
}

// getWorkOn returns the work that s demands of its voter n.
func (s *shard) getWorkOn(n *node) work {
	if n == s.leader {
		return s.leaderWork
	}
	return s.followerWork
}

// getLeadershipCost returns what a transfer of s's leadership shifts.
func (s *shard) getLeadershipCost() float64 {
	return s.leaderWork[requestCost] - s.followerWork[requestCost]
}

// predictCPU estimates the utilization of to after it takes cost, at the price that from pays for it.
func predictCPU(from, to *node, cost float64) float64 {
	addedCost := to.work[requestCost] - to.reportedWork[requestCost] + cost
	return to.Load.GetCpuUtilization() + addedCost*from.Load.GetCpuUtilization()/max(from.reportedWork[requestCost], cost)
}
