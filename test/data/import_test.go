package data_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/harness"
)

func TestImportKeepsNewerRecords(t *testing.T) {
	cluster := startCluster(t, 3)
	path := writeFile(t, `{"key":"seat#1","value":"held","expires_at":"2020-01-02T03:04:05Z"}
{"key":"seat#2","value":"held"}
{"key":"seat#3","value":"free"}
`)
	requireValue := func(key, expected string) {
		t.Helper()
		require.Equal(t, expected+"\n", harness.RunOn(t, cluster, "get", key).RequireSuccess(t))
	}
	harness.RunOn(t, cluster, "put", "seat#1", "sold").RequireSuccess(t)
	harness.RunOn(t, cluster, "put", "seat#2", "sold").RequireSuccess(t)
	harness.RunOn(t, cluster, "import", path).RequireFailure(t, exitConflict, `kept 1 existing records that differ from the input, such as "seat#2"`)
	requireValue("seat#1", "sold")
	requireValue("seat#2", "sold")
	requireValue("seat#3", "free")

	summary := decodeObject(t, harness.RunOn(t, cluster, "import", path, "--overwrite", "-o", "json").RequireSuccess(t))
	require.Equal(t, []any{2.0, 1.0}, []any{summary["record_count"], summary["expired_count"]})
	requireValue("seat#1", "sold")
	requireValue("seat#2", "held")
	require.Contains(t, harness.RunOn(t, cluster, "import", path).RequireSuccess(t), "skipped 1 expired")
}

func TestSourceVersionMatchesNoKeyAfterImport(t *testing.T) {
	var splitKeys []string
	for index := range 20 {
		splitKeys = append(splitKeys, fmt.Sprintf("seat/%02d", index))
	}
	source, target := startCluster(t, 1, splitKeys...), startCluster(t, 3, splitKeys...)
	splitAt(t, target, "ticket")
	harness.RunOn(t, source, "put", "order", "paid").RequireSuccess(t)
	harness.RunOn(t, target, "import", writeFile(t, harness.RunOn(t, source, "export").RequireSuccess(t))).RequireSuccess(t)

	sourceStore, targetStore := connect(t, source.Endpoints()...), connect(t, target.Endpoints()...)
	for _, key := range append(splitKeys, "ticket") {
		sourceVersion, err := sourceStore.Put(t.Context(), key, []byte("cart 1"))
		require.NoError(t, err)
		targetVersion, err := targetStore.Put(t.Context(), key, []byte("cart 2"), client.IfAbsent())
		require.NoError(t, err)
		require.Greater(t, targetVersion, sourceVersion+1<<35, key)
	}
}

func TestConditionalLoadKeepsRecordsBeyondOneFetch(t *testing.T) {
	store := connect(t, startCluster(t, 1, "key/15").Endpoints()...)
	var existing, loaded []client.Record
	var expectedKeys []string
	for index := range 30 {
		key := fmt.Sprintf("key/%02d", index)
		if loaded = append(loaded, client.Record{Key: key, Value: []byte("new")}); index%5 != 0 {
			existing, expectedKeys = append(existing, client.Record{Key: key, Value: make([]byte, 1<<20)}), append(expectedKeys, key)
		}
	}
	require.NoError(t, store.Load(t.Context(), existing))
	conflictingKeys, err := store.LoadIf(t.Context(), loaded, nil)
	require.NoError(t, err)
	require.Equal(t, expectedKeys, conflictingKeys)
	records := scanAll(t, store)
	require.Len(t, records, len(loaded))
	for index, record := range records {
		require.Equal(t, index%5 == 0, string(record.Value) == "new", record.Key)
	}
}

