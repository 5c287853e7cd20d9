package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadCheckpointRefusesNewerFormat(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoint")
	require.NoError(t, (&checkpoint{FormatVersion: checkpointVersion + 1}).save(path))
	_, err := readCheckpoint(path, "cluster", false)
	require.ErrorContains(t, err, "is not an import checkpoint of format version 1")
}

func TestCheckpointOverwritesNoOtherFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "orders")
	require.NoError(t, os.WriteFile(path+".tmp", []byte(firstLine), fileMode))
	require.NoError(t, (&checkpoint{FormatVersion: checkpointVersion}).save(path))
	content, err := os.ReadFile(path + ".tmp")
	require.NoError(t, err)
	require.Equal(t, []byte(firstLine), content)
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 2)
}
