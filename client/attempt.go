package client

import (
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
			c.sendAttempt(newCall(nodeselect.Call{Request: query}, nodeselect.RouteQueryTimeout, now, func(*pb.Response) {}), now)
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
	if call.Request.Id = call.attemptID; call.Request.IsRelayed() {
		c.stats.RelayedAttemptCount++
	}
	inDoubt := call.retry.BeginAttempt()
	if call.Request.IsWrite() {
		c.stats.WriteAttemptCount++
		c.updateWriteID(call, inDoubt, now)
	}
	c.effects.addAttempt(call)
	c.schedule.wakeCallAt(call, now+nodeselect.LiveTimeoutFactor*call.retry.GetAttemptTimeout(c.config.AttemptTimeout))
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

// abandonAttempt ends an attempt that its node may still answer.
func (c *Client) abandonAttempt(call *call, now time.Duration) {
	call.rememberAttempt()
	c.endAttempt(call, retry.NewLostResponse("no response from "+call.Node.Address), now)
}

func (c *Client) handleResponses(connection *connection, responses []*pb.Response, now time.Duration) {
	hasNewRoute := false
	for _, response := range responses {
		connection.attempts.prefetchCall(response.Id)
	}
	for _, response := range responses {
		call := connection.attempts.findCall(response.Id)
		if hasNewRoute = c.selector.RecordResponse(connection.node, response, call == nil, now) || hasNewRoute; response.Id != nodeselect.PingID {
			connection.responseCount++
		}
		if call == nil {
			c.handleLateResponse(connection, response)
		} else {
			c.recordAnswer(call, response, now)
			c.endAttempt(call, response, now)
		}
	}
	if hasNewRoute {
		c.waiting.pollQueue(unroutedKey, now)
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
	if decision.AvoidNode {
		c.selector.RecordUnavailable(&call.Call, now)
	}
	call.detachAttempt()
	c.schedule.wakeCallAt(call, now+decision.Delay)
}
