package placement

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

type nodeHistory struct {
	pressureStart, pressureEnd     time.Duration
	diskBoundUntil, saturatedUntil time.Duration
	settlingUntil                  time.Duration
}

type shardHistory struct {
	action     *Action // nil unless one is in flight
	startTime  time.Duration
	generation uint64 // of the shard at startTime
	// load is the reading at startTime. It stands in until loadUntil, while a new leader measures its own.
	load      *pb.ShardLoad
	loadUntil time.Duration

	isMoving  bool
	moveStart time.Duration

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

// observe updates the histories from cluster, and annotates cluster from the histories.
func (c *Controller) observe(now time.Duration, cluster *Cluster) {
	for index := range cluster.Shards {
		if s := &cluster.Shards[index]; s.IsMoving() {
			c.getHistory(s.ShardID())
		}
	}
	for id, history := range c.shards { // The iterations are independent, so map order has no effect.
		if s := cluster.findShard(id); s == nil || !c.observeShard(now, s, history) {
			delete(c.shards, id)
		}
	}
	overloads := map[ids.NodeID]*pb.ShardLoad{}
	for _, s := range cluster.Shards {
		if IsOverloaded(s.Load) && !overloads[s.Leader].GetSaturated() {
			overloads[s.Leader] = s.Load
		}
	}
	for index := range cluster.Nodes {
		n := &cluster.Nodes[index]
		c.observeNode(now, n, overloads[ids.NodeID(n.Id)])
	}
}

// observeShard reports whether history is still needed.
func (c *Controller) observeShard(now time.Duration, s *Shard, history *shardHistory) bool {
	if isMoving := s.IsMoving(); isMoving != history.isMoving {
		history.isMoving, history.moveStart = isMoving, now
	}
	if history.action != nil {
		c.observeAction(now, s, history)
	}
	if now >= history.vacatedUntil {
		history.vacated = nil
	}
	if now < history.loadUntil || history.action != nil && history.action.Kind == TransferLeader {
		s.Load = history.load
	}
	moveTimeout := minMoveTimeout + time.Duration(s.Load.GetDiskBytes()/minMoveBytesPerSecond)*time.Second
	s.overdue = history.isMoving && now-history.moveStart > moveTimeout
	s.inFlight, s.vacated = history.action, history.vacated
	s.backingOff, s.pinned = now < history.retryTime, now < history.pinnedUntil
	return history.action != nil || history.isMoving ||
		now < max(history.retryTime+history.backOff+startTimeout, history.pinnedUntil, history.vacatedUntil)
}

// observeAction ends the action in flight if s shows its outcome.
func (c *Controller) observeAction(now time.Duration, s *Shard, history *shardHistory) {
	action := *history.action
	hasFailed := now-history.startTime > startTimeout
	var hasSucceeded bool
	switch action.Kind {
	case TransferLeader:
		hasSucceeded = s.Leader == action.To
	case CancelMove:
		hasSucceeded = !history.isMoving
	case MoveReplica:
		if history.isMoving {
			return
		}
		hasSucceeded = s.FindReplicaOnNode(action.From) == nil && (action.To == 0 || s.FindReplicaOnNode(action.To) != nil)
		hasFailed = hasFailed || s.Generation > history.generation
	}
	if !hasSucceeded {
		if hasFailed {
			history.fail(now)
		}
		return
	}
	history.action, history.backOff = nil, 0
	history.vacated, history.vacatedUntil = append(history.vacated, action.From), now+returnDelay
	if action.Kind == TransferLeader {
		history.loadUntil = now + settleDuration
	}
	if source := c.nodes[action.From]; source != nil {
		source.settlingUntil, source.diskBoundUntil, source.saturatedUntil = now+settleDuration, 0, 0
	}
}

func (h *shardHistory) fail(now time.Duration) {
	h.action = nil
	h.backOff = min(max(2*h.backOff, minBackOff), maxBackOff)
	h.retryTime = now + h.backOff
}

// observeNode takes the load of an overloaded shard that n leads, or nil.
func (c *Controller) observeNode(now time.Duration, n *Node, overload *pb.ShardLoad) {
	id := ids.NodeID(n.Id)
	history := c.nodes[id]
	switch {
	case IsUnderPressure(n.Load) || overload != nil:
		if history == nil {
			history = &nodeHistory{pressureStart: now}
			c.nodes[id] = history
		}
		history.pressureEnd = now
	case history == nil || now-history.pressureEnd > maxPressureGap:
		delete(c.nodes, id)
		return
	}
	if n.hadPressure = true; now < history.settlingUntil {
		return
	}
	if isDiskBound(n.Load) {
		history.diskBoundUntil = now + maxPressureGap
	}
	if overload.GetSaturated() {
		history.pressureStart, history.saturatedUntil = min(history.pressureStart, now-moveDelay), now+maxPressureGap
	}
	n.pressureDuration = history.pressureEnd - history.pressureStart
	n.isDiskBound, n.isSaturated = now < history.diskBoundUntil, overload != nil || now < history.saturatedUntil
}
