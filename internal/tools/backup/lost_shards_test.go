package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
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
