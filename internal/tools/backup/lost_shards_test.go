package backup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/test/knownbugs"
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

// The fake cluster, like a node of v0.5.0, never sets locked_keys, so any of its keys may lack an acknowledged write.
func TestKnownBugPartialBackupThroughOldNodeNamesNoLockedKey(t *testing.T) {
	source, directory, key := newFilledSource(t, newFakeCluster("\x40")), t.TempDir(), []byte("\x01seat")
	if source.earlier = nil; source.findLostRoute(key) != nil {
		key = key[1:]
	}
	_, err := Create(t.Context(), source, directory, CreateOptions{PerShard: true}, new(Progress))
	require.NoError(t, err)
	if _, err = openBackup(t.Context(), directory, keys.GetPartitionRange(key)); err != nil {
		require.ErrorIs(t, err, ErrPartial)
	}
	knownbugs.ExpectFailure(t, "LOSS-105", err == nil, fmt.Sprintf("opening the backup for the key %q, which may be locked, ended with: %v", key, err))
}
