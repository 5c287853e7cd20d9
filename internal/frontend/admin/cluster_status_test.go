package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

const firstShardID = uint64(ids.SystemShard) + 1

// slowCluster has no leader that answers a query. After reportDelay, it returns a report of each shard but the first.
type slowCluster struct {
	routes      *routing.Table
	reportDelay time.Duration
}

func (c slowCluster) Routes() *routing.Table                                    { return c.routes }
func (slowCluster) WithAddresses(route *pb.Route) *pb.Route                     { return route }
func (slowCluster) ListUnavailable() []*pb.ShardStatus                          { return nil }
func (slowCluster) ExecuteCommand(*peerpb.Command, func(*peerpb.CommandResult)) {}

func (slowCluster) GetCluster(done func(*pb.GetClusterResponse, error)) {
	time.AfterFunc(2*time.Second, func() { done(&pb.GetClusterResponse{SystemLeaderNodeId: 1}, nil) })
}

func (c slowCluster) ReadShardReports(shardIDs []uint64, _ bool, done func([]*pb.ShardStatus, error)) {
	statuses := []*pb.ShardStatus{{}}
	for range shardIDs[1:] {
		statuses = append(statuses, &pb.ShardStatus{Route: &pb.Route{}})
	}
	time.AfterFunc(c.reportDelay, func() { done(statuses, nil) })
}

// newSpreadRoutes gives each shard a leader on a node of its own.
func newSpreadRoutes(shardCount uint64) *routing.Table {
	routes := routing.NewTable()
	var start []byte
	for index := range shardCount {
		shard := &pb.Shard{Id: firstShardID + index, Generation: 1, Start: start}
		if index < shardCount-1 {
			shard.End = []byte{byte(index + 1)}
		}
		routes.Update(&pb.Route{Shard: shard, Term: 1, LeaderNodeId: index + 1})
		start = shard.End
	}
	return routes
}

func TestClusterStatusEndsWithinFourSeconds(t *testing.T) {
	for name, test := range map[string]struct {
		shardCount               uint64
		reportDelay              time.Duration
		expectedUnavailableCount int
		expectedReason           string
	}{
		"queries alone":              {maxQueriedNodes, 0, maxQueriedNodes, "no leader answered"},
		"late reports, then a query": {maxQueriedNodes + 1, 3 * time.Second, 1, "no leader answered"},
		"no reports":                 {maxQueriedNodes + 1, time.Minute, maxQueriedNodes + 1, "unknown:"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				slow, start := slowCluster{newSpreadRoutes(test.shardCount), test.reportDelay}, time.Now()
				cluster, err := statusReader{node: slow, directory: slow}.getCluster(t.Context(), &pb.GetClusterRequest{CheckShards: true})
				require.NoError(t, err)
				require.LessOrEqual(t, time.Since(start), 4*time.Second)
				require.EqualValues(t, test.shardCount, cluster.ShardCount)
				require.EqualValues(t, 1, cluster.DegradedShardCount, "the system shard did not answer")
				require.Len(t, cluster.UnavailableShards, test.expectedUnavailableCount)
				require.Equal(t, firstShardID, cluster.UnavailableShards[0].Route.Shard.Id)
				require.Contains(t, cluster.UnavailableShards[0].UnavailableReason, test.expectedReason)
			})
		})
	}
}
