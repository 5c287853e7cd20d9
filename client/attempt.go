package client

import (
	"math/rand/v2"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

func (d *dispatcher) sendAttempt(call *call, now time.Duration) {
	if call.isBeingEncoded() {
		d.schedule.wakeCallAt(call, now+time.Millisecond)
		return
	}
	if result := call.retry.CheckLateRetry(call.getTimeout(), call.deadline-now); result != nil && !d.config.NaiveRetries {
		d.finishCall(call, result)
		return
	}
	node := d.selector.Choose(&call.Call, now)
	if !node.IsReady() || d.connections[node.Index].sender.isFull.Load() {
		d.waiting.addCall(call, node, now)
		if query := d.selector.TakeRouteQuery(now); query != nil {
			d.sendAttempt(newCall(nodeselect.Call{Request: query}, nodeselect.RouteQueryTimeout, now, func(*pb.Response) {}), now)
		}
		return
	}
	connection := d.connections[node.Index]
	if d.isTooLateForNode(call, node, now) {
		d.finishCall(call, &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: nodeTooSlow})
		return
	}
	if !d.claimRoom(call, connection, now) {
		return
	}
	d.waiting.removeCall(call)
	d.selector.BeginAttempt(&call.Call, node, now)

	d.stats.AttemptCount++
	connection.window.BeginAttempt(call.RequestBytes)
	call.connection, call.attemptID = connection, connection.attempts.addAttempt(call)
	if call.Request.Id = call.attemptID; call.Request.IsRelayed() {
		d.stats.RelayedAttemptCount++
	}
	inDoubt := call.retry.BeginAttempt()
	if call.Request.IsWrite() {
		d.stats.WriteAttemptCount++
		d.updateWriteID(call, inDoubt, now)
	}
	d.effects.addAttempt(call)
	d.scheduleAttemptCheck(call, now)
}

var nodeTooSlow = &pb.Failure{
	Reason: ReasonOverloaded, RetryDelayMs: admission.RetryDelayMs, Message: "the node is saturated, and would not answer within the rest of the write's timeout",
}

// isTooLateForNode reports whether a write that has waited, and can still be rejected, would end as unknown on a saturated node.
func (d *dispatcher) isTooLateForNode(call *call, node *nodeselect.Node, now time.Duration) bool {
	return now-call.start > d.config.AttemptTimeout && node.EstimateResponseTime(now) > call.deadline-now &&
		call.Request.IsWrite() && !call.retry.IsInDoubt() && !d.config.NaiveRetries
}

func (d *dispatcher) getAttemptDeadline(call *call) time.Duration {
	return call.SentAt + nodeselect.LiveTimeoutFactor*call.retry.GetAttemptTimeout(d.config.AttemptTimeout)
}

// scheduleAttemptCheck rounds the time up, so that a busy client's calls share groups in the schedule.
func (d *dispatcher) scheduleAttemptCheck(call *call, now time.Duration) {
	checkTime, resolution := min(d.selector.GetAttemptCheckTime(&call.Call, now), d.getAttemptDeadline(call)), d.config.AttemptTimeout/256
	d.schedule.wakeCallAt(call, checkTime.Truncate(resolution)+resolution)
}

func (d *dispatcher) checkAttempt(call *call, now time.Duration) {
	action := nodeselect.AttemptAction{MustRepeat: true}
	if now < d.getAttemptDeadline(call) {
		action = d.selector.CheckAttempt(&call.Call, now)
	} else if call.connection.isProcessLate || call.Node.IsAwaitingPong() {
		// The response may be on its way. The check of the connection decides.
		d.schedule.wakeCallAt(call, now+d.config.AttemptTimeout/3)
		return
	}
	if action.MustRepeat {
		d.abandonAttempt(call, now)
		return
	}
	if d.scheduleAttemptCheck(call, now); action.Query != nil {
		d.sendQuery(action.QueryTarget, action.Query)
	}
}

