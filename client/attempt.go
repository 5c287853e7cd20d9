package client

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

func (c *Client) sendAttempt(call *call, now time.Duration) {
	request := call.request
	call.route = c.findRoute(call)
	if call.failedNode != nil {
		// The key may belong to a child of the shard that the node failed.
		call.failedNode.avoidForShard(call.route, now)
	}
	node := c.chooseNode(call, now)
	for node != nil && c.dropIfSilent(node.connection, now) {
		node = c.chooseNode(call, now)
	}
	if node == nil || node.connection.isFull() {
		c.waiting.addCall(call, now)
		return
	}
	c.waiting.removeCall(call)

	c.stats.AttemptCount++
	call.connection, call.attemptID, call.sentAt = node.connection, c.stats.AttemptCount, now
	request.Id, request.Generation = call.attemptID, unknownGeneration
	// Any other node may have become the leader, which only a route would say.
	isLeader := node == c.pool.getLeader(call.route)
	if isLeader {
		request.Generation = call.route.Shard.Generation
	}
	inDoubt := call.retry.BeginAttempt()
	call.timeout = call.retry.GetAttemptTimeout(c.config.AttemptTimeout)
	if call.failedNode != nil && !isLeader {
		// The failed node may only have been forwarding to this one, which may be cut off.
		call.timeout = c.config.AttemptTimeout / 2
	}
	if call.retry.IsWrite {
		c.stats.WriteAttemptCount++
		if call.sequence == 0 {
			call.sequence = c.window.BeginWrite()
			call.deadlineMicros = int64(c.clusterEpoch.Add(call.deadline + deadlineSlack))
			call.sentMicros = int64(c.wallEpoch.Add(now))
		}
		id := &c.writeID
		id.Sequence = call.sequence
		id.Watermark = c.window.GetWatermark()
		id.DeadlineMicros = call.deadlineMicros
		id.InDoubt = inDoubt
		id.SentMicros = call.sentMicros
		setWriteID(request, id)
	}
	request.RemainingMs = admission.ToRemainingMs(call.deadline - now)
	call.connection.enqueueRequest(request, now)
	setWriteID(request, nil)
	c.inFlight[call.attemptID] = call
	c.schedule.wakeCallAt(call, now+c.getCheckInterval())
}

// findRoute returns the newest route for call's key. Each look-up in a backlog
// misses the CPU's cache several times, so a call keeps the result.
func (c *Client) findRoute(call *call) *pb.Route {
	if call.newestRoute == nil || call.routeUpdateCount != c.stats.RouteUpdateCount {
		call.newestRoute, call.routeUpdateCount = c.routes.Lookup(call.request.FirstKey()), c.stats.RouteUpdateCount
	}
	return call.newestRoute
}

func (c *Client) chooseNode(call *call, now time.Duration) *node {
	if call.suspect != nil {
		return c.pool.chooseProbeNode(call.route, call.suspect, now)
	}
	return c.pool.chooseNode(call.route, now)
}

// checkAttempt runs periodically while an attempt is unanswered. It
// tells a failed node from a busy one. Moving requests off a node that answers
// no ping, or off a deposed leader, adds no load. Repeating requests that a busy
// leader still holds does, so that needs budget.
func (c *Client) checkAttempt(call *call, now time.Duration) {
	call.connection.unansweredSince = cmp.Or(call.connection.unansweredSince, now)
	age, isStalled := now-call.sentAt, c.isStalled(call.connection, now)
	switch {
	case c.isReceiverLate(call.connection, now):
		c.schedule.wakeCallAt(call, now+c.getCheckInterval())
	case c.dropIfSilent(call.connection, now):
	case (age >= c.config.AttemptTimeout || call.failedNode != nil || isStalled) && c.hasLeaderChanged(call),
		age >= call.timeout && c.budget.Withdraw(retry.CauseFailover):
		c.abandonAttempt(call, now)
	default:
		c.schedule.wakeCallAt(call, now+c.getCheckInterval())
		if isStalled {
			c.probeLeader(call, now)
		}
	}
}

func (c *Client) abandonAttempt(call *call, now time.Duration) {
	c.endAttempt(call, retry.NewLostResponse("no response from "+call.connection.node.address), now)
}

// dropIfSilent drops connection, and returns true, if its node has stopped answering.
func (c *Client) dropIfSilent(connection *connection, now time.Duration) bool {
	if connection.checkLiveness(now, c.config.AttemptTimeout/2) || c.isReceiverLate(connection, now) {
		return false
	}
	c.dropConnection(connection, fmt.Errorf("no response for %v", c.config.AttemptTimeout), now)
	return true
}

// hasLeaderChanged reports whether another leader has become known since the attempt was sent.
func (c *Client) hasLeaderChanged(call *call) bool {
	leader := c.findRoute(call).GetLeaderNodeId()
	return call.route != nil && leader != 0 && leader != call.route.LeaderNodeId
}

// hasNodeBeenElected reports whether the attempt's node has become the leader
// since the attempt was sent, and so failed only to forward it.
func (c *Client) hasNodeBeenElected(call *call) bool {
	route := c.findRoute(call)
	return route.GetTerm() > call.route.GetTerm() && c.pool.getLeader(route) == call.connection.node
}

func (c *Client) handleResponses(connection *connection, batch *pb.ResponseBatch) {
	c.mutex.Lock()
	defer c.unlock()
	now := readClock()
	c.recordContact(connection, batch, now)
	connection.countResponses(batch, now)
	needsRecheck := false
	for _, response := range batch.Responses {
		for _, route := range response.Routes {
			c.pool.learnAddresses(route)
			if c.routes.Update(route) {
				c.stats.RouteUpdateCount++
				needsRecheck = true
			}
		}
		// Only a leader that hears its majority refuses as overloaded.
		if response.Failure == nil || response.Failure.Reason == ReasonOverloaded {
			connection.unservedSince = 0
		}
		if call := c.inFlight[response.Id]; call != nil {
			needsRecheck = needsRecheck || call.suspect != nil && response.Failure == nil
			c.endAttempt(call, response, now)
		}
	}
	if needsRecheck {
		c.recheckStalledAttempts(now)
	}
}

func (c *Client) endAttempt(call *call, response *pb.Response, now time.Duration) {
	decision := call.retry.Decide(response, &c.budget, rand.Float64)
	if !c.config.NaiveRetries {
		decision = call.retry.FitDeadline(decision, call.deadline-call.start, call.deadline-now)
	}
	if decision.Result != nil {
		c.finishCall(call, decision.Result)
		return
	}
	if c.config.NaiveRetries {
		decision.Delay, c.budget = 0, retry.Budget{}
	}
	call.failedNode = nil
	if decision.AvoidNode && !c.hasNodeBeenElected(call) {
		call.failedNode = call.connection.node
		call.failedNode.avoidForShard(call.route, now)
	}
	delete(c.inFlight, call.attemptID)
	call.connection = nil
	c.schedule.wakeCallAt(call, now+decision.Delay)
}

// getCheckInterval returns the time between two checks of an unanswered attempt.
func (c *Client) getCheckInterval() time.Duration { return c.config.AttemptTimeout / 4 }