func TestResumeWithOtherArgumentsIsRefused(t *testing.T) {
	cluster, other := startCluster(t, 1), startCluster(t, 1)
	const lines = `{"key":"account/1","value":"a"}` + "\n" + `{"key":"cart/1","value":"c"}` + "\n"
	exported := filepath.Join(t.TempDir(), "export")
	checkpoint := writeFile(t, `{"format_version":4,"cluster_id":"other","generation":"1"}`)
	harness.RunOn(t, cluster, "import", writeFile(t, lines), "--checkpoint", checkpoint).RequireFailure(t, exitConflict, "but this is cluster")
	harness.RunOn(t, cluster, "import", writeFile(t, lines)).RequireSuccess(t)

	harness.RunOn(t, cluster, "export", "--prefix", "cart/", exported).RequireSuccess(t)
	harness.RunOn(t, cluster, "export", exported, "--resume").RequireFailure(t, exitConflict, "cannot resume")
	harness.RunOn(t, other, "export", "--prefix", "cart/", exported, "--resume").RequireFailure(t, exitConflict, "cannot resume")
	harness.RunOn(t, cluster, "export", "--prefix", "cart/", exported, "--resume").RequireSuccess(t)

	require.NoError(t, os.WriteFile(exported+".unfinished", nil, 0o600))
	harness.RunOn(t, other, "import", exported).RequireFailure(t, exitUsage, "unfinished export")
}

func TestImportReadsGzipAndNamesOtherFormats(t *testing.T) {
	cluster := startCluster(t, 1)
	const line = `{"key":"cart/1","value":"2 seats","expires_at":"2100-01-02 03:04:05+01:00"}` + "\n"
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(line))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	harness.RunOn(t, cluster, "import", writeFile(t, compressed.String()[:compressed.Len()-4])).RequireFailure(t, exitUsage, "unexpected EOF")
	harness.RunOn(t, cluster, "import", writeFile(t, compressed.String())).RequireSuccess(t)
	record, err := connect(t, cluster.Endpoints()...).Get(t.Context(), "cart/1")
	require.NoError(t, err)
	require.Equal(t, time.Date(2100, 1, 2, 2, 4, 5, 0, time.UTC), record.ExpiresAt.UTC())

	for content, expectedCause := range map[string]string{
		"key,value\ncart/1,2 seats\n":                               "CSV",
		`"key";"value"` + "\n":                                      "CSV",
		"\xff\xfe" + strings.Join(strings.Split(line, ""), "\x00"):  "UTF-16",
		"\x28\xb5\x2f\xfd\x04\x58":                                  "decompress",
		`{"key":"k","value":"","expires_at":"2100-01-02 03:04:05"}`: "time zone",
	} {
		harness.RunOn(t, cluster, "import", writeFile(t, content)).RequireFailure(t, exitUsage, expectedCause)
	}
}

func TestVersionAssignedAfterExportConflictsAfterImport(t *testing.T) {
	source, target := startCluster(t, 1), startCluster(t, 1)
	sourceStore, targetStore := connect(t, source.Endpoints()...), connect(t, target.Endpoints()...)
	_, err := sourceStore.Put(t.Context(), "seat", []byte("exported"))
	require.NoError(t, err)
	exported := harness.RunOn(t, source, "export").RequireSuccess(t)
	harness.RunOn(t, target, "import", writeFile(t, exported)).RequireSuccess(t)

	for range 3 {
		version, err := sourceStore.Put(t.Context(), "seat", []byte("later"))
		require.NoError(t, err)
		_, err = targetStore.Put(t.Context(), "seat", []byte("sold"), client.IfVersion(version))
		require.ErrorAs(t, err, new(*client.ConflictError), "version %d", version)
	}
}

func TestBadLineIsUsageErrorAndChangesNothing(t *testing.T) {
	cluster, checkpoint := startCluster(t, 1), filepath.Join(t.TempDir(), "checkpoint")
	harness.RunOn(t, cluster, "import", writeFile(t, formatLines("held", "seat")+"{\n"), "--checkpoint", checkpoint).RequireFailure(t, exitUsage, "line 2")
	require.Empty(t, harness.RunOn(t, cluster, "export").RequireSuccess(t))
	require.NoFileExists(t, checkpoint)
}
