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

// uniformCluster has leaders that all answer with shard.
type uniformCluster struct {
	slowCluster
	shard *pb.ShardStatus
}

func (c uniformCluster) ExecuteCommand(_ *peerpb.Command, done func(*peerpb.CommandResult)) {
	done(&peerpb.CommandResult{Status: c.shard})
}

func (uniformCluster) GetCluster(done func(*pb.GetClusterResponse, error)) {
	node := &pb.NodeStatus{Node: &pb.Node{State: pb.Node_STATE_ACTIVE}}
	done(&pb.GetClusterResponse{SystemLeaderNodeId: 1, Nodes: []*pb.NodeStatus{node, node, node}}, nil)
}

func TestShardIsDegradedUnlessItSurvivesTheLossOfANode(t *testing.T) {
	const voter, incoming, outgoing = pb.Replica_ROLE_VOTER, pb.Replica_ROLE_INCOMING, pb.Replica_ROLE_OUTGOING
	for name, test := range map[string]struct {
		shardCount    uint64
		roles         []pb.Replica_Role
		isCurrent     bool
		expectedCount uint32
	}{
		"three voters":            {1, []pb.Replica_Role{voter, voter, voter}, true, 0},
		"swap of a voter":         {1, []pb.Replica_Role{voter, voter, incoming, outgoing}, true, 0},
		"one voter":               {1, []pb.Replica_Role{voter, pb.Replica_ROLE_LEARNER}, true, 2},
		"third voter is incoming": {1, []pb.Replica_Role{voter, voter, incoming}, true, 2},
		"lagging voters":          {1, []pb.Replica_Role{voter, voter, voter}, false, 2},
	} {
		t.Run(name, func(t *testing.T) {
			shard := &pb.ShardStatus{Route: &pb.Route{Shard: &pb.Shard{}}, Replicas: []*pb.ReplicaStatus{{NodeId: 1, Current: test.isCurrent}}}
			for index, role := range test.roles {
				shard.Route.Shard.Replicas = append(shard.Route.Shard.Replicas, &pb.Replica{NodeId: uint64(index + 1), Role: role})
			}
			mixed := uniformCluster{slowCluster{routes: newSpreadRoutes(test.shardCount)}, shard}
			cluster, err := statusReader{node: mixed, directory: mixed}.getCluster(t.Context(), &pb.GetClusterRequest{CheckShards: true})
			require.NoError(t, err)
			require.Equal(t, test.expectedCount, cluster.DegradedShardCount)
		})
	}
}
