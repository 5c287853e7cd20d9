package backup

import (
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
