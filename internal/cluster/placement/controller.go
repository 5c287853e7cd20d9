package placement

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// PinDuration is how long relief and balance leave a shard where an operator put it.
	PinDuration = 10 * time.Minute
	// startTimeout is how long an action may take to show in a report.
	startTimeout = 5 * time.Second
	// stallDuration outlasts an election and its report.
	stallDuration = 5 * time.Second
	// A new leader has measured and reported its shard's load after measurementDuration.
	measurementDuration = signals.LoadWindow + signals.SampleInterval
	// settleDuration is how long a node's signals take to reflect a finished action.
	settleDuration = 2 * time.Second
	// returnDelay keeps a shard from returning to a node when its load fluctuates.
	returnDelay = 30 * time.Second
	// Relief leaves the counts uneven on purpose, and they do not show the load. For reliefMemory, balance gives a relieved node no busy shard.
	reliefMemory = 10 * time.Minute
	minBackOff   = 500 * time.Millisecond
	maxBackOff   = 30 * time.Second
	// A node to which a move failed gets no replica for a time that doubles with each failure.
	minAvoidance = 15 * time.Second
	maxAvoidance = 10 * time.Minute
)

// Controller turns successive views of a cluster into actions. It does no I/O
// and is not safe for concurrent use. All times are from one monotonic clock.
// Its memory is only advisory: a new Controller recovers running moves from
// the shard descriptors, and the caller restores the pins.
type Controller struct {
	shards    map[ids.ShardID]*shardHistory
	nodes     map[ids.NodeID]nodeHistory
	overloads map[ids.NodeID]*overload
	lagStarts map[ids.NodeID]time.Duration
	splits    splitHistory
	budget    commandBudget
	scatters  []keys.Range

	coreCapacity coreCapacity
	// leaderlessStarts holds since when each shard has had no leader.
	leaderlessStarts map[ids.ShardID]time.Duration
	// moveStarts holds since when each shard has been moving replicas.
	moveStarts map[ids.ShardID]time.Duration
	// starvationStarts holds since when each node has been starved.
	starvationStarts map[uint64]time.Duration
	// bulkLoadUntil is bulkLoadMemory after bulk loads last wrote minBulkBytesPerSecond.
	bulkLoadUntil time.Duration
	// coldStarts holds, for each automatic boundary, since when its two shards could merge.
	coldStarts map[string]time.Duration
}

// NewController returns a Controller with no history.
func NewController() *Controller {
	return &Controller{
		shards: map[ids.ShardID]*shardHistory{}, nodes: map[ids.NodeID]nodeHistory{}, overloads: map[ids.NodeID]*overload{},
	}
}

// Decide returns the actions to start now. The caller sends each one's Command
// and calls Fail if it is refused. Decide annotates cluster.
func (c *Controller) Decide(now time.Duration, cluster *Cluster) []Action {
	c.observeCluster(now, cluster)
	c.updateMergePairs(now, cluster)
	actions := c.begin(now, cluster, decide(cluster, c.budget.getAvailableCount(now, cluster)))
	c.scatters = slices.DeleteFunc(c.scatters, func(scope keys.Range) bool {
		p := newPlanner(cluster)
		p.commandLimit = c.budget.getAvailableCount(now, cluster)
		p.scatter(scope)
		actions = append(actions, c.begin(now, cluster, p.actions)...)
		return c.continueScatter(now, cluster, scope) == 0
	})
	return actions
}

// HasPressure reports whether a node is being relieved, so that the next round is urgent.
func (c *Controller) HasPressure() bool { return len(c.overloads) > 0 }

// Fail records that the command of action was refused or timed out.
func (c *Controller) Fail(now time.Duration, action Action) {
	if history := c.shards[action.Shard]; history != nil {
		history.actions = slices.DeleteFunc(history.actions, func(running *runningAction) bool {
			if running.Action == action {
				c.recordFailure(now, history, action)
			}
			return running.Action == action
		})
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
	c.observeCluster(now, cluster)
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

// begin marks actions as in flight, and returns them.
func (c *Controller) begin(now time.Duration, cluster *Cluster, actions []Action) []Action {
	for _, action := range actions {
		s, history := cluster.findShard(action.Shard), c.getHistory(action.Shard)
		if action.ConcurrentTargets[0] == 0 {
			history.actions, s.inFlight = nil, nil
		}
		history.actions = append(history.actions, &runningAction{Action: action, startTime: now, generation: s.Generation})
		history.leader, history.load, s.inFlight = s.Leader, s.Load, append(s.inFlight, action)
		c.recordActivity(now, s, action)
		if c.budget.spentCount++; action.Kind == SplitShard {
			c.recordSplit(now, s)
		}
	}
	return actions
}
