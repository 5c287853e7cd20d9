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
	// relievedUntil is reliefMemory after the last action that relieved the node.
	relievedUntil time.Duration
	// unhealthyUntil is unhealthyMemory after the node last reported itself unhealthy.
	unhealthyUntil time.Duration
	// These follow failed moves and failed transfers to the node.
	replicaAvoidance, leaderAvoidance avoidance
}

// avoidance doubles with each failure in a row.
type avoidance struct{ failureTime, duration time.Duration }

func (a *avoidance) recordResult(now time.Duration, hasSucceeded bool) {
	if hasSucceeded {
		a.duration = 0
	} else if a.duration == 0 || now-a.failureTime > startTimeout { // Actions that failed together count once.
		a.failureTime, a.duration = now, min(max(2*a.duration, minAvoidance), maxAvoidance)
	}
}

// isActive is false for a node that has restarted since, and so may have been fixed.
func (a *avoidance) isActive(now time.Duration, n *Node) bool {
	return now-a.failureTime < min(a.duration, n.LiveDuration)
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

	// abandonedMove is the last move that was given up, at abandonTime.
	abandonedMove Action
	abandonTime   time.Duration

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

// observeCluster updates the histories from cluster, and annotates cluster from the histories.
func (c *Controller) observeCluster(now time.Duration, cluster *Cluster) {
	markDisconnectedNodes(cluster)
	c.updateStalls(now, cluster)
	c.estimateChildLoads(now, cluster)
	for id, history := range c.shards { // The iterations are independent, so map order has no effect.
		s := cluster.findShard(id)
		if s == nil || s.Splitting {
			c.clearYieldedMove(now, history)
		}
		if s == nil || !c.observeShard(now, s, history) {
			delete(c.shards, id)
		}
	}
	for id, history := range c.nodes {
		if n := cluster.findNode(id); n != nil {
			n.isAvoided, n.hasFailedTransfer = history.replicaAvoidance.isActive(now, n), history.leaderAvoidance.isActive(now, n)
			n.hasSnapshotLoad, n.wasRelieved = now < history.snapshotUntil, now < history.relievedUntil
		}
	}
	c.updateDisturbances(now, cluster)
	c.updateLag(now, cluster)
	c.updateOverloads(now, cluster)
	c.updateSplits(now, cluster)
}

// markDisconnectedNodes makes a node Suspect if all other leaders of its busy shards, on two nodes or more, have lost
// their connections to it. A killed process resets them at once, whereas its reports count as missing only after seconds.
func markDisconnectedNodes(cluster *Cluster) {
	firstReporters, isConfirmed, isConnected := map[uint64]ids.NodeID{}, map[uint64]bool{}, map[uint64]bool{}
	for index := range cluster.Shards {
		s := &cluster.Shards[index]
		if s.Leader == 0 || signals.GetLeaderCost(s.Load) < minCost {
			continue
		}
		for _, replica := range s.Progress {
			if id := replica.NodeId; replica.Disconnected {
				firstReporters[id] = cmp.Or(firstReporters[id], s.Leader)
				isConfirmed[id] = isConfirmed[id] || firstReporters[id] != s.Leader
			} else if ids.NodeID(id) != s.Leader {
				isConnected[id] = true
			}
		}
	}
	for index := range cluster.Nodes {
		if n := &cluster.Nodes[index]; n.Health == Live && isConfirmed[n.Id] && !isConnected[n.Id] {
			n.Health = Suspect
		}
	}
}

// updateStalls sets isStalled and hasOverdueMove of each shard.
func (c *Controller) updateStalls(now time.Duration, cluster *Cluster) {
	starts, moveStarts := map[ids.ShardID]time.Duration{}, map[ids.ShardID]time.Duration{}
	for index := range cluster.Shards {
		s := &cluster.Shards[index]
		if s.IsMoving() {
			start := cmp.Or(c.moveStarts[s.ShardID()], now)
			moveStarts[s.ShardID()], s.hasOverdueMove = start, now-start >= s.getOverdueDuration()
		}
		if s.Leader == 0 {
			start := cmp.Or(c.leaderlessStarts[s.ShardID()], now)
			starts[s.ShardID()], s.isStalled = start, now-start >= stallDuration
		}
	}
	c.leaderlessStarts, c.moveStarts = starts, moveStarts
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
		BulkBytesPerSecond: share * source.BulkBytesPerSecond,
	}
}

// recordActivity notes the readings that action disturbs.
func (c *Controller) recordActivity(now time.Duration, s *Shard, action Action) {
	if s.isStalled {
		return
	}
	for _, replica := range s.Replicas {
		if o := c.overloads[replica.NodeID()]; o != nil && (action.Kind == SplitShard || action.From == replica.NodeID()) {
			o.actionTime = now
			history := c.nodes[replica.NodeID()]
			history.relievedUntil = now + reliefMemory
			c.nodes[replica.NodeID()] = history
		}
	}
	for _, id := range []ids.NodeID{action.To, action.Source} {
		// A new replica that becomes the leader also works off the backlog of its move.
		if history := c.nodes[id]; action.Kind == MoveReplica || action.Kind == TransferLeader && now < history.snapshotUntil {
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
	case SplitShard, MergeShards: // A parent that has cut over is no longer listed.
		hasFailed = hasFailed && !s.Splitting
	case TransferLeader:
		if hasSucceeded = s.Leader == action.To; hasSucceeded {
			c.recordTargetResult(now, action.Action, true)
		}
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
		if wasGivenUp {
			history.abandonedMove, history.abandonTime = action.Action, now
		}
		if hasFailed = hasFailed || wasGivenUp; hasSucceeded || wasGivenUp && !s.Splitting {
			c.recordTargetResult(now, action.Action, hasSucceeded)
		}
	}
	switch {
	case hasSucceeded:
		history.backOff, history.settledTime = 0, now+measurementDuration
		history.vacated, history.vacatedUntil = append(history.vacated, action.From), now+returnDelay
	case hasFailed:
		c.recordFailure(now, history, action.Action)
	}
	return hasSucceeded || hasFailed
}

// clearYieldedMove is for a shard that splits. A report can show the cancelled move
// before the split, and its target must not be avoided for that.
func (c *Controller) clearYieldedMove(now time.Duration, history *shardHistory) {
	if history.abandonedMove.To != 0 && now-history.abandonTime < startTimeout {
		c.recordTargetResult(now, history.abandonedMove, true)
	}
	history.abandonedMove = Action{}
}

func (c *Controller) recordTargetResult(now time.Duration, action Action, hasSucceeded bool) {
	target := c.nodes[action.To]
	if action.Kind == TransferLeader {
		target.leaderAvoidance.recordResult(now, hasSucceeded)
	} else {
		target.replicaAvoidance.recordResult(now, hasSucceeded)
	}
	c.nodes[action.To] = target
}

// recordFailure leaves a shard whose split was declined free to move. splitHistory delays the next split.
func (c *Controller) recordFailure(now time.Duration, h *shardHistory, action Action) {
	if action.Kind == TransferLeader {
		c.recordTargetResult(now, action, false)
	}
	if action.Kind != SplitShard {
		h.backOff = min(max(2*h.backOff, minBackOff), maxBackOff)
		h.retryTime = now + h.backOff
	}
}
