package placement

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

type nodeHistory struct {
	// receivingUntil is when the node's signals no longer show its last snapshot.
	receivingUntil time.Duration
	// failureTime is when a move to the node last failed.
	failureTime, avoidance time.Duration
}

type shardHistory struct {
	action     *Action // nil unless one is in flight
	startTime  time.Duration
	generation uint64 // of the shard at startTime
	// load is the reading at startTime. It stands in until loadUntil, while a new leader measures its own.
	load      *pb.ShardLoad
	loadUntil time.Duration
	// settledTime is settleDuration after the last action succeeded.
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
	c.updateOverloads(now, cluster)
	c.updateSplits(now, cluster)
}

// observeShard reports whether history is still needed.
func (c *Controller) observeShard(now time.Duration, s *Shard, history *shardHistory) bool {
	if history.action != nil {
		c.recordActivity(now, s, history)
		c.observeAction(now, s, history)
	}
	if now >= history.vacatedUntil {
		history.vacated = nil
	}
	if now < history.loadUntil && s.Load.AdmittedPerSecond() == 0 {
		s.Load = history.load
	}
	s.inFlight, s.vacated = history.action, history.vacated
	s.backingOff, s.pinned = now < history.retryTime, now < history.pinnedUntil
	return history.action != nil ||
		now < max(history.retryTime+history.backOff+startTimeout, history.pinnedUntil, history.vacatedUntil, history.backlogEnd+maxSaturationGap)
}

// recordActivity notes the readings that the action in flight disturbs.
func (c *Controller) recordActivity(now time.Duration, s *Shard, history *shardHistory) {
	history.loadUntil = now + settleDuration
	for _, replica := range s.Replicas {
		if o := c.overloads[replica.NodeID()]; o != nil && (history.action.Kind == SplitShard || history.action.From == replica.NodeID()) {
			o.actionTime = now
		}
	}
	if action := history.action; action.Kind == MoveReplica {
		target := c.nodes[action.To]
		target.receivingUntil = now + settleDuration
		c.nodes[action.To] = target
	}
}

// observeAction ends the action in flight if s shows its outcome.
func (c *Controller) observeAction(now time.Duration, s *Shard, history *shardHistory) {
	action := *history.action
	hasFailed := now-history.startTime > startTimeout
	var hasSucceeded bool
	switch action.Kind {
	case SplitShard: // A parent that has split is no longer listed.
		hasFailed = hasFailed && !s.Splitting
	case TransferLeader:
		hasSucceeded = s.Leader == action.To
	case CancelMove:
		hasSucceeded = !s.IsMoving()
	case MoveReplica:
		if s.IsMoving() {
			return
		}
		hasSucceeded = s.FindReplicaOnNode(action.From) == nil && (action.To == 0 || s.FindReplicaOnNode(action.To) != nil)
		wasGivenUp := !hasSucceeded && s.Generation > history.generation
		if hasFailed = hasFailed || wasGivenUp; hasSucceeded || wasGivenUp && !s.Splitting {
			c.recordMoveResult(now, action.To, hasSucceeded)
		}
	}
	switch {
	case hasSucceeded:
		history.action, history.backOff, history.settledTime = nil, 0, now+settleDuration
		history.vacated, history.vacatedUntil = append(history.vacated, action.From), now+returnDelay
	case hasFailed:
		history.fail(now)
	}
}

func (c *Controller) recordMoveResult(now time.Duration, id ids.NodeID, hasSucceeded bool) {
	target := c.nodes[id]
	target.failureTime, target.avoidance = now, min(max(2*target.avoidance, minAvoidance), maxAvoidance)
	if hasSucceeded {
		target.avoidance = 0
	}
	c.nodes[id] = target
}

// fail leaves a shard whose split was declined free to move. splitHistory delays the next split.
func (h *shardHistory) fail(now time.Duration) {
	if h.action.Kind != SplitShard {
		h.backOff = min(max(2*h.backOff, minBackOff), maxBackOff)
		h.retryTime = now + h.backOff
	}
	h.action = nil
}
