package gateway

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/latency"
)

// recordIfSlow precedes the response of a call that no replica on this node has served. It was
// forwarded to node at sendTime; without a node, sendTime is now.
func (c *call) recordIfSlow(failure *pb.Failure, node ids.NodeID, sendTime, now time.Duration) {
	kind := pb.KindTxn
	if c.message != nil {
		kind = c.message.Kind()
	}
	recorder, operation := c.gateway.Latency, latency.GetOperation(kind)
	if c.isSystem || !recorder.IsSlow(operation, now-c.arrival, now) {
		return
	}
	recorder.RecordSlowRequest(latency.SlowRequest{
		Sample: latency.Sample{
			Operation: operation, Stages: latency.Stages{latency.Gateway: sendTime - c.arrival, latency.Forward: now - sendTime},
		},
		Shard: c.findRoute().GetShard().ShardID(), Key: c.GetFirstKey(), Failure: failure, ForwardedTo: node,
	}, now)
}

func (c *call) recordFailureIfSlow(failure *pb.Failure) {
	now := c.gateway.Runtime.Elapsed()
	c.recordIfSlow(failure, 0, now, now)
}

// countIfFailed precedes a response with a failure. Only the client's own node counts it, and only if the request is not at fault.
func (c *call) countIfFailed(response *pb.Response) {
	reason := response.Failure.Reason
	if c.forwarder != 0 || c.isSystem || response.Outcome != pb.Outcome_OUTCOME_UNKNOWN &&
		reason != pb.Failure_REASON_OVERLOADED && reason != pb.Failure_REASON_UNAVAILABLE && reason != pb.Failure_REASON_DISK_FULL {
		return
	}
	if route := c.findRoute(); route != nil {
		c.gateway.Latency.CountFailure(route.Shard, c.isWrite(), c.gateway.Runtime.Elapsed())
	}
}
