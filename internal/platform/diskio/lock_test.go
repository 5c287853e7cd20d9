package diskio

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyHeldLockIsReportedAsInUse(t *testing.T) {
	fs := vfs.NewMem()
	_, err := LockDataDirectory(fs, "data/LOCK", "process")
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NotContains(t, err.Error(), "in use")

	require.NoError(t, fs.MkdirAll("data", 0o700))
	lock, err := LockDataDirectory(fs, "data/LOCK", "process")
	require.NoError(t, err)
	_, err = LockDataDirectory(fs, "data/LOCK", "process")
	require.ErrorContains(t, err, "data directory data is in use by another process")
	require.NoError(t, lock.Close())
}
