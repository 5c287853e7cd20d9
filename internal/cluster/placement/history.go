package placement

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
)

// maxLagDuration is longer than a follower stays behind for a flush, or for a burst.
const maxLagDuration = 3 * time.Second

type nodeHistory struct {
	// snapshotUntil is when the node's signals no longer show the last snapshot that it sent or received.
	snapshotUntil time.Duration
	// failureTime is when a move to the node last failed.
	failureTime, avoidance time.Duration
}

type runningAction struct {
	Action
	startTime  time.Duration
	generation uint64 // of the shard at startTime
	// hasBegun means that a descriptor has shown the move.
	hasBegun bool
}

type shardHistory struct {
	actions []*runningAction
	// load is the last reading, or an estimate. It stands in until loadUntil, while leader measures its own.
	load      *pb.ShardLoad
	leader    ids.NodeID
	loadUntil time.Duration
	// settledTime is measurementDuration after the last action succeeded.
	settledTime time.Duration

	// The shard's requests have queued from backlogStart, under backlogLeader, to backlogEnd.
	backlogStart, backlogEnd time.Duration
	backlogLeader            ids.NodeID

	backOff, retryTime time.Duration
	pinnedUntil        time.Duration
	vacated            []ids.NodeID
	vacatedUntil       time.Duration
}

func (c *Controller) getHistory(id ids.ShardID) *shardHistory {
	history := c.shards[id]
	if history == nil {
		history = &shardHistory{}
		c.shards[id] = history
	}
	return history
}

func (c *Controller) getNodeHistory(n *Node) nodeHistory { return c.nodes[ids.NodeID(n.Id)] }

// observe updates the histories from cluster, and annotates cluster from the histories.
func (c *Controller) observe(now time.Duration, cluster *Cluster) {
	c.estimateChildLoads(now, cluster)
	for id, history := range c.shards { // The iterations are independent, so map order has no effect.
		if s := cluster.findShard(id); s == nil || !c.observeShard(now, s, history) {
			delete(c.shards, id)
		}
	}
	for id, history := range c.nodes {
		// A node that has restarted since may have been fixed.
		if n := cluster.findNode(id); n != nil {
			n.isAvoided = now-history.failureTime < min(history.avoidance, n.LiveDuration)
		}
	}
	c.updateLag(now, cluster)
	c.updateOverloads(now, cluster)
	c.updateSplits(now, cluster)
}

// updateLag sets isLagging of each node.
func (c *Controller) updateLag(now time.Duration, cluster *Cluster) {
	isCurrent := map[ids.NodeID]bool{}
	for index := range cluster.Shards {
		if s := &cluster.Shards[index]; s.Leader != 0 && signals.GetLeaderCost(s.Load) >= minCost {
			for _, follower := range s.Progress {
				if id := ids.NodeID(follower.NodeId); id != s.Leader && s.FindReplicaOnNode(id).IsVoter() {
					isCurrent[id] = isCurrent[id] || follower.Current
				}
			}
		}
	}
	lagStarts := map[ids.NodeID]time.Duration{}
	for id := range isCurrent { // The iterations are independent, so map order has no effect.
		if n := cluster.findNode(id); n != nil && !isCurrent[id] {
			lagStarts[id] = cmp.Or(c.lagStarts[id], now)
			n.isLagging = now-lagStarts[id] >= maxLagDuration
		}
	}
	c.lagStarts = lagStarts
}

// observeShard reports whether history is still needed.
func (c *Controller) observeShard(now time.Duration, s *Shard, history *shardHistory) bool {
	s.inFlight = nil
	history.actions = slices.DeleteFunc(history.actions, func(action *runningAction) bool {
		c.recordActivity(now, s, action.Action)
		hasEnded := c.observeAction(now, s, history, action)
		if !hasEnded {
			s.inFlight = append(s.inFlight, action.Action)
		}
		return hasEnded
	})
	if now >= history.vacatedUntil {
		history.vacated = nil
	}
	if s.Leader != history.leader {
		history.leader, history.loadUntil = s.Leader, now+measurementDuration
	}
	if now < history.loadUntil && history.load != nil {
		s.Load = replaceRates(s.Load, history.load, 1)
	}
	history.load, s.vacated = s.Load, history.vacated
	s.backingOff, s.pinned = now < history.retryTime, now < history.pinnedUntil
	return len(history.actions) > 0 || now < max(history.retryTime+history.backOff+startTimeout, history.pinnedUntil,
		history.vacatedUntil, history.backlogEnd+maxSaturationGap, history.loadUntil+unprovenSplitDelay)
}

