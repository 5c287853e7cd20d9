package rowtable

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/memtable"
)

// countingFile counts 100 KiB for each row.
type countingFile struct{ byteCount int64 }

func (f *countingFile) Add(_, _ []byte) error { f.byteCount += 100 << 10; return nil }
func (f *countingFile) ByteCount() int64      { return f.byteCount }
func (f *countingFile) Finish() error         { return nil }

func writeRandomRows(t *testing.T, w *Writer, random *rand.Rand, rowCount int) []Table {
	table := memtable.New(0)
	for range rowCount {
		table.Put(fmt.Appendf(nil, "d%016x", random.Uint64()), []byte("value"))
	}
	tables, err := w.WriteTables(Flush{
		Views: []memtable.View{table.Commit()}, Spans: []keys.Span{{Start: []byte("d"), End: []byte("e")}},
		CreateFile: func(int) (string, File, error) { return "", &countingFile{}, nil },
		OnProgress: func(float64) error { return nil },
	})
	require.NoError(t, err)
	return tables
}

func TestFlushesCutFilesAtTheSameKeys(t *testing.T) {
	var w Writer
	random := rand.New(rand.NewPCG(1, 1))
	writeRandomRows(t, &w, random, 200)
	for range 2 {
		previousBounds := w.layout.Load().bounds
		tables := writeRandomRows(t, &w, random, 200)
		require.Greater(t, len(tables), 2)
		require.Subset(t, w.layout.Load().bounds, previousBounds)
		for index, bound := range previousBounds {
			require.Less(t, string(tables[index].FirstKey), string(bound))
			require.GreaterOrEqual(t, string(tables[index+1].FirstKey), string(bound))
		}
	}
}

func TestChildKeepsTheBoundsAcrossASmallFlush(t *testing.T) {
	var parent, child Writer
	random := rand.New(rand.NewPCG(1, 1))
	for _, table := range writeRandomRows(t, &parent, random, 1000) {
		require.Less(t, table.ByteCount, int64(3*maxFileBytes))
	}
	child.Inherit(&parent)
	writeRandomRows(t, &child, random, 20)
	require.Equal(t, parent.layout.Load().bounds, child.layout.Load().bounds)
}
