package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/piece"
)

// parallelProbeCount lost shards are probed at once, since each lost node takes a dial timeout.
const parallelProbeCount = 256

// A shard counts as lost only if it serves nothing for minOutageDuration, which outlasts an election.
const (
	minOutageDuration = 10 * time.Second
	probeInterval     = 500 * time.Millisecond
)

// unknownClusterID stands for the cluster of a backup that 7502f6a or an earlier release wrote.
const unknownClusterID = "unknown"

// FilledSource is a cluster whose lost shards are read from an earlier backup. Each key comes
// from exactly one of the two, so a record that a surviving shard has deleted stays absent.
// It serves only per-shard backups.
type FilledSource struct {
	Source
	// LostRoutes are in key order.
	LostRoutes []*pb.Route
	// earlier is verified only as its pieces are read. It is nil after OmitLostShards.
	earlier *Verified
}

// FillLostShards returns cluster with the ranges of shardIDs taken from the backup in directory. It fails if one of them
// serves, or if the backup names another cluster than backupClusterID, which defaults to cluster's own.
func FillLostShards(ctx context.Context, cluster Source, shardIDs []uint64, directory, backupClusterID string) (*FilledSource, error) {
	earlier, err := openBackup(ctx, directory)
	if err == nil && backupClusterID == "" {
		backupClusterID, err = cluster.GetClusterID(ctx)
	}
	if err != nil {
		return nil, err
	}
	if actualID := cmp.Or(earlier.Manifest.ClusterID, unknownClusterID); actualID != backupClusterID {
		return nil, status.Errorf(codes.FailedPrecondition, "the cluster of the backup in %s is %s, expected %s; "+
			"if it does hold this cluster's earlier records, add --fill-cluster-id %[2]s", directory, actualID, backupClusterID)
	}
	routes, err := cluster.ListRoutes(ctx, keys.Range{})
	if err != nil {
		return nil, err
	}
	routes = slices.DeleteFunc(routes, func(route *pb.Route) bool { return !slices.Contains(shardIDs, route.Shard.Id) })
	for _, id := range shardIDs {
		if !slices.ContainsFunc(routes, func(route *pb.Route) bool { return route.Shard.Id == id }) {
			return nil, status.Errorf(codes.NotFound, "shard %d owns no keys; 'splitkv shard list' shows those that do", id)
		}
	}
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(parallelProbeCount)
	for _, route := range routes {
		probes.Go(func() error {
			if err := earlier.Manifest.checkCovers(route.Shard.Range()); err != nil {
				return err
			}
			return checkShardIsLost(ctx, cluster, route)
		})
	}
	if err := probes.Wait(); err != nil {
		return nil, err
	}
	return &FilledSource{Source: cluster, LostRoutes: routes, earlier: earlier}, nil
}

