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
	// The children of a split may split minSplitDelay after it, when their loads are
	// known. If they need to within lastingReliefDuration more, the next delay doubles.
	// So load that no split helps causes ever fewer.
	minSplitDelay         = 1500 * time.Millisecond
	maxSplitDelay         = time.Hour
	lastingReliefDuration = 5 * time.Second
	// A split has helped once its children serve minGain times what their parent did, or
	// their saturation has ended. Until then, the delay is at least unprovenSplitDelay.
	minGain            = 1.2
	unprovenSplitDelay = 30 * time.Second
	// Children that can serve their demand work off the parent's backlog within about drainDuration.
	drainDuration = 3 * time.Second
)

// splitRecord is a recent automatic split.
type splitRecord struct {
	parent     ids.ShardID
	parentLoad *pb.ShardLoad
	keyRange   keys.Range
	// endTime is the last time at which the split was running, and failureTime that at which an action on a child failed.
	endTime, failureTime, delay time.Duration
	// saturatedTime is the last time at which the leader of a child was saturated.
	saturatedTime time.Duration
	hasHelped     bool
}

func (r *splitRecord) getDelay() time.Duration {
	if r.hasHelped {
		return r.delay
	}
	return max(r.delay, unprovenSplitDelay)
}

// getNextSplitTime waits for failing transfers and moves too, without which the split has not had its effect.
func (r *splitRecord) getNextSplitTime() time.Duration {
	return max(r.endTime, r.failureTime) + r.getDelay()
}

// splitHistory is ordered by start, so that a shard's nearest ancestor is the last one that overlaps it.
type splitHistory []*splitRecord

func (h splitHistory) findAncestor(s *Shard) *splitRecord {
	for _, record := range slices.Backward(h) {
		if record.keyRange.Overlaps(s.Range()) {
			return record
		}
	}
	return nil
}

func (c *Controller) recordSplit(now time.Duration, s *Shard) {
	record := &splitRecord{parent: s.ShardID(), parentLoad: s.Load, keyRange: s.Range(), endTime: now, saturatedTime: now, delay: minSplitDelay}
	if ancestor := c.splits.findAncestor(s); ancestor != nil && ancestor.parent == s.ShardID() {
		ancestor.endTime, ancestor.parentLoad = now, s.Load // The leader declined the last attempt, or the split aborted.
		return
	} else if ancestor != nil {
		record.delay = min(2*ancestor.getDelay(), maxSplitDelay)
	}
	c.splits = append(c.splits, record)
}

// estimateChildLoads gives each new child its share of the parent's load, so that its move need not wait for a reading.
func (c *Controller) estimateChildLoads(now time.Duration, cluster *Cluster) {
	for _, record := range c.splits {
		for index := 0; index < len(cluster.Shards) && now < record.endTime+measurementDuration; index++ {
			s := &cluster.Shards[index]
			if ids.ShardID(s.LastSplit.GetParentId()) != record.parent {
				continue
			}
			for _, child := range s.LastSplit.Children {
				if child.Id != s.Id {
					continue
				}
				history := c.getHistory(s.ShardID())
				if history.load == nil {
					history.load = replaceRates(nil, record.parentLoad, child.LoadShare)
					history.leader, history.loadUntil = s.Leader, now+measurementDuration
				}
				if parent := cluster.findShard(record.parent); parent != nil {
					parent.Leader, s.awaitsSiblings = 0, now < history.loadUntil // Its leader's report may come last.
				}
			}
		}
	}
}

// observeSplit follows the effect of the split of record.
func observeSplit(now time.Duration, cluster *Cluster, record *splitRecord) {
	if parent := cluster.findShard(record.parent); parent != nil {
		if record.saturatedTime = now; parent.Splitting || parent.Leader == 0 {
			record.endTime = now
		}
		for _, replica := range parent.Replicas {
			if n := cluster.findNode(replica.NodeID()); n != nil && parent.Leader == 0 && !parent.isStalled {
				n.isInCutover = true
			}
		}
		if signals.GetLeaderCost(parent.Load) > signals.GetLeaderCost(record.parentLoad) {
			record.parentLoad = parent.Load
		}
		return
	}
	var servedCost float64
	for index := range cluster.Shards {
		s := &cluster.Shards[index]
		if s.ShardID() < record.parent || !record.keyRange.Overlaps(s.Range()) {
			continue
		}
		if servedCost += signals.GetLeaderCost(s.Load); s.backingOff {
			record.failureTime = now
		}
		if leader := cluster.findNode(s.Leader); leader == nil || leader.needsRelief || IsShardSaturated(s.Load) {
			record.saturatedTime = now
		}
	}
	record.hasHelped = record.hasHelped || servedCost >= minGain*signals.GetLeaderCost(record.parentLoad) || now-record.saturatedTime > settleDuration
}

// updateSplits sets maySplit and isNewChild of each shard.
func (c *Controller) updateSplits(now time.Duration, cluster *Cluster) {
	c.splits = slices.DeleteFunc(c.splits, func(record *splitRecord) bool {
		observeSplit(now, cluster, record)
		return now > record.getNextSplitTime()+lastingReliefDuration
	})
	for index := range cluster.Shards {
		s := &cluster.Shards[index]
		if signals.GetLeaderCost(s.Load) < signals.MinSaturatingCost || s.ShardID() == ids.SystemShard {
			continue
		}
		// After an action, the first readings include the requests that waited for it.
		var splitTime time.Duration
		if history := c.shards[s.ShardID()]; history != nil {
			splitTime = history.settledTime
		}
		if ancestor := c.splits.findAncestor(s); ancestor != nil && ancestor.parent == s.ShardID() {
			splitTime = max(splitTime, ancestor.endTime+ancestor.delay)
		} else if ancestor != nil {
			s.isNewChild, splitTime = true, max(splitTime, ancestor.getNextSplitTime())
			s.mayHaveBacklog = now < ancestor.endTime+drainDuration
		}
		s.maySplit = now >= splitTime
	}
}
