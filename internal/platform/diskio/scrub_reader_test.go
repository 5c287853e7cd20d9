package diskio

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestScrubReaderReadsAnyExtent(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "table"), make([]byte, 2*scrubPieceBytes+1234)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := ScrubFS{FS: NewScheduler(vfs.Default, 0)}.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.IsType(t, &scrubReader{}, file)
	for _, extent := range [][2]int{{len(content) - 53, 53}, {0, len(content)}, {4095, 2}, {1, scrubPieceBytes}, {len(content) - 7, 8}, {len(content), 1}} {
		buffer, expected := make([]byte, extent[1]), content[extent[0]:min(extent[0]+extent[1], len(content))]
		count, err := file.ReadAt(buffer, int64(extent[0]))
		require.Equal(t, expected, buffer[:count])
		if count < len(buffer) {
			require.ErrorIs(t, err, io.EOF)
		} else {
			require.NoError(t, err)
		}
	}
}
