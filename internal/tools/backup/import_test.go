package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

// newLargeInput spans several chunks, and writes each of its keys many times.
func newLargeInput() (input string, expectedValues map[string]string) {
	var lines strings.Builder
	expectedValues = map[string]string{}
	for index := 0; lines.Len() < 5<<20; index++ {
		key, value := fmt.Sprint("key", index%101), fmt.Sprintf("%010000d", index)
		fmt.Fprintf(&lines, "{\"key\": %q, \"value\": %q}\n", key, value)
		expectedValues[key] = value
	}
	return lines.String(), expectedValues
}

func (c *fakeCluster) getValues() map[string]string {
	values := map[string]string{}
	for key, record := range c.records {
		values[key] = string(record.Value)
	}
	return values
}

func TestBadLineChangesNothing(t *testing.T) {
	for _, badLine := range []string{`{"key": "b"}`, strings.Repeat(" ", 3*recordjson.MaxLineBytes)} {
		cluster := newFakeCluster()
		input := "\ufeff{\"key\":\"a\",\"value\":\"1\"}\r\n\r\n" + badLine + "\n{\"key\":\"c\",\"value\":\"3\"}\n"
		require.ErrorContains(t, runImport(t, cluster, strings.NewReader(input), "", new(Progress)), "line 3: ")
		require.Empty(t, cluster.records)
		require.Zero(t, cluster.lastVersions[""])
	}
}

func TestExportResumesFromAnyByteAndImportsBack(t *testing.T) {
	source := newFilledCluster(t, rand.New(rand.NewPCG(2, 0)), 6)
	var expected bytes.Buffer
	require.NoError(t, Export(t.Context(), source, keys.Range{}, &expected, new(Progress)))

	path := filepath.Join(t.TempDir(), "export.jsonl")
	for length := range expected.Len() + 1 {
		require.NoError(t, os.WriteFile(path, expected.Bytes()[:length], fileMode))
		require.NoError(t, ExportFile(t.Context(), source, keys.Range{}, path, true, new(Progress)))
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected.String(), string(actual))
	}
	require.ErrorIs(t, ExportFile(t.Context(), source, keys.Range{}, path, false, new(Progress)), os.ErrExist)
	require.ErrorContains(t, ExportFile(t.Context(), source, keys.Range{End: []byte{0}}, path, true, new(Progress)),
		"outside the range")

	require.NoError(t, os.WriteFile(path, []byte(`{"another": "file"}`), fileMode))
	require.ErrorContains(t, ExportFile(t.Context(), source, keys.Range{}, path, true, new(Progress)), "not part of an export")

	target := newFakeCluster()
	require.NoError(t, runImport(t, target, &expected, "", new(Progress)))
	require.Equal(t, source.getValues(), target.getValues())
	for key, record := range source.records {
		require.True(t, record.ExpiresAt.Equal(target.records[key].ExpiresAt))
	}
}

func runImport(t *testing.T, store LineStore, input io.Reader, checkpointPath string, progress *Progress) error {
	omissions, err := Import(t.Context(), store, input, ImportOptions{CheckpointPath: checkpointPath}, progress)
	if err == nil {
		require.Zero(t, omissions)
	}
	return err
}

// interruptedStore fails every scan that starts after the first page.
type interruptedStore struct{ *fakeCluster }

func (s interruptedStore) ScanSnapshotPage(ctx context.Context, start, end, _ string, _ int) (client.Page, error) {
	if start != "" {
		return client.Page{}, io.ErrUnexpectedEOF
	}
	return s.ScanPage(ctx, start, end, 2)
}

func TestInterruptedExportResumesOnlyWithItsArguments(t *testing.T) {
	source := newFilledCluster(t, rand.New(rand.NewPCG(2, 0)), 60)
	path, span := filepath.Join(t.TempDir(), "export.jsonl"), keys.Range{End: []byte{0xff}}
	require.ErrorIs(t, ExportFile(t.Context(), interruptedStore{source}, span, path, false, new(Progress)), io.ErrUnexpectedEOF)
	require.ErrorContains(t, ExportFile(t.Context(), source, keys.Range{}, path, true, new(Progress)), "an export of the range")
	other := newFakeCluster()
	other.id = "other"
	require.ErrorContains(t, ExportFile(t.Context(), other, span, path, true, new(Progress)), "an export of cluster")
	require.NoError(t, source.Load(t.Context(), source.listRecords("", "")), "the exported records may change meanwhile")
	require.NoError(t, ExportFile(t.Context(), source, span, path, true, new(Progress)))
	require.NoFileExists(t, path+UnfinishedExportSuffix)
}

func TestRepeatedImportOfRepeatedKeysReportsNoConflict(t *testing.T) {
	input, expectedValues := newLargeInput()
	cluster := newFakeCluster()
	for range 2 {
		require.NoError(t, runImport(t, cluster, strings.NewReader(input), "", new(Progress)))
		require.Equal(t, expectedValues, cluster.getValues())
	}
}

func newDamagedGzip(t *testing.T) []byte {
	var compressed bytes.Buffer
	writer, err := gzip.NewWriterLevel(&compressed, gzip.NoCompression)
	require.NoError(t, err)
	_, err = io.WriteString(writer, formatLine("seat", "cart-1")+chunkSeparator+chunkSeparator)
	require.NoError(t, errors.Join(err, writer.Close()))
	return bytes.Replace(compressed.Bytes(), []byte("cart-1"), []byte("cart-3"), 1)
}

func TestImportWritesNothingFromDamagedGzipFile(t *testing.T) {
	cluster, damaged := newFakeCluster(), newDamagedGzip(t)
	require.ErrorIs(t, runImport(t, cluster, bytes.NewReader(damaged), "", new(Progress)), gzip.ErrChecksum)
	require.Empty(t, cluster.records)
}

func TestImportVerifiesGzipPipeBeforeItWrites(t *testing.T) {
	cluster, damaged := newFakeCluster(), newDamagedGzip(t)
	require.ErrorIs(t, runImport(t, cluster, bytes.NewBuffer(damaged), "", new(Progress)), gzip.ErrChecksum)
	require.Empty(t, cluster.records)
	intact := bytes.Replace(damaged, []byte("cart-3"), []byte("cart-1"), 1)
	require.NoError(t, runImport(t, cluster, bytes.NewBuffer(intact), "", new(Progress)))
	require.Equal(t, map[string]string{"seat": "cart-1"}, cluster.getValues())
}
