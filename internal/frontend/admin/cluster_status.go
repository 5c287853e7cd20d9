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
	isSystemDegraded := make(chan bool, 1)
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
			system, err := r.getStatus(ctx, ids.SystemShard)
			isSystemDegraded <- err != nil || system.Degraded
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
	for _, shard := range shards {
		cluster.ShardStatusAgeSeconds = max(cluster.ShardStatusAgeSeconds, shard.AgeSeconds)
		if shard.UnavailableReason != "" {
			cluster.UnavailableShards = append(cluster.UnavailableShards, shard)
		} else if shard.Degraded {
			cluster.DegradedShardCount++
		}
	}
	if cluster.SystemLeaderNodeId != 0 && <-isSystemDegraded {
		cluster.DegradedShardCount++
	}
	return cluster, nil
}
