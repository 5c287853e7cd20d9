package backup

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

const (
	firstLine  = `{"key":"a","value":"1","version":1}` + "\n"
	secondLine = `{"key":"b","value":"2","version":2}` + "\n"
)

// Whatever the checkpoint holds, an import that reports no omission has written every line.
func FuzzImportCheckpoint(f *testing.F) {
	f.Add([]byte(`{"format_version":4,"cluster_id":"cluster","generation":"7"}`))
	f.Add([]byte(`{"format_version":3,"cluster_id":"cluster","byte_count":36}`))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "checkpoint")
		require.NoError(t, os.WriteFile(path, data, fileMode))
		omissions, err := Import(t.Context(), cluster, strings.NewReader(firstLine+secondLine), ImportOptions{CheckpointPath: path}, new(Progress))
		if err == nil {
			require.Len(t, cluster.records, 2-int(omissions.MissingCount))
			return
		}
		require.Empty(t, cluster.records)
		kept, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, data, kept)
	})
}

// Whatever a resumed export accepts, it keeps the file's whole lines before its last partition and appends the rest.
func FuzzResumeExport(f *testing.F) {
	marker, err := json.Marshal(unfinishedExport{FormatVersion: unfinishedExportVersion, ClusterID: newFakeCluster().ClusterID()})
	require.NoError(f, err)
	f.Add([]byte(firstLine+secondLine[:9]), marker)
	f.Add([]byte(firstLine+secondLine), marker)
	f.Add([]byte(firstLine), []byte{})
	f.Fuzz(func(t *testing.T, content, marker []byte) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "export")
		cluster.putValue("a", "1")
		cluster.putValue("b", "2")
		require.NoError(t, os.WriteFile(path, content, fileMode))
		if len(marker) > 0 {
			require.NoError(t, os.WriteFile(path+UnfinishedExportSuffix, marker, fileMode))
		}
		resumeErr := ExportFile(t.Context(), cluster, keys.Range{}, path, true, new(Progress))
		exported, err := os.ReadFile(path)
		require.NoError(t, err)
		if resumeErr != nil {
			require.Equal(t, string(content), string(exported))
			return
		}
		lines := slices.Collect(bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]))
		getPartition := func(index int) string {
			record, _ := recordjson.ParseRecord(lines[index])
			return string(keys.Partition([]byte(record.Key)))
		}
		keptCount := len(lines)
		for keptCount > 0 && getPartition(keptCount-1) == getPartition(len(lines)-1) {
			keptCount--
		}
		appended, isKept := bytes.CutPrefix(exported, bytes.Join(lines[:keptCount], nil))
		require.True(t, isKept)
		var lastKept client.Record
		if keptCount > 0 {
			lastKept, _ = recordjson.ParseRecord(lines[keptCount-1])
		}
		var expected bytes.Buffer
		require.NoError(t, Export(t.Context(), cluster, keys.Range{Start: keys.Successor([]byte(lastKept.Key))}, &expected, new(Progress)))
		require.Equal(t, expected.String(), string(appended))
		if len(marker) == 0 {
			require.Equal(t, firstLine+secondLine, string(exported))
		}
	})
}