// checkShardIsLost keeps a mistyped ID from rolling back a range whose data still exists.
func checkShardIsLost(ctx context.Context, cluster Source, route *pb.Route) error {
	deadline := time.Now().Add(minOutageDuration)
	for {
		isLastProbe := !time.Now().Before(deadline)
		if err := checkNoReplicaServes(ctx, cluster, route); err != nil || isLastProbe {
			return err
		}
		select {
		case <-time.After(probeInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func checkNoReplicaServes(ctx context.Context, cluster Source, route *pb.Route) error {
	// An unbounded range holds every home, so no lock makes a shard that serves look unavailable.
	request := &pb.ReadShardRequest{Start: route.Shard.Start, LostShards: []*pb.Shard{{}}}
	for _, node := range listReplicaNodes([]*pb.Route{route}) {
		err := cluster.ReadShard(ctx, node, request, func(*pb.ReadShardResponse) error {
			return status.Errorf(codes.FailedPrecondition, "shard %d is not lost: node %d serves its keys", route.Shard.Id, node)
		})
		if !adminclient.IsTransient(err) {
			return err
		}
	}
	return nil
}

// GetFillTime returns the time before which the lost ranges have every acknowledged write.
func (s *FilledSource) GetFillTime() time.Time { return s.earlier.Manifest.StartedAt }

// listLostRanges returns the keys that source does not read from the cluster.
func listLostRanges(source Source) (lost keys.RangeSet) {
	if filled, isFilled := source.(*FilledSource); isFilled {
		for _, route := range filled.LostRoutes {
			lost = lost.Add(route.Shard.Range())
		}
	}
	return lost
}

// findLostRoute returns nil unless key is in a lost shard.
func (s *FilledSource) findLostRoute(key []byte) *pb.Route {
	for _, route := range s.LostRoutes {
		if route.Shard.Range().Contains(key) {
			return route
		}
	}
	return nil
}

// errLockedKeysUnnamed ends a read at the first message of a node of v0.5.0.
var errLockedKeysUnnamed = errors.New("the node names no locked keys")

// readSurvivingShard sets NamesLockedKeys in the first message if every key that may lack an acknowledged write is among the locked keys.
func (s *FilledSource) readSurvivingShard(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error) error {
	pastLocks, hasBegun := request.CloneVT(), false
	for _, route := range s.LostRoutes {
		pastLocks.LostShards = append(pastLocks.LostShards, route.Shard)
	}
	err := s.Source.ReadShard(ctx, node, pastLocks, func(message *pb.ReadShardResponse) error {
		if hasBegun = hasBegun || message.NamesLockedKeys; !hasBegun {
			return errLockedKeysUnnamed
		}
		return visit(message)
	})
	if !errors.Is(err, errLockedKeysUnnamed) {
		return err
	}
	// Without lost shards, every release waits until the earlier locks are gone, so a read that begins has no locked key.
	err = s.Source.ReadShard(ctx, node, request, func(message *pb.ReadShardResponse) error {
		message.NamesLockedKeys, hasBegun = true, true
		return visit(message)
	})
	if hasBegun || !adminclient.IsTransient(err) {
		return err
	}
	return s.Source.ReadShard(ctx, node, pastLocks, visit)
}

// ReadShard implements Source.
func (s *FilledSource) ReadShard(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error) error {
	lost := s.findLostRoute(request.Start)
	if lost == nil {
		return s.readSurvivingShard(ctx, node, request, visit)
	}
	shard := lost.Shard.CloneVT()
	// The results since the earlier backup are lost, although their writes may have changed surviving shards.
	header := &pb.ReadShardResponse{Shard: shard, LacksIdempotencyResults: true, NamesLockedKeys: true}
	if shard.End = shard.Range().Intersect(keys.Range{End: request.End}).End; s.earlier == nil {
		return visit(header)
	}
	// The earlier backup has other boundaries if shards have split or merged since.
	span := keys.Range{Start: request.Start, End: header.Shard.End}
	var pieces []Piece
	for _, piece := range s.earlier.Manifest.Pieces {
		if overlap := span.Intersect(piece.GetRange()); overlap.Contains(overlap.Start) {
			pieces, header.LastVersion = append(pieces, piece), max(header.LastVersion, uint64(piece.LastVersion))
			header.NamesLockedKeys = header.NamesLockedKeys && !s.earlier.Manifest.mayHaveUnnamedLockedKeys(piece)
			header.LockedKeys = append(header.LockedKeys, slices.DeleteFunc(slices.Clone(piece.LockedKeys), func(key []byte) bool { return !span.Contains(key) })...)
		}
	}
	if err := visit(header); err != nil {
		return err
	}
	for _, descriptor := range pieces {
		if err := piece.Read(ctx, s.earlier.store, &descriptor, func(next *pb.LoadRequest, _ int) error {
			for _, result := range next.IdempotencyResults {
				// Undone writes that begin before span can extend into it.
				if step := kv.DecodeUndoneWrites(result); step != nil && !span.Contains(result.Partition) && step.Fence.Range().Overlaps(span) {
					moved := result.CloneVT()
					moved.Partition = span.Start
					if err := visit(&pb.ReadShardResponse{IdempotencyResults: []*pb.IdempotencyResult{moved}}); err != nil {
						return err
					}
				}
			}
			return visit(&pb.ReadShardResponse{
				Records: slices.DeleteFunc(next.Records, func(record *pb.Record) bool { return !span.Contains(record.Key) }),
				IdempotencyResults: slices.DeleteFunc(next.IdempotencyResults, func(result *pb.IdempotencyResult) bool {
					return !span.Contains(result.Partition)
				}),
			})
		}); err != nil {
			return fmt.Errorf("fill from %s: %w", s.earlier.store, err)
		}
	}
	return nil
}
