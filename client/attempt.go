package client

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

func (c *Client) sendAttempt(call *call, now time.Duration) {
	node := c.selector.Choose(&call.Call, now)
	for node.IsReady() && c.dropIfSilent(c.connections[node.Index], now) {
		node = c.selector.Choose(&call.Call, now)
	}
	if !node.IsReady() || c.connections[node.Index].isFull() {
		c.waiting.addCall(call, node, now)
		if query := c.selector.TakeRouteQuery(now); query != nil {
			c.startInternalCall(nodeselect.Call{Request: query}, nodeselect.RouteQueryTimeout, now)
		}
		return
	}
	if !c.claimRoom(call, now) {
		return
	}
	c.waiting.removeCall(call)
	c.selector.BeginAttempt(&call.Call, node, now)

	c.stats.AttemptCount++
	request := call.Request
	call.connection, call.attemptID, request.Id = c.connections[node.Index], c.stats.AttemptCount, c.stats.AttemptCount
	if request.IsRelayed() {
		c.stats.RelayedAttemptCount++
	}
	inDoubt := call.retry.BeginAttempt()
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
	c.inFlight.addAttempt(call.attemptID, call)
	c.schedule.wakeCallAt(call, now+c.selector.GetCheckInterval())
}

// startInternalCall starts a probe or a query for routes.
func (c *Client) startInternalCall(selection nodeselect.Call, timeout, now time.Duration) {
	c.sendAttempt(&call{
		Call: selection, done: func(*pb.Response) {}, start: now, deadline: now + timeout, scheduleIndex: unscheduled,
	}, now)
}

// checkAttempt runs periodically while an attempt is unanswered.
func (c *Client) checkAttempt(call *call, now time.Duration) {
	call.connection.unansweredSince = cmp.Or(call.connection.unansweredSince, now)
	c.schedule.wakeCallAt(call, now+c.selector.GetCheckInterval())
	if !c.isReceiverLate(call.connection, now) && !c.dropIfSilent(call.connection, now) {
		c.applyAction(call, c.selector.CheckAttempt(&call.Call, call.retry.GetAttemptTimeout(c.config.AttemptTimeout), now), now)
	}
}

func (c *Client) applyAction(call *call, action nodeselect.Action, now time.Duration) {
	switch action {
	case nodeselect.Abandon:
		c.endAttempt(call, retry.NewLostResponse("no response from "+call.Node.Address), now)
	case nodeselect.Probe:
		probe, timeout := c.selector.NewProbe(&call.Call)
		c.startInternalCall(probe, timeout, now)
	}
}

// dropIfSilent drops connection, and returns true, if its node has stopped answering.
func (c *Client) dropIfSilent(connection *connection, now time.Duration) bool {
	timeout := c.selector.GetSilenceTimeout(connection.node, now)
	if connection.checkLiveness(now, timeout/2) || c.isReceiverLate(connection, now) {
		return false
	}
	c.selector.RecordSilence(connection.node, now)
	c.dropConnection(connection, fmt.Errorf("no response for %v", timeout), now)
	return true
}

func (c *Client) handleResponses(connection *connection, batch *pb.ResponseBatch) {
	c.mutex.Lock()
	defer c.unlock()
	if c.connections[connection.node.Index] != connection {
		return
	}
	now := readClock()
	c.recordContact(connection, batch, now)
	connection.countResponses(batch, now)
	needsRecheck := false
	for _, response := range batch.Responses {
		c.inFlight.prefetchCall(response.Id)
	}
	for _, response := range batch.Responses {
		if call := c.inFlight.findCall(response.Id); call == nil {
			needsRecheck = c.selector.RecordResponse(connection.node, nil, response, now) || needsRecheck
		} else {
			needsRecheck = c.selector.RecordResponse(connection.node, &call.Call, response, now) || needsRecheck
			c.recordAnswer(call, response, now)
			c.endAttempt(call, response, now)
		}
	}
	if needsRecheck {
		c.waiting.pollQueue(unroutedKey, now)
		c.requestRecheck(now)
	}
}

func (c *Client) endAttempt(call *call, response *pb.Response, now time.Duration) {
	c.releaseRoom(call, false, now)
	decision := call.retry.Decide(response, &c.budget, rand.Float64)
	if !c.config.NaiveRetries {
		decision = call.retry.FitDeadline(decision, call.getTimeout(), call.deadline-now)
	}
	if decision.Result != nil {
		c.finishCall(call, decision.Result)
		return
	}
	if c.config.NaiveRetries {
		decision.Delay, c.budget = 0, retry.Budget{}
	}
	c.selector.RecordRetry(&call.Call, decision.AvoidNode, now)
	c.inFlight.removeAttempt(call.attemptID)
	call.connection = nil
	c.schedule.wakeCallAt(call, now+decision.Delay)
}
