package monitoring

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/frontend/dashboard"
)

const (
	spacedKey               = "seat/a   b#"
	hebrewStart, hebrewEnd  = "אבג", "דהו"
	unavailableShardCount   = 9
	firstUnavailableShardID = 10
)

// fakeSource is a cluster in an outage, with states that are slow to reach in a real one.
type fakeSource struct {
	isPaused     atomic.Bool
	listingCount atomic.Int64
	// hasEarlierShard adds a shard before all others.
	hasEarlierShard   atomic.Bool
	isSystemShardDown atomic.Bool
}

func startFakeDashboard(t *testing.T) (*fakeSource, string) {
	source := &fakeSource{}
	handler := dashboard.NewHandler(source)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for source.isPaused.Load() && request.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return source, server.URL
}

func (*fakeSource) GetNode(context.Context, *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	return &pb.GetNodeResponse{Node: &pb.Node{Id: 7}}, nil
}

func (s *fakeSource) GetCluster(context.Context, *pb.GetClusterRequest) (*pb.GetClusterResponse, error) {
	if s.isSystemShardDown.Load() {
		return &pb.GetClusterResponse{}, nil
	}
	return &pb.GetClusterResponse{SystemLeaderNodeId: 7, Nodes: []*pb.NodeStatus{
		{Node: &pb.Node{Id: 7, State: pb.Node_STATE_ACTIVE}, Live: true, Load: &pb.NodeLoad{DiskFreeBytes: 1 << 30, UnhealthyReason: "its disk is slow"}},
		{Node: &pb.Node{Id: 8, State: pb.Node_STATE_ACTIVE}},
	}}, nil
}

func (s *fakeSource) ListShards(context.Context, *pb.ListShardsRequest) (*pb.ListShardsResponse, error) {
	newRoute := func(id uint64, start, end string) *pb.Route {
		return &pb.Route{Shard: &pb.Shard{Id: id, Start: []byte(start), End: []byte(end)}, LeaderNodeId: 7}
	}
	shards := []*pb.ShardStatus{
		{
			Route: newRoute(2, spacedKey, hebrewStart), Degraded: true, SplitDeclinedReason: "one partition has all the load",
			Load: &pb.ShardLoad{WritesPerSecond: float64(1000 + s.listingCount.Add(1)), DiskBytes: 104 << 10},
		},
		{Route: newRoute(3, hebrewStart, hebrewEnd), Load: &pb.ShardLoad{Unmeasured: true}},
	}
	for index := range uint64(unavailableShardCount) {
		shards = append(shards, &pb.ShardStatus{Route: newRoute(firstUnavailableShardID+index, "stopped", ""), UnavailableReason: "no leader"})
	}
	if s.hasEarlierShard.Load() {
		shards = append([]*pb.ShardStatus{{Route: newRoute(40, "", spacedKey)}}, shards...)
	}
	return &pb.ListShardsResponse{Shards: shards}, nil
}

func (*fakeSource) ListSplits(context.Context, *pb.ListSplitsRequest) (*pb.ListSplitsResponse, error) {
	splits := []*pb.Split{{Id: 500, ParentId: firstUnavailableShardID, LeftId: 30, RightId: 31, State: pb.Split_STATE_RUNNING}}
	for id := uint64(200); id > 1; id-- {
		splits = append(splits, &pb.Split{Id: id, ParentId: 1000 + id, State: pb.Split_STATE_COMPLETED, EndTimeMicros: int64(id)})
	}
	slow := &pb.Split{Id: 1, ParentId: 4, Key: []byte("seat/e1001/section-12#"), State: pb.Split_STATE_COMPLETED, EndTimeMicros: (time.Hour - 5*time.Minute).Microseconds()}
	for index := range uint64(64) {
		slow.Children = append(slow.Children, &pb.Split_Child{Id: 100 + index})
	}
	return &pb.ListSplitsResponse{Splits: append(splits, slow)}, nil
}

func (*fakeSource) ListEvents(context.Context, *pb.ListEventsRequest) (*pb.ListEventsResponse, error) {
	return &pb.ListEventsResponse{Events: []*pb.Event{
		{BeginTimeMicros: 1, Action: "an old action"},
		{BeginTimeMicros: (50 * time.Minute).Microseconds(), ShardId: 5, Action: "a move"},
	}}, nil
}

// GetLatencyHistory has 60,000 writes/s of 25 to 32 ms in the cluster, and a tenth of those in a range.
func (*fakeSource) GetLatencyHistory(_ context.Context, request *pb.GetLatencyHistoryRequest) (*pb.GetLatencyHistoryResponse, error) {
	counts := []uint64{24: 300_000}
	if len(request.Start) > 0 {
		counts[24] /= 10
	}
	history := &pb.GetLatencyHistoryResponse{TimeMicros: time.Hour.Microseconds(), MissingNodeIds: []uint64{8}, ShardIds: []uint64{4}}
	for start := 50 * time.Minute; start < time.Hour; start += 5 * time.Second {
		history.Intervals = append(history.Intervals, &pb.LatencyInterval{StartMicros: start.Microseconds(), WriteCounts: counts, FailedWriteCount: 35})
	}
	return history, nil
}
