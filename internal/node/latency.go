package node

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/latency"
)

// VisitLatencyHistograms is latency.Recorder.VisitHistograms.
func (n *Node) VisitLatencyHistograms(visit func(latency.Operation, *latency.Histograms)) {
	n.shared.Latency.VisitHistograms(visit)
}

// ListSlowRequests returns this node's part of the answer to query.
func (n *Node) ListSlowRequests(query *pb.ListSlowRequestsRequest) []*pb.SlowRequest {
	return n.shared.Latency.ListSlowRequests(query, n.shared.NodeID, n.shared.Runtime.Elapsed())
}

// GetLatencyHistory returns what this node has served in the shards that overlapped span.
func (n *Node) GetLatencyHistory(span keys.Range) *pb.GetLatencyHistoryResponse {
	now := n.shared.Runtime.Elapsed()
	history := n.shared.Latency.GetHistory(span, now)
	// Nobody asks a removed node for its history.
	history.CompleteSinceMicros = max(history.CompleteSinceMicros, history.TimeMicros+(n.Directory().GetLastRemovalTime()-now).Microseconds())
	return history
}
