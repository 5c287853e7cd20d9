package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/platform/objectstore"
)

func FuzzDecodeProgress(f *testing.F) {
	const clusterID, content = "cluster", "block"
	directory := f.TempDir()
	require.NoError(f, os.WriteFile(filepath.Join(directory, "first.piece"), []byte(content), fileMode))
	var seed bytes.Buffer
	require.NoError(f, (&unfinishedBackup{
		header: progressHeader{FormatVersion: formatVersion, ClusterID: clusterID, Capture: &capturedCluster{ID: 1}},
		pieces: []Piece{{File: "first.piece", ByteCount: len(content)}, {Start: []byte("m"), ByteCount: 1}},
	}).encodeProgress(&seed))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		backup := &unfinishedBackup{target: &target{Store: objectstore.Directory(directory)}}
		if pieces, err := backup.decodeProgress(data, clusterID, false); err != nil || backup.adoptPieces(t.Context(), pieces) != nil {
			return
		}
		require.Equal(t, clusterID, backup.header.ClusterID)
		require.NotNil(t, backup.header.Capture)
		for _, piece := range backup.pieces {
			require.Equal(t, "first.piece", filepath.Clean(piece.File), "only that piece has a file")
			require.Equal(t, len(content), piece.ByteCount)
		}
	})
}
