package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/piece"
)

// createBackupOfSections returns a backup of one piece with several sections, whose blocks need two loads each.
func createBackupOfSections(t *testing.T) (*fakeCluster, *Verified) {
	source := newFakeCluster()
	for _, key := range "abcdefghijklmnopqrstuvwxyz" {
		source.putValue(string(key), strings.Repeat(string(key), 700<<10))
	}
	directory, _ := createBackup(t, source)
	verified, err := Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
	require.Len(t, verified.sections, 3)
	return source, verified
}

func TestResumedRestoreCompletesAfterConflictsTookVersions(t *testing.T) {
	source, verified := createBackupOfSections(t)
	for loadCount := 3; loadCount < 20; loadCount += 4 {
		target := newFakeCluster("b", "c", "n")
		target.beforeLoad = failAfter(loadCount)
		require.Error(t, verified.Restore(t.Context(), target, new(Progress)))
		target.beforeLoad = failAfter(1000)
		target.split("t")
		for start := range target.lastVersions {
			target.lastVersions[start] += 1 << 40
		}
		var progress Progress
		require.NoError(t, verified.Resume(t.Context(), target, &progress))
		require.True(t, maps.Equal(source.getValues(), target.getValues()))
		require.EqualValues(t, len(source.records), progress.RecordCount.Load())
		require.Empty(t, target.marks)
	}
}

func TestRestoreWritesNoBlockThatChangedAfterVerification(t *testing.T) {
	source, verified := createBackupOfSections(t)
	file, err := os.OpenFile(filepath.Join(verified.store.String(), verified.Manifest.Pieces[0].File), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("?"), 12<<20)
	require.NoError(t, errors.Join(err, file.Close()))
	target := newFakeCluster()
	require.ErrorIs(t, verified.Restore(t.Context(), target, new(Progress)), ErrCorrupt)
	delete(target.records, verified.getMarkerKey())
	for key, record := range target.records {
		require.True(t, hasEqualContent(source.records[key], record), key)
	}
}

func TestRestoreCoversTheRestOfTheWindowOfMissingResults(t *testing.T) {
	_, complete := createVerifiedBackup(t)
	require.Zero(t, complete.getMissingResultsDuration())
	complete.Manifest.FormatVersion, complete.Manifest.StartedAt = formatVersionWithoutResults, time.Now().Add(-time.Hour)
	replaceManifest(t, complete)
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

func TestMergedBackupIsRestoredAndResumed(t *testing.T) {
	source, stored := createVerifiedBackup(t)
	merged := newMergedBackup(stored.Manifest, true, func(ctx context.Context, descriptor *Piece, visit piece.BlockVisitor) error {
		return piece.Read(ctx, stored.store, descriptor, visit)
	})
	target := newFakeCluster("e")
	require.Error(t, merged.Restore(interruptAt(t, target, "d", true), target, new(Progress)))
	require.NoError(t, merged.Resume(t.Context(), target, new(Progress)))
	require.Equal(t, source.getValues(), target.getValues())
	require.Len(t, target.results, 1)
}
