package tableindex

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
)

const sampleRowCount = 40

func makeSampleRow(index int) (key, value []byte) {
	key = fmt.Appendf(nil, "key%03d", index)
	return key, bytes.Repeat(key, 8)
}

// encodeSampleTable returns a table with a two-level index.
func encodeSampleTable(t testing.TB, compression *sstable.CompressionProfile) []byte {
	var file objstorage.MemObj
	writer := sstable.NewWriter(&file, sstable.WriterOptions{
		TableFormat: TableFormat, BlockSize: 100, IndexBlockSize: 100, FilterPolicy: FilterPolicy{}, Compression: compression,
	})
	for index := range sampleRowCount {
		require.NoError(t, writer.Set(makeSampleRow(index)))
	}
	require.NoError(t, writer.Close())
	return file.Data()
}

// A table that is damaged before or after it is loaded may be declined, but must neither change nor hide a row.
func FuzzLoadTable(f *testing.F) {
	tables := map[bool][]byte{false: encodeSampleTable(f, sstable.NoCompression), true: encodeSampleTable(f, sstable.SnappyCompression)}
	for _, isCompressed := range []bool{false, true} {
		f.Add(isCompressed, uint16(0), []byte{}, uint16(0))
		f.Add(isCompressed, uint16(0), []byte{}, uint16(1))
		for distance := 1; distance < len(tables[isCompressed]); distance += 1 + distance/16 {
			f.Add(isCompressed, uint16(distance), []byte("\xff\xff\xff\xff\xff\xff\xff\x7f"), uint16(0))
			f.Add(isCompressed, uint16(distance), bytes.Repeat([]byte{0xff}, 11), uint16(0)) // overflows a varint
		}
	}
	f.Fuzz(func(t *testing.T, isCompressed bool, distanceFromEnd uint16, damage []byte, truncatedBytes uint16) {
		data := bytes.Clone(tables[isCompressed])
		copy(data[len(data)-int(distanceFromEnd)%len(data):], damage)
		data = data[:len(data)-int(truncatedBytes)%len(data)]
		isIntact := bytes.Equal(data, tables[isCompressed])
		for _, loadedData := range [][]byte{data, tables[isCompressed]} {
			files := newTableFiles(loadedData)
			index := files.newIndex(t, 1, 1)
			index.tables[0].load("/db")
			files.tables[0] = data
			for rowIndex := range sampleRowCount {
				key, expected := makeSampleRow(rowIndex)
				if value, ok := getValue(index, key); ok || isIntact {
					require.Equal(t, expected, value)
				}
			}
		}
	})
}
