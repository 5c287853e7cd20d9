package database

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
	"github.com/finchline/splitkv/internal/storage/tableindex"
)

func newShared(t testing.TB, fs vfs.FS) *Shared {
	runtime := sim.NewScheduler(1).NewProcess("node")
	return &Shared{
		FS: health.NewHaltingFS(fs, func(err error) { t.Error(err) }), Runtime: runtime, Logger: slog.New(slog.DiscardHandler),
		Tables: tablefile.NewFactory(nil), TableLoader: tableindex.NewLoader(fs, runtime, 1<<20, 100),
		CompactionBudget: compaction.NewBudget(runtime, 1), Deterministic: true,
	}
}

func openDB(t *testing.T) *DB {
	db, err := newShared(t, vfs.NewMem()).Open("/parent", Mode{Create: true})
	require.NoError(t, err)
	t.Cleanup(db.CloseUnused)
	return db
}

func ingestRows(t testing.TB, db *DB, value string, rowKeys ...string) {
	path := db.directory + "-table"
	writer, err := db.Tables.Create(db.FS, path)
	require.NoError(t, err)
	for _, key := range rowKeys {
		require.NoError(t, writer.Add([]byte(key), []byte(value)))
	}
	require.NoError(t, writer.Close())
	require.NoError(t, db.Ingest([]string{path}))
}

func listRowsAndRelease(t *testing.T, view *View) (rows []string) {
	defer view.ReleaseBlocking()
	require.NoError(t, view.Scan(tablefile.RowSpan, func(key, value []byte) bool {
		rows = append(rows, string(key)+"="+string(value))
		return true
	}))
	return rows
}

func TestViewShowsNoLaterIngestion(t *testing.T) {
	db := openDB(t)
	ingestRows(t, db, "old", "a")
	view := db.NewView()
	renewed := view.Renew()
	ingestRows(t, db, "new", "a", "b")
	require.Nil(t, view.Renew())
	require.Equal(t, []string{"a=old"}, listRowsAndRelease(t, view))
	require.Equal(t, []string{"a=old"}, listRowsAndRelease(t, renewed))
	require.Equal(t, []string{"a=new", "b=new"}, listRowsAndRelease(t, db.NewView()))
}

func TestCompactionCompressesOnShortDiskAfterContentionEnds(t *testing.T) {
	measureCompactionGrowth := func(freeBytes int64) float64 {
		db, isContended := openDB(t), true
		db.Tables = tablefile.NewFactory(func() bool { return isContended })
		ingestRows(t, db, strings.Repeat("old", 10_000), "a", "b", "c")
		ingestRows(t, db, "", "b")
		isContended = false
		db.UpdateStats()
		inputBytes := db.GetFileBytes()
		db.CompactionBudget.Update(freeBytes)
		db.Compactions.SetFiles(compaction.Files{Depth: compaction.DueDepth})
		require.NoError(t, db.pebble.Compact(t.Context(), []byte("a"), []byte("d"), false))
		db.UpdateStats()
		return float64(db.GetFileBytes()) / float64(inputBytes)
	}
	require.Less(t, measureCompactionGrowth(700<<20), 1.0)
	require.Greater(t, measureCompactionGrowth(100<<30), 1.0, "an idle disk with spare space needs no compression")
}

func TestCutHoldsItsSpansIfItsStateIsAccepted(t *testing.T) {
	db, spans := openDB(t), []keys.Span{{Start: []byte("b"), End: []byte("c")}}
	ingestRows(t, db, "row", "a", "b", "c")
	ingestRows(t, db, "state", string(keys.StateKey()))
	var child *DB
	require.NoError(t, db.RunCuts(func(cutter *Cutter) error {
		_, err := cutter.Cut("/refused", spans, func(state []byte) error { return errors.New(string(state)) })
		require.EqualError(t, err, "state")
		child, err = cutter.Cut("/child", spans, func([]byte) error { return nil })
		return err
	}))
	require.Equal(t, []string{"b=row"}, listRowsAndRelease(t, child.NewView()))
	child.CloseUnused()
	require.ErrorIs(t, child.Use(func() error { return nil }), health.ErrClosed)
}
