package diskio

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReclaimSparesLinkedAndOpenFiles(t *testing.T) {
	const size = 3 * reclaimStepBytes
	fileSystem := &reclaimingFS{FS: vfs.Default}
	store, link := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Mkdir(store, 0o700))
	for _, name := range []string{"linked", "open", "unused"} {
		require.NoError(t, os.WriteFile(filepath.Join(store, name), make([]byte, size), 0o600))
	}
	require.NoError(t, os.Link(filepath.Join(store, "linked"), link))
	reader, err := os.Open(filepath.Join(store, "open"))
	require.NoError(t, err)
	defer reader.Close()

	require.NoError(t, fileSystem.RemoveAll(store))
	require.NoDirExists(t, store)
	require.Eventually(t, func() bool {
		fileSystem.mu.Lock()
		defer fileSystem.mu.Unlock()
		return !fileSystem.isRunning
	}, time.Minute, time.Millisecond)

	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Len(t, data, size)
	data, err = os.ReadFile(link)
	require.NoError(t, err)
	require.Len(t, data, size)
}
