package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

func TestResumedExportKeepsUnterminatedLineOfAnotherFile(t *testing.T) {
	const foreignLine = `{"key":"other","value":"the only copy"}`
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "export")
	require.NoError(t, cluster.Load(t.Context(), []client.Record{{Key: "a", Value: []byte("1")}}))
	for _, content := range []string{foreignLine, firstLine + foreignLine} {
		require.NoError(t, os.WriteFile(path, []byte(content), fileMode))
		require.ErrorIs(t, ExportFile(t.Context(), cluster, keys.Range{}, path, true, new(Progress)), ErrResumeMismatch)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(actual))
		require.NoFileExists(t, path+UnfinishedExportSuffix)
	}
}

func TestExportThatCannotCreateItsMarkerCreatesNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export")
	require.NoError(t, os.Mkdir(path+UnfinishedExportSuffix, 0o700))
	require.Error(t, ExportFile(t.Context(), newFakeCluster(), keys.Range{}, path, false, new(Progress)))
	require.NoFileExists(t, path)
}

func TestResumedExportTearsNoTransaction(t *testing.T) {
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "export")
	for _, key := range []string{"cart", "seat#1", "seat#2"} {
		cluster.putValue(key, "free")
	}
	require.Error(t, ExportFile(t.Context(), interruptedStore{cluster}, keys.Range{}, path, false, new(Progress)))
	interrupted, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(interrupted), "seat#1")
	require.NotContains(t, string(interrupted), "seat#2")
	cluster.applyLoad([]client.Record{{Key: "seat#1", Value: []byte("sold")}, {Key: "seat#2", Value: []byte("sold")}}, nil)
	require.NoError(t, ExportFile(t.Context(), cluster, keys.Range{}, path, true, new(Progress)))
	var expected bytes.Buffer
	require.NoError(t, Export(t.Context(), cluster, keys.Range{}, &expected, new(Progress)))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected.String(), string(actual))
}
