package rowtable

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/memtable"
)

// recordingFile has the bounds of its rows and tombstones.
type recordingFile struct {
	bounds  keys.RangeSet
	deleted *keys.RangeSet
}

func (f *recordingFile) Add(key, _ []byte) error {
	f.bounds = f.bounds.Add(keys.Range{Start: key, End: keys.Successor(key)})
	return nil
}

func (f *recordingFile) DeleteRange(start, end []byte) error {
	f.bounds, *f.deleted = f.bounds.Add(keys.Range{Start: start, End: end}), f.deleted.Add(keys.Range{Start: start, End: end})
	return nil
}

func (f *recordingFile) ByteCount() int64 { return int64(len(f.bounds)) * maxFileBytes }
func (*recordingFile) Finish() error      { return nil }

func TestDeletedSpansAreDividedLikeRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawKey := func() []byte { return []byte{'d', rapid.ByteRange('a', 'z').Draw(t, "key")} }
		table, flush := memtable.New(0), Flush{Spans: keys.Range{}.Spans(), OnProgress: func(float64) error { return nil }}
		var expected, actual keys.RangeSet
		var files []*recordingFile
		for range rapid.IntRange(1, 12).Draw(t, "count") {
			if span := (keys.Span{Start: drawKey(), End: drawKey()}); span.IsEmpty() {
				table.Put(span.Start, []byte("value"))
			} else {
				table.DeleteSpan(span)
				expected = expected.Add(keys.Range(span))
			}
		}
		bounds := [][]byte{drawKey(), drawKey(), drawKey(), drawKey()}
		flush.Views, flush.ObservedSpans = []memtable.View{table.Commit()}, []keys.Span{{Start: bounds[0], End: []byte("e")}}
		flush.ExtraBounds = slices.SortedFunc(slices.Values(bounds[1:]), bytes.Compare)
		flush.CreateFile = func(index int) (string, File, error) {
			files = append(files, &recordingFile{deleted: &actual})
			return "", files[index], nil
		}
		tables, err := new(Writer).WriteTables(flush)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		var previousEnd []byte
		for index, file := range files {
			covered := keys.Span{Start: file.bounds[0].Start, End: file.bounds[len(file.bounds)-1].End}
			require.Equal(t, covered.Start, tables[index].FirstKey)
			require.LessOrEqual(t, previousEnd, covered.Start)
			for _, bound := range bounds {
				require.True(t, bytes.Equal(bound, covered.Start) || !covered.Contains(bound), "%q crosses %q", covered, bound)
			}
			previousEnd = covered.End
		}
	})
}
