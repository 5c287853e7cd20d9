package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func replaceManifest(t *testing.T, changed *Verified) {
	require.NoError(t, changed.store.Delete(t.Context(), manifestName))
	require.NoError(t, writeManifest(t.Context(), changed.store, changed.Manifest))
}

func TestRestoreAssumesMissingResultsInPerShardBackupOfEarlierRelease(t *testing.T) {
	_, created := createVerifiedBackup(t)
	created.Manifest.IsConsistent, created.Manifest.HasCheckedResults = false, true
	replaceManifest(t, created)
	path := filepath.Join(created.store.String(), manifestName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	getMissingDuration := func() time.Duration {
		verified, err := Verify(t.Context(), created.store.String(), new(Progress))
		require.NoError(t, err)
		target := newFakeCluster()
		require.NoError(t, verified.Restore(t.Context(), target, new(Progress)))
		return target.missingResultsDuration
	}
	require.Zero(t, getMissingDuration())

	// 729ebc2 writes the same manifest, with the same digest, without the field.
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), `"results_checked": true,`, "", 1)), fileMode))
	require.Greater(t, getMissingDuration(), 5*time.Minute)
}

func TestResumedBackupOfEarlierReleaseMayLackResults(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		directory := t.TempDir()
		if isResumed {
			header := `{"format_version":2,"cluster_id":"cluster","started_at":"2026-01-01T00:00:00Z"}`
			require.NoError(t, os.WriteFile(filepath.Join(directory, progressFileName), []byte(header), fileMode))
		}
		unfinished, err := openUnfinishedBackup(t.Context(), directory, "cluster", CreateOptions{PerShard: true, Resume: true})
		require.NoError(t, err)
		require.NoError(t, unfinished.saveProgress(t.Context()))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "empty.piece"), nil, fileMode))
		require.NoError(t, unfinished.addPiece(t.Context(), Piece{File: "empty.piece"}))
		manifest, err := unfinished.finish(t.Context())
		unfinished.close()
		require.NoError(t, err)
		require.Equal(t, !isResumed, manifest.HasAllIdempotencyResults())
	}
}
