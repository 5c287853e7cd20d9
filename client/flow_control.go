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
		Shard: c.GetShardID(), IsWrite: c.Request.IsWrite(),
		IsCostly:     c.Request.Kind().ReadsRange || c.RequestBytes >= admission.MinLargeWriteBytes,
		TimeoutClass: retry.GetTimeoutClass(c.getTimeout()),
	}
}

// isInternal is true for the selector's query for routes.
func (c *call) isInternal() bool { return c.RequestBytes == 0 }

func (c *call) isWaitingForRoom() bool { return c.waitElement != nil && c.waitKey.limit != nil }

// recordAnswer takes a node's response to call's current attempt.
func (d *dispatcher) recordAnswer(call *call, response *pb.Response, now time.Duration) {
	if response.Failure.GetReason() == ReasonOverloaded && call.limit != nil && call.limit.IsDraining() {
		response.Failure.Transient = true
	}
	d.releaseRoom(call, response, now)
}

// claimRoom counts call's next attempt as in flight. If it returns false, it has queued or ended call instead.
func (d *dispatcher) claimRoom(call *call, now time.Duration) bool {
	if call.isInternal() || d.config.NaiveRetries {
		return true
	}
	limit := d.limits.Get(call.getFlow(), now)
	if call.attemptID == 0 && !call.isWaitingForRoom() {
		limit.CountRequest(call.RequestBytes, now)
	}
	if !limit.HasRoom(now) {
		d.waitForRoom(call, limit, now)
		return false
	}
	if call.isWaitingForRoom() && retry.IsTooLate(call.getTimeout(), call.deadline-now) {
		d.abortCall(call, "timed out")
		return false
	}
	limit.BeginAttempt(call.RequestBytes)
	call.limit = limit
	return true
}

// waitForRoom queues call, unless the client's own backlog is an overload by the rule of a node's.
func (d *dispatcher) waitForRoom(waiting *call, limit *retry.InFlightLimit, now time.Duration) {
	key, waitingCount, delay := waitKey{limit: limit}, 0, time.Duration(0)
	if queue := d.waiting.queues[key]; queue != nil {
		waitingCount, delay = queue.Len(), now-queue.Front().Value.(*call).start
	}
	if !waiting.isWaitingForRoom() && limit.Backlog.Refuses(waiting.getTimeout(), waitingCount, delay, now) {
		d.refuseAttempt(waiting, admission.OverloadedFailure, now)
	} else {
		d.waiting.addCallWithKey(waiting, key, now)
	}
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
