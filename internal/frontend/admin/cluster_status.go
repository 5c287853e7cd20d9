package admin

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/node"
)

// shardCheckTimeout bounds the reading of reports together with the queries that follow it.
const shardCheckTimeout = 4 * time.Second

// GetCluster implements pb.AdminServer. Its queries run concurrently, so that their timeouts do not add up.
func (s *Service) GetCluster(ctx context.Context, request *pb.GetClusterRequest) (*pb.GetClusterResponse, error) {
	var shards []*pb.ShardStatus
	var listing errgroup.Group
	isSystemDegraded := make(chan bool, 1)
	if request.CheckShards {
		listing.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, shardCheckTimeout)
			defer cancel()
			shards, err = s.listRange(ctx, keys.Range{}, true)
			return err
		})
		go func() {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			system, err := s.getStatus(ctx, ids.SystemShard)
			isSystemDegraded <- err != nil || system.Degraded
		}()
	}
	cluster, err := awaitNode(ctx, s, func(n *node.Node, done func(*pb.GetClusterResponse, error)) {
		n.Directory().GetCluster(done)
	})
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
