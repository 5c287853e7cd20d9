package placement

import (
	"bytes"
	"maps"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/keys"
)

const (
	// PinDuration is how long relief and balance leave a shard where an operator put it.
	PinDuration = 10 * time.Minute
	// startTimeout is how long an action may take to show in a report.
	startTimeout = 5 * time.Second
	// A move is cancelled after minMoveTimeout plus its size at minMoveBytesPerSecond.
	minMoveTimeout        = 5 * time.Minute
	minMoveBytesPerSecond = 1 << 20
	// settleDuration is how long load readings take to reflect a finished action.
	settleDuration = 1500 * time.Millisecond
	// maxPressureGap joins readings into one period. Storage pressure falls with
	// each flush, and at a cutover, when the children start with empty memory tables.
	maxPressureGap = 6 * time.Second
	// returnDelay keeps a shard from returning to a node when its load fluctuates.
	returnDelay = 30 * time.Second
	minBackOff  = 500 * time.Millisecond
	maxBackOff  = 30 * time.Second
)

// Controller turns successive views of a cluster into actions. It does no I/O
// and is not safe for concurrent use. All times are from one monotonic clock.
// Its memory is only advisory: a new Controller recovers running moves from
// the shard descriptors, and the caller restores the pins.
type Controller struct {
	shards   map[ids.ShardID]*shardHistory
	nodes    map[ids.NodeID]*nodeHistory
	scatters []keys.Range
}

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

// NewController returns a Controller with no history.
func NewController() *Controller {
	return &Controller{shards: map[ids.ShardID]*shardHistory{}, nodes: map[ids.NodeID]*nodeHistory{}}
}

// Decide returns the actions to start now. The caller sends each one's Command
// and calls Fail if it is refused. Decide annotates cluster.
func (c *Controller) Decide(now time.Duration, cluster *Cluster) []Action {
	c.observe(now, cluster)
	actions := c.begin(now, cluster, decide(cluster))
	c.scatters = slices.DeleteFunc(c.scatters, func(scope keys.Range) bool {
		p := newPlanner(cluster)
		p.scatter(scope)
		actions = append(actions, c.begin(now, cluster, p.actions)...)
		return c.continueScatter(now, cluster, scope) == 0
	})
	return actions
}

// HasPressure reports whether a node was under pressure recently, so that the next round is urgent.
func (c *Controller) HasPressure() bool { return len(c.nodes) > 0 }

// Fail records that the command of action was refused or timed out.
func (c *Controller) Fail(now time.Duration, action Action) {
	if history := c.shards[action.Shard]; history != nil && history.action != nil && *history.action == action {
		history.fail(now)
	}
}

// Pin exempts a shard from relief, balance and diversity moves for Duration.
type Pin struct {
	Shard    ids.ShardID
	Duration time.Duration
}

// Pin replaces any earlier pin of the same shard.
func (c *Controller) Pin(now time.Duration, pin Pin) {
	c.getHistory(pin.Shard).pinnedUntil = now + pin.Duration
}

// ListPins returns what remains of each pin, in order of shard ID.
func (c *Controller) ListPins(now time.Duration) (pins []Pin) {
	for _, id := range slices.Sorted(maps.Keys(c.shards)) {
		if duration := c.shards[id].pinnedUntil - now; duration > 0 {
			pins = append(pins, Pin{id, duration})
		}
	}
	return pins
}

// Scatter makes later rounds spread the shards that overlap scope, even while
// automation is frozen. It returns an estimate of the actions left, which is
// zero only when the scatter has finished.
func (c *Controller) Scatter(now time.Duration, cluster *Cluster, scope keys.Range) int {
	c.observe(now, cluster)
	pendingCount := c.continueScatter(now, cluster, scope)
	isRunning := slices.ContainsFunc(c.scatters, func(other keys.Range) bool {
		return bytes.Equal(scope.Start, other.Start) && bytes.Equal(scope.End, other.End)
	})
	if pendingCount > 0 && !isRunning {
		// Scatters over overlapping ranges could undo each other, so the newest replaces them.
		c.scatters = append(slices.DeleteFunc(c.scatters, scope.Overlaps), scope)
	}
	return pendingCount
}

// continueScatter pins the shards in scope, and counts those that are busy or still need an action.
func (c *Controller) continueScatter(now time.Duration, cluster *Cluster, scope keys.Range) int {
	p := newPlanner(cluster)
	p.unpaced = true
	p.scatter(scope)
	pendingCount := 0
	for _, s := range p.shards {
		if !s.inScope {
			continue
		}
		c.Pin(now, Pin{s.ShardID(), PinDuration})
		if s.busy {
			pendingCount++
		}
	}
	return pendingCount
}

func (c *Controller) getHistory(id ids.ShardID) *shardHistory {
	history := c.shards[id]
	if history == nil {
		history = &shardHistory{}
		c.shards[id] = history
	}
	return history
}

// begin marks actions as in flight, and returns them.
func (c *Controller) begin(now time.Duration, cluster *Cluster, actions []Action) []Action {
	for _, action := range actions {
		s, history := cluster.findShard(action.Shard), c.getHistory(action.Shard)
		history.action, history.startTime, history.generation, history.load = &action, now, s.Generation, s.Load
		s.inFlight = history.action
	}
	return actions
}

func (c *Cluster) findShard(id ids.ShardID) *Shard {
	index, found := slices.BinarySearchFunc(c.Shards, id, func(s Shard, id ids.ShardID) int { return int(s.ShardID()) - int(id) })
	if !found {
		return nil
	}
	return &c.Shards[index]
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