// sendQuery sends a request of the selector for which no call waits.
func (d *dispatcher) sendQuery(node *nodeselect.Node, query *pb.Request) {
	sender := &d.connections[node.Index].sender
	d.effects.addTask(func() { sender.sendQuery(query) })
}

// updateWriteID changes only Watermark and InDoubt once an attempt may have applied.
func (d *dispatcher) updateWriteID(call *call, inDoubt bool, now time.Duration) {
	id := &call.writeID
	if call.window == nil {
		d.assignSequence(call)
		id.SentMicros = int64(d.clock.wallEpoch.Add(now))
	}
	d.clock.assignWriteDeadline(call)
	id.DeadlineMicros, id.Watermark, id.InDoubt = int64(call.writeDeadline), call.window.GetWatermark(), inDoubt
}

// assignSequence uses a client ID for each shard. With one watermark for all, a write that waits
// for one shard would make the others keep every later result. A write keeps its ID if its route changes.
func (d *dispatcher) assignSequence(call *call) {
	window, offset := d.selectWindow(call.getWindowKey())
	id := &call.writeID
	call.window, id.ClientHigh, id.ClientLow, id.Sequence = window, d.idHigh, d.idLow+offset, window.BeginWrite()
}

// restartConflictedWrite reports whether result, which would end the call, is a conflict without its value.
// No attempt with that sequence can apply, so the write is no longer in doubt, and takes a new sequence.
func (c *call) restartConflictedWrite(result *pb.Response) bool {
	if !result.Failure.GetConflictValueLost() || c.window == nil {
		return false
	}
	c.finishSequence(nil)
	c.forgetAttempts() // A late rejection of one must not end the doubt about the new sequence.
	c.retry = retry.State{IsWrite: true, IsBulk: c.retry.IsBulk, IsLargeWrite: c.retry.IsLargeWrite}
	return true
}

// abandonAttempt ends an attempt that its node may still answer.
func (d *dispatcher) abandonAttempt(call *call, now time.Duration) {
	call.rememberAttempt()
	d.endAttempt(call, retry.NewLostResponse("no response from "+call.Node.Address), now)
}

func (d *dispatcher) handleResponses(connection *connection, responses []*pb.Response, now time.Duration) {
	hasNewRoute := false
	d.blocking.recordResponse(now)
	for _, response := range responses {
		connection.attempts.prefetchCall(response.Id)
	}
	for _, response := range responses {
		if response.Id != nodeselect.PingID && response.Id != nodeselect.LeaderQueryID {
			connection.responseCount++
		}
		if call := connection.attempts.findCall(response.Id); call == nil {
			hasNewRoute = d.selector.RecordResponse(connection.node, nil, response, now) || hasNewRoute
			d.handleLateResponse(connection, response)
		} else {
			hasNewRoute = d.selector.RecordResponse(connection.node, &call.Call, response, now) || hasNewRoute
			d.recordAnswer(call, response, now)
			d.endAttempt(call, response, now)
		}
	}
	if hasNewRoute {
		d.waiting.pollQueue(unroutedKey, now)
	}
}

func (d *dispatcher) endAttempt(call *call, response *pb.Response, now time.Duration) {
	d.releaseRoom(call, nil, now)
	decision := call.retry.Decide(response, &d.budget, rand.Float64)
	if !d.config.NaiveRetries {
		decision = call.retry.FitDeadline(decision, call.getTimeout(), call.deadline-now)
	}
	if decision.Result != nil && !d.clock.renewWriteDeadline(call, decision.Result, now) && !call.restartConflictedWrite(decision.Result) {
		d.finishCall(call, decision.Result)
		return
	}
	if response.Failure.GetLockTimeout() && !call.retry.IsInDoubt() {
		call.finishSequence(nil)
	}
	if d.config.NaiveRetries {
		decision.Delay, d.budget = 0, retry.Budget{}
	}
	if decision.AvoidNode {
		d.selector.RecordUnavailable(&call.Call, now)
	}
	call.detachAttempt()
	d.schedule.wakeCallAt(call, now+decision.Delay)
}
