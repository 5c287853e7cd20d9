package backup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// leaderlessSource serves no shard until electionTime.
type leaderlessSource struct {
	Source
	electionTime time.Time
}

func (s leaderlessSource) ReadShard(_ context.Context, _ ids.NodeID, _ *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error) error {
	if time.Now().Before(s.electionTime) {
		return status.Error(codes.Unavailable, "the shard has no leader")
	}
	return visit(&pb.ReadShardResponse{})
}

func TestShardInElectionDoesNotCountAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		route := &pb.Route{Shard: &pb.Shard{Id: 2, Replicas: []*pb.Replica{{NodeId: 1}}}}
		checkOutage := func(duration time.Duration) error {
			return checkShardIsLost(t.Context(), leaderlessSource{electionTime: time.Now().Add(duration)}, route)
		}
		require.ErrorContains(t, checkOutage(7*time.Second), "shard 2 is not lost")
		require.NoError(t, checkOutage(time.Hour))
	})
}

// lockedSource reports lockedKey to a read that names lost shards.
type lockedSource struct {
	Source
	lockedKey []byte
}

func (s lockedSource) ReadShard(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error) error {
	return s.Source.ReadShard(ctx, node, request, func(message *pb.ReadShardResponse) error {
		if len(request.LostShards) > 0 && message.Shard != nil && message.Shard.Range().Contains(s.lockedKey) {
			message.LockedKeys = [][]byte{s.lockedKey}
		}
		return visit(message)
	})
}

func TestBackupNamesKeysThatLostShardKeepsLocked(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		source, directory := newFilledSource(t, newFakeCluster("\x40")), t.TempDir()
		lockedKey, otherKey := []byte("\x01seat"), []byte("\x01zone")
		if source.findLostRoute(lockedKey) != nil {
			lockedKey, otherKey = lockedKey[1:], otherKey[1:]
		}
		if source.Source = (lockedSource{source.Source, lockedKey}); isPartial {
			source.earlier = nil
		}
		_, err := Create(t.Context(), source, directory, CreateOptions{PerShard: true}, new(Progress))
		require.NoError(t, err)
		opened, err := openBackup(t.Context(), directory, keys.GetPartitionRange(otherKey))
		require.NoError(t, err)
		require.Equal(t, [][]byte{lockedKey}, opened.Manifest.ListLockedKeys())
		require.False(t, opened.Manifest.HasAllIdempotencyResults())
		_, err = openBackup(t.Context(), directory, keys.GetPartitionRange(lockedKey))
		require.Equal(t, isPartial, errors.Is(err, ErrPartial))
	}
}

// oldNodeSource names no locked keys, like a node of v0.5.0. It reads the shard of lockedKey only past the locks of lost shards.
type oldNodeSource lockedSource

func (s oldNodeSource) ReadShard(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error) error {
	return s.Source.ReadShard(ctx, node, request, func(message *pb.ReadShardResponse) error {
		if len(request.LostShards) == 0 && message.Shard != nil && message.Shard.Range().Contains(s.lockedKey) {
			return status.Error(codes.Unavailable, "a transaction kept its locks")
		}
		message.NamesLockedKeys = false
		return visit(message)
	})
}

func TestBackupNamesRangeWhoseOldNodeHasLockedKeys(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		cluster, directory := newFakeCluster("\x40", "t"), t.TempDir()
		source, locked := newFilledSource(t, cluster), keys.Range{Start: []byte("\x40"), End: []byte("t")}
		cluster.putValue("seat", "free")
		cluster.putValue("zone", "1")
		if source.Source = (oldNodeSource{cluster, []byte("seat")}); isPartial {
			source.earlier = nil
		}
		manifest, err := Create(t.Context(), source, directory, CreateOptions{PerShard: true}, new(Progress))
		require.NoError(t, err)
		require.Equal(t, formatVersionWithLockedKeys, manifest.FormatVersion)
		require.Equal(t, []int{1, 1}, []int{manifest.Pieces[1].RecordCount, manifest.Pieces[2].RecordCount})
		opened, err := openBackup(t.Context(), directory, keys.GetPartitionRange([]byte("zone")))
		require.NoError(t, err)
		require.Equal(t, keys.RangeSet{locked}, opened.Manifest.ListLockedRangesIn(keys.Range{}))
		_, err = openBackup(t.Context(), directory, keys.GetPartitionRange([]byte("seat")))
		require.Equal(t, isPartial, errors.Is(err, ErrPartial))
	}
}

func TestPartialBackupByOldCommandMayHaveLockedKeysInEachPiece(t *testing.T) {
	source := newFilledSource(t, newFakeCluster("\x40"))
	source.earlier = nil
	manifest, err := Create(t.Context(), source, t.TempDir(), CreateOptions{PerShard: true}, new(Progress))
	require.NoError(t, err)
	require.Equal(t, formatVersionWithGaps, manifest.FormatVersion)
	require.Empty(t, manifest.ListLockedRangesIn(keys.Range{}))

	manifest.HasCheckedLocks = false
	seat := keys.GetPartitionRange([]byte("seat"))
	require.Equal(t, manifest.SHA256, manifest.computeDigest())
	require.Equal(t, keys.RangeSet{seat}, manifest.ListLockedRangesIn(keys.GetPartitionRange([]byte("\x01")), seat))
	require.NoError(t, manifest.checkCovers(seat))
}
