package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
)

// restartingSource has a leader that restarts just after it has sent its first shard.
type restartingSource struct {
	*fakeCluster
	callCount int
}

func (s *restartingSource) SendsIdempotencyResults(_ context.Context, node ids.NodeID) (bool, error) {
	if node == leaderNodeID {
		if s.callCount++; s.callCount == 2 {
			return false, status.Error(codes.Unavailable, "connection refused")
		}
	}
	return true, nil
}

func TestRestartOfNodeDoesNotMarkBackupAsLackingResults(t *testing.T) {
	source, progress := &restartingSource{fakeCluster: newFakeCluster()}, new(Progress)
	source.putValue("seat", "sold")
	manifest, err := Create(t.Context(), source, t.TempDir(), CreateOptions{PerShard: true}, progress)
	require.NoError(t, err)
	require.True(t, manifest.HasAllIdempotencyResults())
	require.EqualValues(t, 1, progress.RecordCount.Load())
}
