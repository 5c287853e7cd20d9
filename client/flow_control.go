package client

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

func (c *call) getTimeout() time.Duration { return c.deadline - c.start }

func (c *call) getFlow() retry.Flow {
	return retry.Flow{
		Shard: c.GetShardID(), IsWrite: c.Request.IsWrite(), IsInDoubt: c.retry.IsInDoubt(),
		IsCostly:     c.Request.Kind().ReadsRange || c.RequestBytes >= admission.MinLargeWriteBytes,
		TimeoutClass: retry.GetTimeoutClass(c.getTimeout()), OtherShards: c.otherShards,
	}
}

// isInternal is true for the selector's query for routes.
func (c *call) isInternal() bool { return c.RequestBytes == 0 }

func (c *call) isWaitingForRoom() bool { return c.waitElement != nil && c.waitKey.limit != nil }

// recordAnswer takes a node's response to call's current attempt.
func (d *dispatcher) recordAnswer(call *call, response *pb.Response, now time.Duration) {
	if failure := response.Failure; failure.GetReason() == ReasonOverloaded && !failure.Transient && call.limit != nil {
		if failure.Transient = call.limit.IsDraining(); !failure.Transient {
			call.limit.Backlog.RecordOverload(call.getTimeout(), now)
		}
	}
	d.releaseRoom(call, response, now)
}

// claimRoom counts call's next attempt as in flight. If it returns false, it has queued or ended call instead.
func (d *dispatcher) claimRoom(call *call, connection *connection, now time.Duration) bool {
	if call.isInternal() || d.config.NaiveRetries {
		return true
	}
	limit := d.limits.Get(call.getFlow(), now)
	if call.attemptID == 0 && !call.isWaitingForRoom() {
		limit.CountRequest(call.RequestBytes, now)
	}
	if failure := checkRoomWait(call, limit, now); failure != nil {
		d.refuseAttempt(call, failure, now)
		return false
	}
	// A write in doubt gains nothing from waiting for the downlink.
	awaitsDownlink := d.downlink.isQueued(now) && !call.retry.IsInDoubt() && !limit.HasRoomOnQueuedDownlink(now)
	if awaitsDownlink || !limit.HasRoom(now) || !connection.window.HasRoom(limit, call.RequestBytes) {
		d.waitForRoom(call, limit, now)
		return false
	}
	limit.BeginAttempt(call.RequestBytes)
	call.limit = limit
	return true
}

// checkRoomWait returns why a call may wait no longer for room under limit, or nil.
func checkRoomWait(call *call, limit *retry.InFlightLimit, now time.Duration) *pb.Failure {
	// A refusal cannot end a write in doubt, and would only cost it its position.
	if !call.isWaitingForRoom() || call.retry.IsInDoubt() {
		return nil
	}
	wait, maxWait := now-call.roomWaitStart, call.deadline-call.retry.GetLastAttemptTime(call.getTimeout())-call.roomWaitStart
	if call.waitKey.limit == limit {
		limit.Backlog.RecordDelay(wait, now)
	}
	return limit.Backlog.CheckWait(wait, maxWait, call.getTimeout(), now)
}

func (d *dispatcher) waitForRoom(call *call, limit *retry.InFlightLimit, now time.Duration) {
	key := waitKey{limit: limit}
	if d.waiting.queues[key] == nil {
		limit.Backlog.RecordDelay(0, now)
	}
	if !call.isWaitingForRoom() {
		call.roomWaitStart = now
	}
	d.waiting.addCallWithKey(call, key, now)
}

// refuseAttempt ends call's next attempt unsent, as its shard would.
func (d *dispatcher) refuseAttempt(call *call, failure *pb.Failure, now time.Duration) {
	d.waiting.removeCall(call)
	call.retry.BeginAttempt()
	d.endAttempt(call, &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure}, now)
}

// releaseRoom does nothing unless call has claimed room. response is nil unless a node has answered.
func (d *dispatcher) releaseRoom(call *call, response *pb.Response, now time.Duration) {
	if limit := call.limit; limit != nil {
		call.limit = nil
		if limit.EndAttempt(call.RequestBytes, response, now); len(d.waiting.queues) > 0 {
			d.waiting.pollQueue(waitKey{limit: limit}, now)
		}
	}
}
