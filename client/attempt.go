package client

import (
	"cmp"
	"math/rand/v2"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

func (c *Client) sendAttempt(call *call, now time.Duration) {
	if call.isBeingEncoded() {
		c.schedule.wakeCallAt(call, now+time.Millisecond)
		return
	}
	node := c.selector.Choose(&call.Call, now)
	if !node.IsReady() || c.connections[node.Index].sender.isFull.Load() {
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
	connection := c.connections[node.Index]
	call.connection, call.attemptID = connection, connection.attempts.addAttempt(call)
	call.sendOffset, call.RequestBytes = connection.enqueuedBytes, call.byteCount
	connection.enqueuedBytes += int64(call.byteCount)
	if call.Request.Id = call.attemptID; call.Request.IsRelayed() {
		c.stats.RelayedAttemptCount++
	}
	inDoubt := call.retry.BeginAttempt()
	if call.Request.IsWrite() {
		c.stats.WriteAttemptCount++
		c.updateWriteID(call, inDoubt, now)
	}
	c.effects.addAttempt(call)

	checkDelay := c.selector.GetCheckInterval()
	connection.unansweredSince = cmp.Or(connection.unansweredSince, now)
	if now-max(connection.unansweredSince, connection.checkedAt) > checkDelay {
		// The connection's earlier calls were canceled before their checks.
		checkDelay, connection.checkedAt = 0, now
	}
	c.schedule.wakeCallAt(call, now+checkDelay)
}

// updateWriteID changes only Watermark and InDoubt once an attempt may have applied.
func (c *Client) updateWriteID(call *call, inDoubt bool, now time.Duration) {
	id := &call.writeID
	if call.window == nil {
		c.assignSequence(call)
		id.SentMicros = int64(c.wallEpoch.Add(now))
	}
	c.assignWriteDeadline(call)
	id.DeadlineMicros, id.Watermark, id.InDoubt = int64(call.writeDeadline), call.window.GetWatermark(), inDoubt
}

// assignSequence uses a client ID for each shard. With one watermark for all, a write that waits
// for one shard would make the others keep every later result. A write keeps its ID if its route changes.
func (c *Client) assignSequence(call *call) {
	shard, id := call.GetShardID(), &call.writeID
	if call.window = c.windows[shard]; call.window == nil {
		call.window = &retry.Window{}
		c.windows[shard] = call.window
	}
	id.ClientHigh, id.ClientLow, id.Sequence = c.idHigh, c.idLow+uint64(shard), call.window.BeginWrite()
}

// restartConflictedWrite reports whether result, which would end the call, is a conflict without its value.
// No attempt with that sequence can apply, so the write is no longer in doubt, and takes a new sequence.
func (c *call) restartConflictedWrite(result *pb.Response) bool {
	if !result.Failure.GetConflictValueLost() || c.window == nil {
		return false
	}
	c.window.FinishWrite(c.writeID.Sequence)
	c.window, c.retry = nil, retry.State{IsWrite: true, IsBulk: c.retry.IsBulk}
	return true
}

// startInternalCall starts a probe or a query for routes.
func (c *Client) startInternalCall(selection nodeselect.Call, timeout, now time.Duration) {
	c.sendAttempt(newCall(selection, timeout, now, func(*pb.Response) {}), now)
}

// checkAttempt runs periodically while an attempt is unanswered, and at its call's deadline.
func (c *Client) checkAttempt(call *call, now time.Duration) {
	connection := call.connection
	connection.unansweredSince = cmp.Or(connection.unansweredSince, now)
	c.schedule.wakeCallAt(call, now+c.selector.GetCheckInterval())
	if c.isReceiverLate(connection, now) || c.isTransferring(call, now) {
		if connection.pingedAt, connection.checkedAt = 0, now; now < call.deadline {
			c.applyAction(call, c.selector.CheckLink(&call.Call, now), now)
		}
		return
	}
	switch c.checkLiveness(connection, now); {
	case connection.failure != nil:
	case now >= call.deadline:
		c.selector.RecordTimeout(&call.Call, now)
	default:
		c.applyAction(call, c.selector.CheckAttempt(&call.Call, call.retry.GetAttemptTimeout(c.config.AttemptTimeout), now), now)
	}
}

func (c *Client) applyAction(call *call, action nodeselect.Action, now time.Duration) {
	switch action {
	case nodeselect.Abandon:
		call.rememberAttempt()
		c.countAbandonedAttempt(call)
		c.endAttempt(call, retry.NewLostResponse("no response from "+call.Node.Address), now)
	case nodeselect.Probe:
		probe, timeout := c.selector.NewProbe(&call.Call)
		c.startInternalCall(probe, timeout, now)
	case nodeselect.ProbeLink:
		probe, timeout := c.selector.NewLinkProbe(&call.Call)
		c.startInternalCall(probe, timeout, now)
	}
}

func (c *Client) handleResponses(connection *connection, responses []*pb.Response, now time.Duration) {
	needsRecheck := false
	for _, response := range responses {
		connection.attempts.prefetchCall(response.Id)
	}
	for _, response := range responses {
		if call := connection.attempts.findCall(response.Id); call == nil {
			needsRecheck = c.selector.RecordResponse(connection.node, nil, response, now) || needsRecheck
			c.handleLateResponse(connection, response)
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
	c.releaseRoom(call, nil, now)
	decision := call.retry.Decide(response, &c.budget, rand.Float64)
	if !c.config.NaiveRetries {
		decision = call.retry.FitDeadline(decision, call.getTimeout(), call.deadline-now)
	}
	if decision.Result != nil && !c.renewWriteDeadline(call, decision.Result, now) && !call.restartConflictedWrite(decision.Result) {
		c.finishCall(call, decision.Result)
		return
	}
	if c.config.NaiveRetries {
		decision.Delay, c.budget = 0, retry.Budget{}
	}
	c.selector.RecordRetry(&call.Call, decision.AvoidNode, now)
	call.detachAttempt()
	c.schedule.wakeCallAt(call, now+decision.Delay)
}
