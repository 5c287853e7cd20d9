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

func writeRandomRows(t *testing.T, w *Writer, random *rand.Rand, rowCount int, extraBounds ...[]byte) []Table {
	table := memtable.New(0)
	for range rowCount {
		table.Put(fmt.Appendf(nil, "d%016x", random.Uint64()), []byte("value"))
	}
	tables, err := w.WriteTables(Flush{
		Views: []memtable.View{table.Commit()}, Spans: []keys.Span{{Start: []byte("d"), End: []byte("e")}},
		CreateFile:  func(int) (string, File, error) { return "", &countingFile{}, nil },
		ExtraBounds: extraBounds,
		OnProgress:  func(float64) error { return nil },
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

func TestExtraBoundsDivideFilesAndKeepTheLayout(t *testing.T) {
	var plain, divided Writer
	var extraBounds [][]byte
	for digit := range 16 {
		extraBounds = append(extraBounds, fmt.Appendf(nil, "d%x", digit))
	}
	for seed := range uint64(3) {
		writeRandomRows(t, &plain, rand.New(rand.NewPCG(seed, 1)), 400)
		var prefixes [][]byte
		for _, table := range writeRandomRows(t, &divided, rand.New(rand.NewPCG(seed, 1)), 400, extraBounds...) {
			require.Positive(t, table.ByteCount)
			prefixes = append(prefixes, table.FirstKey[:2])
		}
		require.Subset(t, prefixes, extraBounds)
		require.Equal(t, plain.layout.Load(), divided.layout.Load())
	}
}

func (*countingFile) DeleteRange(_, _ []byte) error { return nil }
