package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportRefusesAndKeepsFileThatIsNotItsCheckpoint(t *testing.T) {
	for content, expectedError := range map[string]string{
		`{"format_version":5}`: "is not an import checkpoint",
		firstLine:              "is not an import checkpoint",
		`{"format_version":3,"cluster_id":"cluster","byte_count":36}`: "finish the import with the release that began it",
	} {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "checkpoint")
		require.NoError(t, os.WriteFile(path, []byte(content), fileMode))
		require.ErrorContains(t, runImport(t, cluster, strings.NewReader(firstLine), path, new(Progress)), expectedError)
		require.Empty(t, cluster.records)
		kept, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(kept))
	}
}

func TestImportResumesOnlyWithItsInputClusterAndOptions(t *testing.T) {
	cluster, other, options := newFakeCluster(), newFakeCluster(), newCheckpointOptions(t)
	other.id = "other"
	_, err := importText(interruptAt(t, cluster, "1", false), cluster, firstLine, options)
	require.Error(t, err)
	_, err = importText(t.Context(), cluster, firstLine+secondLine, options)
	require.ErrorContains(t, err, "the input differs")
	_, err = importText(t.Context(), other, firstLine, options)
	require.ErrorContains(t, err, "but this is cluster")
	_, err = importText(t.Context(), cluster, firstLine, ImportOptions{CheckpointPath: options.CheckpointPath, Overwrite: true})
	require.ErrorContains(t, err, "--overwrite=false")
	require.Empty(t, cluster.records)

	require.NoError(t, runImport(t, cluster, strings.NewReader(firstLine), options.CheckpointPath, new(Progress)))
	entries, err := os.ReadDir(filepath.Dir(options.CheckpointPath))
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestCheckpointOfFinishedImportWritesNothing(t *testing.T) {
	cluster, options := newFakeCluster(), newCheckpointOptions(t)
	_, err := importText(interruptAt(t, cluster, "1", false), cluster, firstLine, options)
	require.Error(t, err)
	require.NoError(t, runImport(t, cluster, strings.NewReader(firstLine), "", new(Progress)))
	cluster.deleteKey("a")
	for range 2 {
		omissions, err := importText(t.Context(), cluster, firstLine, options)
		require.NoError(t, err)
		require.Equal(t, Omissions{MissingCount: 1}, omissions)
		require.Empty(t, cluster.records)
	}
}
