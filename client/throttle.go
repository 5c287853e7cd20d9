package client

import (
	"math/rand/v2"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

func (c *call) getTimeout() time.Duration { return c.deadline - c.start }

func (c *call) getFlow() retry.Flow {
	return retry.Flow{
		Shard: c.GetShardID(), IsWrite: c.retry.IsWrite, IsCostly: c.Request.Scan != nil || c.byteCount >= admission.MinLargeWriteBytes,
	}
}

func (c *Client) recordOverload(call *call, response *pb.Response, now time.Duration) {
	if response.Failure.GetReason() == ReasonOverloaded && !c.config.NaiveRetries {
		c.throttle.RecordRefusal(call.getFlow(), response.Failure, call.getTimeout(), now)
	}
}

// throttleAttempt reports whether it has refused call's next attempt in place of its shard.
func (c *Client) throttleAttempt(call *call, now time.Duration) bool {
	if isInternal := call.byteCount == 0; isInternal || !c.throttle.IsActive() {
		return false
	}
	failure := c.throttle.CheckAttempt(call.getFlow(), call.getTimeout(), now, rand.Float64)
	if failure != nil {
		call.retry.BeginAttempt()
		c.endAttempt(call, &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure}, now)
	}
	return failure != nil
}
