package tablefile

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/health"
)

func readSpan(t testing.TB, table []byte, span keys.Span) (content []byte) {
	require.NoError(t, visitTable(vfs.NewMemFile(table), sstable.ReaderOptions{}, func(reader *sstable.Reader) error {
		iterator, err := reader.NewIter(sstable.NoTransforms, span.Start, span.End, sstable.AssertNoBlobHandles)
		require.NoError(t, err)
		for row := iterator.SeekGE(span.Start, 0); row != nil; row = iterator.Next() {
			content = append(append(content, row.K.UserKey...), row.InPlaceValue()...)
		}
		return iterator.Close()
	}))
	return content
}

// A copy of a damaged table must report corruption, or hold exactly the rows of its span.
func FuzzCopyOfDamagedTable(f *testing.F) {
	const path = "1.sst"
	factory, fs := NewFactory(nil), vfs.NewMem()
	options := factory.GetWriterOptions(false)
	options.BlockSize, options.IndexBlockSize = 256, 128 // two levels of indexes
	writer, err := factory.CreateWithOptions(fs, path, options)
	require.NoError(f, err)
	for row := range 200 {
		require.NoError(f, writer.Add(fmt.Appendf(nil, "d%03d", row), fmt.Appendf(nil, "%20d", row)))
	}
	require.NoError(f, writer.Close())
	intact, err := diskio.ReadFile(fs, path)
	require.NoError(f, err)
	for offset := 0; offset < len(intact); offset += 1 + offset/8 {
		f.Add(uint16(offset), []byte{1 << (offset % 8)}, uint16(0), uint8(50), uint8(100))
	}
	f.Add(uint16(0), []byte{}, uint16(1), uint8(0), uint8(255))
	f.Add(uint16(0), []byte{}, uint16(0), uint8(7), uint8(180))
	f.Fuzz(func(t *testing.T, offsetFromEnd uint16, mask []byte, truncatedBytes uint16, firstRow, rowCount uint8) {
		span := keys.Span{Start: fmt.Appendf(nil, "d%03d", firstRow), End: fmt.Appendf(nil, "d%03d", int(firstRow)+int(rowCount)+1)}
		damaged, fs := bytes.Clone(intact), vfs.NewMem()
		for index, bits := range mask {
			damaged[len(damaged)-1-(int(offsetFromEnd)+index)%len(damaged)] ^= bits
		}
		damaged = damaged[:len(damaged)-int(truncatedBytes)%len(damaged)]
		require.NoError(t, diskio.WriteFile(fs, path, bytes.Clone(damaged), vfs.WriteCategoryUnspecified))
		for _, isPartial := range []bool{false, true} {
			var copied []byte
			content, err := factory.PrepareCopy(fs, path, span, isPartial)
			if content != nil {
				copied, err = io.ReadAll(content)
				require.NoError(t, content.Close())
			}
			switch {
			case err != nil:
				require.True(t, health.IsCorruption(err) && !bytes.Equal(damaged, intact), "%v", err)
			case copied == nil:
				require.Empty(t, readSpan(t, intact, span))
			default:
				require.Equal(t, readSpan(t, intact, span), readSpan(t, copied, span))
			}
		}
	})
}
