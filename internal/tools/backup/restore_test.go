package backup

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// killedStore applies only two records of its command's first load of several records, and then cancels the command.
type killedStore struct {
	*fakeCluster
	cancel context.CancelFunc
}

func (s killedStore) LoadEach(ctx context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	if len(records) == 1 {
		return s.fakeCluster.LoadEach(ctx, records, expectedVersions)
	}
	s.applyLoad(records[:2], expectedVersions)
	s.cancel()
	return slices.Repeat([]client.LoadResult{{Outcome: pb.Outcome_OUTCOME_UNKNOWN}}, len(records)), &client.UnknownError{}
}

func TestResumedRestoreCompletesAfterConflictsTookVersions(t *testing.T) {
	source, target := newFakeCluster(), newFakeCluster()
	for _, key := range "abcdef" {
		source.putValue(string(key), strings.Repeat("x", 400<<10))
	}
	directory, _ := createBackup(t, source)
	verified, err := Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.Error(t, verified.Restore(ctx, killedStore{target, cancel}, new(Progress)))
	target.lastVersions[""] += 10_000_000
	require.NoError(t, verified.Resume(t.Context(), target, new(Progress)))
	require.Equal(t, source.getValues(), target.getValues())
}

func TestRestoreCoversTheRestOfTheWindowOfMissingResults(t *testing.T) {
	_, complete := createVerifiedBackup(t)
	require.Zero(t, complete.getMissingResultsDuration())
	complete.Manifest.FormatVersion, complete.Manifest.StartedAt = formatVersionWithoutResults, time.Now().Add(-time.Hour)
	require.NoError(t, writeManifest(t.Context(), complete.store, complete.Manifest))
	for age, expected := range map[time.Duration]time.Duration{
		-time.Hour: pb.IdempotencyWindow, 4 * time.Minute: 6 * time.Minute, 11 * time.Minute: 0, 2 * time.Hour: pb.IdempotencyWindow,
	} {
		require.NoError(t, os.Chtimes(filepath.Join(complete.store.String(), manifestName), time.Time{}, time.Now().Add(-age)))
		verified, err := Verify(t.Context(), complete.store.String(), new(Progress))
		require.NoError(t, err)
		target := newFakeCluster()
		require.NoError(t, verified.Restore(t.Context(), target, new(Progress)))
		require.InDelta(t, expected, target.missingResultsDuration, float64(time.Minute))
	}
}