// replaceRates returns load with share of the rates of source.
func replaceRates(load, source *pb.ShardLoad, share float64) *pb.ShardLoad {
	return &pb.ShardLoad{
		DiskBytes: load.GetDiskBytes(), SaturatedResource: load.GetSaturatedResource(), ArrivalsPerSecond: share * source.ArrivalsPerSecond,
		WritesPerSecond: share * source.WritesPerSecond, WriteBytesPerSecond: share * source.WriteBytesPerSecond,
		ReadsPerSecond: share * source.ReadsPerSecond, ReadBytesPerSecond: share * source.ReadBytesPerSecond,
	}
}

// recordActivity notes the readings that action disturbs.
func (c *Controller) recordActivity(now time.Duration, s *Shard, action Action) {
	for _, replica := range s.Replicas {
		if o := c.overloads[replica.NodeID()]; o != nil && (action.Kind == SplitShard || action.From == replica.NodeID()) {
			o.actionTime = now
		}
	}
	for _, id := range []ids.NodeID{action.To, action.Source} {
		if history := c.nodes[id]; action.Kind == MoveReplica {
			history.snapshotUntil = now + settleDuration
			c.nodes[id] = history
		}
	}
}

// observeAction reports whether s shows the outcome of action.
func (c *Controller) observeAction(now time.Duration, s *Shard, history *shardHistory, action *runningAction) (hasEnded bool) {
	hasFailed := now-action.startTime > startTimeout
	var hasSucceeded bool
	switch action.Kind {
	case SplitShard: // A parent that has split is no longer listed.
		hasFailed = hasFailed && !s.Splitting
	case TransferLeader:
		hasSucceeded = s.Leader == action.To
	case CancelMove:
		hasSucceeded = !s.IsMoving()
	case MoveReplica:
		from, to := s.FindReplicaOnNode(action.From), s.FindReplicaOnNode(action.To)
		if from.GetRole() == pb.Replica_ROLE_OUTGOING || to != nil && to.Role != pb.Replica_ROLE_VOTER {
			action.hasBegun = true
			return false
		}
		hasSucceeded = from == nil && (action.To == 0 || to != nil)
		wasGivenUp := !hasSucceeded && (action.hasBegun || s.Generation > action.generation && !s.IsMoving())
		if hasFailed = hasFailed || wasGivenUp; hasSucceeded || wasGivenUp && !s.Splitting {
			c.recordMoveResult(now, action.To, hasSucceeded)
		}
	}
	switch {
	case hasSucceeded:
		history.backOff, history.settledTime = 0, now+measurementDuration
		history.vacated, history.vacatedUntil = append(history.vacated, action.From), now+returnDelay
	case hasFailed:
		history.recordFailure(now, action.Action)
	}
	return hasSucceeded || hasFailed
}

func (c *Controller) recordMoveResult(now time.Duration, id ids.NodeID, hasSucceeded bool) {
	target := c.nodes[id]
	target.failureTime, target.avoidance = now, min(max(2*target.avoidance, minAvoidance), maxAvoidance)
	if hasSucceeded {
		target.avoidance = 0
	}
	c.nodes[id] = target
}

// recordFailure leaves a shard whose split was declined free to move. splitHistory delays the next split.
func (h *shardHistory) recordFailure(now time.Duration, action Action) {
	if action.Kind != SplitShard {
		h.backOff = min(max(2*h.backOff, minBackOff), maxBackOff)
		h.retryTime = now + h.backOff
	}
}
