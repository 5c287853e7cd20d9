package database

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
)

func formatRowKey(index int) string { return fmt.Sprintf("dseat/event-000042/section-%08d#", index) }

// openTables returns a database with one table for each row, and a state row for each tenth, as flushes leave them.
func openTables(t testing.TB, fs vfs.FS, directory string, tableCount int) *DB {
	db, err := newShared(t, fs).Open(directory, Mode{Create: true})
	require.NoError(t, err)
	t.Cleanup(db.CloseUnused)
	for index := range tableCount {
		if ingestRows(t, db, "row", formatRowKey(index)); index%10 == 0 {
			ingestRows(t, db, fmt.Sprint(index), string(keys.StateKey()))
		}
	}
	return db
}

func cutEvenly(t testing.TB, db *DB, directory string, tableCount, childCount int) {
	require.NoError(t, db.RunCuts(func(cutter *Cutter) error {
		for index := range childCount {
			span := keys.Span{Start: []byte(formatRowKey(index * tableCount / childCount)), End: []byte(formatRowKey((index + 1) * tableCount / childCount))}
			child, err := cutter.Cut(fmt.Sprint(directory, index), []keys.Span{span}, func([]byte) error { return nil })
			require.NoError(t, err)
			child.CloseUnused()
		}
		return nil
	}))
}

// BenchmarkCut cuts the children in turn, on the disk of the temporary directory.
func BenchmarkCut(b *testing.B) {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, tableCount := range []int{4, 500, 4000} {
		db := openTables(b, vfs.Default, filepath.Join(b.TempDir(), "parent"), tableCount)
		for _, childCount := range []int{2, 27, 64} {
			b.Run(fmt.Sprintf("tables=%d/children=%d", tableCount, childCount), func(b *testing.B) {
				start := readCPUTime()
				for b.Loop() {
					cutEvenly(b, db, filepath.Join(b.TempDir(), "child"), max(tableCount, childCount), childCount)
				}
				b.ReportMetric((readCPUTime()-start).Seconds()*1000/float64(b.N), "CPU-ms/op")
			})
		}
	}
}

type manifestReadCounter struct {
	vfs.FS
	byteCount int64
}

func (c *manifestReadCounter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if info, err := c.Stat(name); err == nil && strings.Contains(name, "MANIFEST-") {
		c.byteCount += info.Size()
	}
	return c.FS.Open(name, options...)
}

func TestChildrenTogetherDecodeEachTableOnce(t *testing.T) {
	const tableCount = 320
	fs := &manifestReadCounter{FS: vfs.NewMem()}
	db := openTables(t, fs, "/parent", tableCount)
	measureCut := func(childCount int) int64 {
		fs.byteCount = 0
		cutEvenly(t, db, fmt.Sprintf("/%d-", childCount), tableCount, childCount)
		return fs.byteCount
	}
	require.Less(t, measureCut(32), 2*measureCut(1))
}

// The shared index lists a table that the source has since dropped, and whose number exceeds all others.
func TestChildGivesNoNumberOfSharedIndexToNewFile(t *testing.T) {
	db := openTables(t, vfs.NewMem(), "/parent", 1)
	levels, err := db.pebble.SSTables()
	require.NoError(t, err)
	dropped := slices.Concat(levels...)[0]
	dropped.BackingSSTNum = 1000
	db.lastIndex.replace(db.TableLoader.NewIndex("/parent", [][]pebble.SSTableInfo{{dropped}}, nil))
	require.NoError(t, db.RunCuts(func(cutter *Cutter) error {
		child, err := cutter.Cut("/child", []keys.Span{{Start: []byte("e"), End: []byte("f")}}, func([]byte) error { return nil })
		require.NoError(t, err)
		defer child.CloseUnused()
		ingestRows(t, child, "row", "e")
		tables, err := child.listTables()
		require.Greater(t, tables[slices.IndexFunc(tables, func(table leveledTable) bool { return table.getSpan().Contains([]byte("e")) })].BackingSSTNum, dropped.BackingSSTNum)
		return err
	}))
}
