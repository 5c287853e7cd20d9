//go:build linux && (amd64 || arm64)

package diskio

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openSaturatedLog(t *testing.T, path string) *logWriter {
	file, err := NewScheduler(vfs.Default, 0).OpenReadWrite(path, LogCategory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	writer := file.(*logWriter)
	writer.hasIdleCore = func() bool { return false }
	return writer
}

func TestSyncThreadWritesEachBatchDespiteCollections(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	writer := openSaturatedLog(t, path)
	var expected []byte
	for index := range 20 {
		batch := bytes.Repeat([]byte{byte(index)}, 1000*index+1)
		count, err := writer.WriteAt(batch, int64(len(expected)))
		require.NoError(t, err)
		require.Len(t, batch, count)
		require.True(t, writer.isSynced)
		require.NoError(t, writer.SyncData())
		expected = append(expected, batch...)
		runtime.GC()
	}
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, stored)
}

func TestSyncThreadReportsFailedWrite(t *testing.T) {
	_, err := openSaturatedLog(t, "/dev/full").WriteAt([]byte{1}, 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestSyncThreadReportsFailedSync(t *testing.T) {
	writer := openSaturatedLog(t, os.DevNull) // It accepts writes, but no sync.
	_, err := writer.WriteAt([]byte{1}, 0)
	require.NoError(t, err)
	require.True(t, writer.isSynced)
	require.ErrorIs(t, writer.SyncData(), syscall.EINVAL)
}
