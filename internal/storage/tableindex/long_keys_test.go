package tableindex

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
)

func TestIndexOfKeysWithLongCommonPrefixIsSmall(t *testing.T) {
	const rowCount, prefixBytes = 1000, 4000
	makeLongKey := func(index int) []byte { return append(bytes.Repeat([]byte("e"), prefixBytes), makeKey(index)...) }
	for name, options := range tableLayouts {
		t.Run(name, func(t *testing.T) {
			var file objstorage.MemObj
			options.TableFormat, options.FilterPolicy = TableFormat, FilterPolicy{}
			writer := sstable.NewWriter(&file, options)
			for index := range rowCount {
				require.NoError(t, writer.Set(makeLongKey(index), makeKey(index)))
			}
			require.NoError(t, writer.Close())
			for _, maxBytes := range []int64{1, 1 << 30} {
				index := newTableFiles(file.Data()).newIndex(t, maxBytes, 1)
				require.Less(t, index.tables[0].load("/db").getPinnedBytes(), int64(rowCount*prefixBytes/50))
				require.Less(t, index.loader.GetStats().RequiredBytes, int64(rowCount*prefixBytes/8))
				index.loader.pages.maxBytes = 100 << 10 // Some pages are admitted later, and some never.
				scannedCount := 0
				_, ok := index.Scan(nil, []byte("f"), func(key, _ []byte) bool {
					require.Equal(t, makeLongKey(scannedCount), key)
					scannedCount++
					return true
				})
				require.True(t, ok)
				require.Equal(t, rowCount, scannedCount)
				for rowIndex := range rowCount {
					value, _ := getValue(index, makeLongKey(rowIndex))
					require.Equal(t, makeKey(rowIndex), value)
				}
			}
		})
	}
}
