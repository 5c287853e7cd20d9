package admin

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// shardCheckTimeout bounds the reading of reports together with the queries that follow it.
const shardCheckTimeout = 4 * time.Second

// GetCluster implements pb.AdminServer.
func (s *Service) GetCluster(ctx context.Context, request *pb.GetClusterRequest) (*pb.GetClusterResponse, error) {
	reader, err := s.newStatusReader()
	if err != nil {
		return nil, err
	}
	return reader.getCluster(ctx, request)
}

// getCluster runs its queries concurrently, so that their timeouts do not add up.
func (r statusReader) getCluster(ctx context.Context, request *pb.GetClusterRequest) (*pb.GetClusterResponse, error) {
	var shards []*pb.ShardStatus
	var listing errgroup.Group
	systemStatus := make(chan *pb.ShardStatus, 1)
	if request.CheckShards {
		listing.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, shardCheckTimeout)
			defer cancel()
			shards, err = r.listRange(ctx, keys.Range{}, true)
			return err
		})
		go func() {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			system, _ := r.getStatus(ctx, ids.SystemShard) // nil counts as degraded
			systemStatus <- system
		}()
	}
	cluster, err := Await(ctx, r.directory.GetCluster)
	if err != nil || !request.CheckShards {
		return cluster, err
	}
	if err := listing.Wait(); err != nil {
		return nil, err
	}
	cluster = cluster.CloneVT()
	cluster.ShardCount = uint32(len(shards))
	maxVoterCount := getMaxVoterCount(cluster)
	isDegraded := func(shard *pb.ShardStatus) bool {
		descriptor := shard.GetRoute().GetShard()
		return shard == nil || shard.Degraded || countVoters(descriptor) < min(maxVoterCount, cluster.Replication.GetReplicaCount(descriptor))
	}
	for _, shard := range shards {
		cluster.ShardStatusAgeSeconds = max(cluster.ShardStatusAgeSeconds, shard.AgeSeconds)
		if shard.UnavailableReason != "" {
			cluster.UnavailableShards = append(cluster.UnavailableShards, shard)
		} else if isDegraded(shard) {
			cluster.DegradedShardCount++
		}
	}
	if cluster.SystemLeaderNodeId != 0 && isDegraded(<-systemStatus) {
		cluster.DegradedShardCount++
	}
	return cluster, nil
}

// getMaxVoterCount returns the number of active nodes, or zero if those are too few for a shard to survive the loss of one.
func getMaxVoterCount(cluster *pb.GetClusterResponse) int {
	activeCount := 0
	for _, status := range cluster.Nodes {
		if status.Node.State == pb.Node_STATE_ACTIVE {
			activeCount++
		}
	}
	if activeCount < pb.DefaultReplicaCount {
		return 0
	}
	return activeCount
}

// countVoters returns the size of the smaller half of shard's configuration.
func countVoters(shard *pb.Shard) int {
	counts := map[pb.Replica_Role]int{}
	for _, replica := range shard.GetReplicas() {
		counts[replica.Role]++
	}
	return counts[pb.Replica_ROLE_VOTER] + min(counts[pb.Replica_ROLE_INCOMING], counts[pb.Replica_ROLE_OUTGOING])
}
