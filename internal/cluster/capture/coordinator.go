package capture

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// SendFunc delivers message to a node, which may be the sender. It may lose it.
type SendFunc func(to ids.NodeID, message *peerpb.CaptureMessage)

// Coordinator runs the attempts of the captures that its node was asked for.
// It is safe for concurrent use.
type Coordinator struct {
	runtime env.Runtime
	logger  *slog.Logger
	routes  *routing.Table
	send    SendFunc

	queue *env.Queue
	// jobs is keyed by the ID of each job's running attempt.
	jobs map[uint64]*job
}

// job is one call of CaptureCluster.
type job struct {
	attempt                        *attempt
	attemptCount, slowAttemptCount int
	deadline                       time.Duration
	done                           func(*pb.CaptureClusterResponse, error)
}

// NewCoordinator returns a Coordinator that finds the nodes in routes.
func NewCoordinator(runtime env.Runtime, logger *slog.Logger, routes *routing.Table, send SendFunc) *Coordinator {
	return &Coordinator{
		runtime: runtime, logger: logger, routes: routes, send: send, queue: env.NewQueue(runtime), jobs: map[uint64]*job{},
	}
}

// CaptureCluster starts attempts until one succeeds, timeout passes or cancel is called.
func (c *Coordinator) CaptureCluster(timeout time.Duration, done func(*pb.CaptureClusterResponse, error)) (cancel func()) {
	j := &job{deadline: c.runtime.Elapsed() + timeout, done: done}
	c.queue.Post(func() { c.startAttempt(j) })
	return func() { c.queue.Post(func() { j.deadline = c.runtime.Elapsed() }) }
}

// ReceiveReply handles a participant's reply.
func (c *Coordinator) ReceiveReply(from ids.NodeID, reply *peerpb.CaptureMessage) {
	c.queue.Post(func() {
		if j := c.jobs[reply.CaptureId]; j != nil {
			c.applyDecision(j, j.attempt.receiveReply(from, reply, c.runtime.Elapsed()))
		}
	})
}

func (c *Coordinator) startAttempt(j *job) {
	var requests []request
	j.attempt, requests = startAttempt(c.runtime.Uint64()|1, getPauseLimit(j.slowAttemptCount), c.listNodes(), c.runtime.Elapsed())
	j.attemptCount++
	c.jobs[j.attempt.id] = j
	c.applyDecision(j, requests)
	c.scheduleTick(j.attempt.id)
}

func (c *Coordinator) listNodes() (nodes []ids.NodeID) {
	for _, route := range c.routes.List(keys.Range{}) {
		for _, member := range route.Shard.Replicas {
			nodes = append(nodes, member.NodeID())
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (c *Coordinator) scheduleTick(id uint64) {
	c.postAfter(tickInterval, func() {
		if j := c.jobs[id]; j != nil {
			c.applyDecision(j, j.attempt.tick(c.runtime.Elapsed()))
			c.scheduleTick(id)
		}
	})
}

func (c *Coordinator) postAfter(delay time.Duration, task func()) {
	c.runtime.After(delay, func() { c.queue.Post(task) })
}

func (c *Coordinator) applyDecision(j *job, requests []request) {
	for _, next := range requests {
		c.send(next.to, next.message)
	}
	a := j.attempt
	if !a.isFinished {
		return
	}
	delete(c.jobs, a.id)
	if a.err == nil {
		c.logger.Info("captured the cluster", "capture", a.id, "shard_count", len(a.selected), "longest_pause", a.longestPause)
		j.done(&pb.CaptureClusterResponse{
			CaptureId: a.id, Shards: a.selected, AttemptCount: uint32(j.attemptCount),
			PauseSeconds: a.longestPause.Seconds(), PauseLimitSeconds: a.pauseLimit.Seconds(),
		}, nil)
		return
	}
	c.logger.Info("an attempt to capture the cluster failed", "attempt", j.attemptCount, "error", a.err)
	if errors.Is(a.err, replica.ErrFenceExpired) {
		j.slowAttemptCount++
	}
	c.postAfter(retryDelayFactor*a.pauseLimit+env.Jitter(c.runtime, a.pauseLimit), func() {
		if c.runtime.Elapsed() < j.deadline {
			c.startAttempt(j)
		} else {
			j.done(nil, fmt.Errorf("%d attempts to capture the cluster failed; the last: %w", j.attemptCount, a.err))
		}
	})
}
