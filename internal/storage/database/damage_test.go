package database

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

func getFirstTablePath(t *testing.T, db *DB) string {
	names, err := db.listLiveTables()
	require.NoError(t, err)
	return db.FS.PathJoin(db.directory, names[0])
}

func TestVerificationFindsMissingTable(t *testing.T) {
	db := openDB(t)
	ingestRows(t, db, "row", "a")
	require.NoError(t, db.FS.Remove(getFirstTablePath(t, db)))
	require.True(t, health.IsCorruption(db.VerifyFiles([]keys.Span{tablefile.RowSpan})))
}

func TestLargeDamagedBlockNeverReachesPebble(t *testing.T) {
	db, spans := openDB(t), []keys.Span{tablefile.RowSpan}
	ingestRows(t, db, strings.Repeat("x", 64<<10), "a", "b", "c") // ingestion caches the first and last blocks
	require.NoError(t, db.VerifyFiles(spans))
	file, err := db.FS.OpenReadWrite(getFirstTablePath(t, db), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("y"), 120<<10)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	view := db.NewView()
	defer view.ReleaseBlocking()
	for _, err := range []error{view.Get([]byte("b"), func([]byte) { t.Error("the value was served") }), db.VerifyFiles(spans)} {
		require.True(t, health.IsCorruption(err))
		// Pebble's own error, which follows its search for a flipped bit, names no offset.
		require.Regexp(t, `at offset \d+: crc32c checksum mismatch`, err)
	}
	require.True(t, db.Health.HasBadBlock.Load())
}
