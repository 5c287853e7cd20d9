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
	// Where most nodes are saturated, the served rates fluctuate by more than that, so it takes saturatedClusterSkew.
	saturatedClusterSkew = 2.5
	// It ends after maxSaturationGap without saturation or an action.
	maxSaturationGap = 6 * time.Second
	// The estimated capacity of a node that stays saturated with less work halves each capacityHalfLife.
	capacityHalfLife = 3 * time.Second
	// Compactions and forwarding saturate a core that serves little, as on a child's new node. So a core counts
	// as having at least minCoreCapacityShare of the most that one has served, which halves each coreCapacityHalfLife.
	minCoreCapacityShare = 0.6
	coreCapacityHalfLife = 2 * time.Minute
	// A paced snapshot does not make a demand minSurgeDemandRatio times what is served.
	minSurgeDemandRatio = 1.25
	// A leader that is slow loses its leadership within slowLeaderDuration.
	slowLeaderDuration = 3 * time.Second
)

// overload lasts from a node's saturation until its relief has ended. Saturation
// ends as soon as the node is just below its capacity, and relief must go further.
type overload struct {
	resource  pb.Resource
	dimension dimension
	// capacity is the work that saturates the node, bulk loads included.
	capacity float64
	// saturatedTime and actionTime are the last times of saturation, and of a running action.
	saturatedTime, actionTime time.Duration
	// isInferred means that only a peer was saturated.
	isInferred bool
	// isSkewed means that the node served far more than the mean. With less, it may only
	// be working off a backlog, which says nothing about the capacity of its peers.
	isSkewed bool
}

// coreCapacity is the decaying maximum of the requestCost that a saturated core has served.
type coreCapacity struct {
	cost       float64
	updateTime time.Duration
}

// addSample returns the least capacity that coreCount cores, which are saturated and serve servedCost, count as having.
func (c *coreCapacity) addSample(now time.Duration, servedCost, coreCount float64) float64 {
	c.cost, c.updateTime = max(servedCost/coreCount, c.cost*signals.GetDecayFactor(now-c.updateTime, coreCapacityHalfLife)), now
	return minCoreCapacityShare * c.cost * coreCount
}

// IsNodeSaturated reports whether a node with this load needs relief.
func IsNodeSaturated(load *pb.NodeLoad) bool {
	return load.GetSaturatedResource() != pb.Resource_RESOURCE_UNSPECIFIED
}

// IsShardSaturated reports whether a shard with this load needs relief.
func IsShardSaturated(load *pb.ShardLoad) bool {
	return load.GetSaturatedResource() != pb.Resource_RESOURCE_UNSPECIFIED
}

