package monitor

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/leadership"
)

func collectHealth(out emitter, leaders []*pb.ShardStatus, load *pb.NodeLoad) {
	out.emitGauge("unhealthy", "1 while the node takes no leadership, because it is slow or its disk is full.",
		float64(min(len(load.UnhealthyReason), 1)))
	shardCounts := map[string]int{}
	for _, status := range leaders {
		shardCounts[status.UnavailableReason]++
	}
	for cause, description := range leadership.StallDescriptions {
		out.withLabel("cause", string(cause)).emitGauge("stalled_leaders", "Shards that this node leads, in which no write can commit.",
			float64(shardCounts[description]))
	}
}
