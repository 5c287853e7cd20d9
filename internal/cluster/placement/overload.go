package placement

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// An overload begins at a saturated node that has minSkew times the mean work.
	// So a cluster that is saturated evenly is left alone: any action would only add load.
	minSkew = 1.25
	// It ends after maxSaturationGap without saturation or an action.
	maxSaturationGap = 6 * time.Second
)

// overload lasts from a node's saturation until its relief has ended. Saturation
// ends as soon as the node is just below its capacity, and relief must go further.
type overload struct {
	resource  pb.Resource
	dimension dimension
	// capacity is the work that saturates the node.
	capacity float64
	// saturatedTime and actionTime are the last times of saturation, and of a running action.
	saturatedTime, actionTime time.Duration
	// isInferred means that only a peer was saturated.
	isInferred bool
}

// IsUnderPressure reports whether a node with this load needs relief.
func IsUnderPressure(load *pb.NodeLoad) bool {
	return load.GetSaturatedResource() != pb.Resource_RESOURCE_UNSPECIFIED
}

// IsOverloaded reports whether a shard with this load needs relief.
func IsOverloaded(load *pb.ShardLoad) bool {
	return load.GetSaturatedResource() != pb.Resource_RESOURCE_UNSPECIFIED
}

// updateOverloads sets saturatedResource and overload of each node.
func (c *Controller) updateOverloads(now time.Duration, cluster *Cluster) {
	served, mean := measureNodes(cluster)
	for index := range cluster.Nodes {
		n := &cluster.Nodes[index]
		// A slow node is not relieved by splits. Nor is one that a snapshot keeps busy for a while.
		if n.saturatedResource != pb.Resource_RESOURCE_UNSPECIFIED && now >= c.getNodeHistory(n).receivingUntil &&
			(n.isHealthy() || n.Load.SaturatedResource == pb.Resource_RESOURCE_CPU) {
			c.recordSaturation(now, n, served[index], mean)
		}
	}
	for index := 0; index < len(cluster.Shards) && len(c.overloads) > 0; index++ {
		if s := &cluster.Shards[index]; signals.GetLeaderCost(s.Load) >= signals.MinSaturatingCost {
			c.inferOverloads(now, s)
		}
	}
	for id, o := range c.overloads { // The iterations are independent, so map order has no effect.
		if now-max(o.saturatedTime, o.actionTime) > maxSaturationGap {
			delete(c.overloads, id)
		} else if n := cluster.findNode(id); n != nil {
			n.overload = o
		}
	}
}

// measureNodes returns the work that each node serves, and the mean over the available nodes.
func measureNodes(cluster *Cluster) (served []work, mean work) {
	served = make([]work, len(cluster.Nodes))
	for _, s := range cluster.Shards {
		leaderWork, followerWork := getServedWork(s.Load)
		leader := cluster.findNode(s.Leader)
		if leader == nil || leaderWork == (work{}) {
			continue
		}
		if resource := s.Load.SaturatedResource; IsOverloaded(s.Load) && resource != pb.Resource_RESOURCE_ORDERED_STEP {
			leader.saturatedResource = resource
		}
		for _, replica := range s.Replicas {
			if replica.NodeID() == s.Leader {
				served[replica.NodeId-1].addMultiple(leaderWork, 1)
			} else if replica.IsVoter() && cluster.findNode(replica.NodeID()) != nil {
				served[replica.NodeId-1].addMultiple(followerWork, 1)
			}
		}
	}
	var total work
	availableCount := 0
	for index := range cluster.Nodes {
		n := &cluster.Nodes[index]
		if IsUnderPressure(n.Load) {
			n.saturatedResource = n.Load.SaturatedResource
		}
		if n.isAvailable() {
			availableCount++
			total.addMultiple(served[index], 1)
		} else {
			n.saturatedResource = pb.Resource_RESOURCE_UNSPECIFIED
		}
	}
	mean.addMultiple(total, 1/float64(max(availableCount, 1)))
	return served, mean
}

func (c *Controller) recordSaturation(now time.Duration, n *Node, served, mean work) {
	next := overload{resource: n.saturatedResource, capacity: served[requestCost], saturatedTime: now}
	if n.Load.GetSaturatedResource() == pb.Resource_RESOURCE_DISK {
		// The log goes first, so for a while a disk serves more than it can sustain.
		next.dimension, next.capacity = writtenBytes, served[writtenBytes]/max(n.Load.DiskUtilization, 1)
	}
	switch current := c.overloads[ids.NodeID(n.Id)]; {
	case next.capacity == 0, current == nil && served[next.dimension] < minSkew*mean[next.dimension]:
		return
	case current == nil:
	case current.resource == next.resource && (current.dimension != next.dimension || next.dimension == requestCost) &&
		now < current.actionTime+settleDuration:
		// The signal lags behind the work that an action has taken away.
		if current.dimension == next.dimension {
			current.capacity = max(current.capacity, next.capacity)
		}
		current.saturatedTime, current.isInferred = now, false
		return
	default:
		next.actionTime = current.actionTime
	}
	c.overloads[ids.NodeID(n.Id)] = &next
}

// inferOverloads gives the capacity of a saturated voter of s to the others. A
// split gives them as much work, and their own signals would follow seconds later.
func (c *Controller) inferOverloads(now time.Duration, s *Shard) {
	for _, replica := range s.Replicas {
		measured := c.overloads[replica.NodeID()]
		if measured == nil || measured.isInferred || measured.saturatedTime != now {
			continue
		}
		for _, peer := range s.Replicas {
			if current := c.overloads[peer.NodeID()]; current == nil || current.isInferred {
				inferred := *measured
				inferred.isInferred = true
				c.overloads[peer.NodeID()] = &inferred
			}
		}
	}
}