// updateOverloads sets saturatedResource and overload of each node.
func (c *Controller) updateOverloads(now time.Duration, cluster *Cluster) {
	healthyCPUShare := findHealthyCPUShare(cluster)
	c.updateStarvation(now, cluster, healthyCPUShare)
	c.updateBacklogs(now, cluster, healthyCPUShare)
	served, mean := measureNodes(cluster)
	bulk, skew := sumWork(cluster, getBulkWork), getMinSkew(cluster)
	for index := range cluster.Nodes {
		n := &cluster.Nodes[index]
		// A snapshot keeps its two ends busy only for a while, but it explains no surge.
		current := c.overloads[ids.NodeID(n.Id)]
		if n.needsRelief && n.isAvailable() && (now >= c.getNodeHistory(n).snapshotUntil || n.leadsSurge || current != nil && !current.isInferred) {
			c.recordSaturation(now, n, served[index], bulk[index], mean, skew)
		}
	}
	for index := 0; index < len(cluster.Shards) && len(c.overloads) > 0; index++ {
		if s := &cluster.Shards[index]; signals.GetLeaderCost(s.Load) >= signals.MinSaturatingCost {
			c.inferOverloads(now, cluster, s)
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

// mayBeSlow reports whether a shard's wait for resource may have a cause other than the node's load.
// A node that runs out of CPU far below healthyCPUShare is about to count as starved.
func (n *Node) mayBeSlow(resource pb.Resource, healthyCPUShare float64) bool {
	if resource == pb.Resource_RESOURCE_CPU {
		return !IsNodeSaturated(n.Load) && !n.isStarved() && n.Load.GetCoreUtilization()-n.Load.GetCpuUtilization() >= 0.5 &&
			signals.GetCPURatio(n.Load.GetCpuUtilization(), healthyCPUShare) < 1
	}
	return resource == pb.Resource_RESOURCE_NETWORK || resource == pb.Resource_RESOURCE_DISK
}

// updateBacklogs tells load that saturates a resource from a leader on which that resource
// is slow. The first outlasts a change of leader, or the time that one would take.
func (c *Controller) updateBacklogs(now time.Duration, cluster *Cluster, healthyCPUShare float64) {
	for index := range cluster.Shards {
		s := &cluster.Shards[index]
		leader := cluster.findNode(s.Leader)
		if leader == nil || s.awaitsStarvedFollower() && leader.isHealthy() || !leader.mayBeSlow(s.Load.GetSaturatedResource(), healthyCPUShare) {
			continue
		}
		history := c.getHistory(s.ShardID())
		if history.backlogLeader == 0 || now-history.backlogEnd > slowLeaderDuration {
			history.backlogStart, history.backlogLeader = now, s.Leader
		}
		history.backlogEnd = now
		s.mayHaveSlowLeader = s.Leader == history.backlogLeader && (now-history.backlogStart < slowLeaderDuration || !leader.isHealthy())
	}
}

// measureNodes returns the work that each node serves, and the mean over the available nodes.
func measureNodes(cluster *Cluster) (served []work, mean work) {
	served = sumWork(cluster, getServedWork)
	for _, s := range cluster.Shards {
		leader := cluster.findNode(s.Leader)
		if leader == nil || signals.GetLeaderCost(s.Load) < minCost {
			continue
		}
		leader.leadsSurge = leader.leadsSurge || signals.GetDemandRatio(s.Load) >= minSurgeDemandRatio && s.IsMoving() && cluster.hasStarvedVoter(&s)
		if resource := s.Load.SaturatedResource; IsShardSaturated(s.Load) && resource != pb.Resource_RESOURCE_ORDERED_STEP {
			leader.saturatedResource, leader.needsRelief = resource, leader.needsRelief || !s.mayHaveSlowLeader
			if leader.saturatedDimension = getDimension(resource); s.Load.ReadBytesPerSecond > s.Load.WriteBytesPerSecond {
				leader.saturatedDimension = requestCost
			}
		}
	}
	var total work
	availableCount, totalCPUShare := 0, 0.0
	for index := range cluster.Nodes {
		n := &cluster.Nodes[index]
		if IsNodeSaturated(n.Load) {
			// A slow disk is no reason to split.
			n.saturatedResource, n.saturatedDimension = n.Load.SaturatedResource, getDimension(n.Load.SaturatedResource)
			n.needsRelief = n.needsRelief || n.isHealthy() || n.saturatedResource == pb.Resource_RESOURCE_CPU
		} else if n.isStarved() && n.lacksCores() && served[index][requestCost] >= signals.MinSaturatingCost {
			// It gets so little that its own detector does not blame its work.
			n.saturatedResource, n.saturatedDimension, n.needsRelief = pb.Resource_RESOURCE_CPU, requestCost, true
		}
		if n.isAvailable() {
			availableCount, totalCPUShare = availableCount+1, totalCPUShare+n.getCPUShare()
			total.addMultiple(served[index], 1)
		}
	}
	return served, getMeanWork(total, availableCount, totalCPUShare)
}

func getMinSkew(cluster *Cluster) float64 {
	saturatedCount, otherCount := 0, 0
	for index := range cluster.Nodes {
		if n := &cluster.Nodes[index]; n.isAvailable() && n.needsRelief {
			saturatedCount++
		} else if n.isAvailable() {
			otherCount++
		}
	}
	// One shard can saturate all its voters.
	if saturatedCount > max(3*otherCount, cluster.Replication.GetHighestCount()) {
		return saturatedClusterSkew
	}
	return minSkew
}

func (c *Controller) recordSaturation(now time.Duration, n *Node, served, bulk, mean work, skew float64) {
	next := overload{resource: n.saturatedResource, dimension: n.saturatedDimension, saturatedTime: now}
	next.capacity = served[next.dimension] + bulk[next.dimension]
	if next.dimension == writtenBytes {
		next.capacity /= max(n.Load.GetDiskUtilization(), 1) // The log goes first, so for a while a disk serves more than it can sustain.
	} else if coreCount := n.Load.GetCoreCount(); next.resource == pb.Resource_RESOURCE_CPU && coreCount > 0 {
		next.capacity = max(next.capacity, n.getCPUShare()*c.coreCapacity.addSample(now, served[requestCost], coreCount))
	}
	current := c.overloads[ids.NodeID(n.Id)]
	if n.isStarved() { // Its share of the CPU sets it apart, also where most nodes are saturated.
		skew = minSkew
	}
	next.isSkewed = served[next.dimension] >= n.getFairShare(next.resource)*skew*mean[next.dimension]
	if served[next.dimension] == 0 || current == nil && !next.isSkewed {
		return
	}
	if current != nil {
		next.actionTime = current.actionTime
	}
	// The signal lags behind the work that an action has taken away, and a new leader
	// reports none at first. So only a measured utilization lowers the capacity quickly.
	if current != nil && current.dimension == next.dimension && (next.dimension != writtenBytes || n.Load.GetDiskUtilization() <= 1) {
		age := max(now-max(current.saturatedTime, current.actionTime+settleDuration), 0)
		next.capacity = max(next.capacity, current.capacity*signals.GetDecayFactor(age, capacityHalfLife))
	}
	c.overloads[ids.NodeID(n.Id)] = &next
}

// inferOverloads gives the capacity of a saturated voter of s, unless it is starved, to the others.
// A split gives them as much work, and their own signals would follow seconds later.
func (c *Controller) inferOverloads(now time.Duration, cluster *Cluster, s *Shard) {
	for _, replica := range s.Replicas {
		measured := c.overloads[replica.NodeID()]
		if measured == nil || measured.isInferred || !measured.isSkewed || measured.saturatedTime != now || cluster.findNode(replica.NodeID()).isStarved() {
			continue
		}
		for _, peer := range s.Replicas {
			// A new replica's node may only be working off the shard's backlog.
			current, isNew := c.overloads[peer.NodeID()], now < c.nodes[peer.NodeID()].snapshotUntil
			if (current == nil && !isNew || current != nil && current.isInferred) && cluster.findNode(peer.NodeID()) != nil {
				inferred := *measured
				inferred.isInferred = true
				n := cluster.findNode(peer.NodeID())
				inferred.capacity *= getSizeRatio(measured.resource, n, cluster.findNode(replica.NodeID())) * n.getFairShare(measured.resource)
				c.overloads[peer.NodeID()] = &inferred
			}
		}
	}
}
