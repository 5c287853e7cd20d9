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
