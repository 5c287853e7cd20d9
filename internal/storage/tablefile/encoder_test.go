package tablefile

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/tableindex"
)

func FuzzEncoderMatchesPebble(f *testing.F) {
	for seed := range uint64(120) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawLimit := func(limits ...int) int { return limits[random.IntN(len(limits))] }
		options := NewFactory(nil).GetWriterOptions(random.IntN(2) == 0)
		var expected Buffer
		var actual bytes.Buffer
		reference, encoder := sstable.NewWriter(&expected, options), NewEncoder(&actual, options)

		// A small alphabet makes keys share prefixes, and end in the lowest and the highest byte.
		rowKeys, prefix := make([][]byte, random.IntN(drawLimit(1, 3, 300, 6000))), bytes.Repeat([]byte{'k'}, drawLimit(0, 10, 300))
		for index := range rowKeys {
			rowKeys[index] = slices.Clone(prefix)
			for range 1 + random.IntN(20) {
				rowKeys[index] = append(rowKeys[index], byte(drawLimit(0, 1, 'a', 0xff)))
			}
		}
		slices.SortFunc(rowKeys, bytes.Compare)
		valueLimit := drawLimit(1, 2, 100, 600, 1+(8<<20)/(1+len(rowKeys)))
		for _, key := range slices.CompactFunc(rowKeys, bytes.Equal) {
			value := make([]byte, random.IntN(valueLimit))
			_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(value[:len(value)>>(seed%3)])
			if require.NoError(t, encoder.AddRow(key, value)); len(value) == 0 {
				require.NoError(t, reference.Delete(key))
			} else {
				require.NoError(t, reference.Set(key, value))
			}
			require.Equal(t, int64(len(expected.Data)), encoder.GetByteCount())
		}
		for index := range drawLimit(0, 0, 1, 500) {
			start, end := fmt.Appendf(nil, "k%04d", 2*index), fmt.Appendf(nil, "k%04d", 2*index+drawLimit(1, 2))
			require.NoError(t, reference.DeleteRange(start, end))
			require.NoError(t, encoder.DeleteRange(start, end))
		}
		require.NoError(t, reference.Close())
		require.NoError(t, encoder.Finish())
		offset := keys.CountSharedBytes(expected.Data, actual.Bytes())
		require.True(t, bytes.Equal(expected.Data, actual.Bytes()), "offset %d has %.60q; expected %.60q", offset, actual.Bytes()[offset:], expected.Data[offset:])
	})
}

func TestTopLevelIndexOfLongKeysIsSmall(t *testing.T) {
	var file bytes.Buffer
	encoder := NewEncoder(&file, NewFactory(nil).GetWriterOptions(false))
	for index := range 1000 {
		require.NoError(t, encoder.AddRow(fmt.Appendf(nil, "%04000d", index), []byte("value")))
	}
	require.NoError(t, encoder.Finish())
	_, topLevel, err := tableindex.DecodeFooter(file.Bytes())
	require.NoError(t, err)
	require.Less(t, int(topLevel.Length), file.Len()/25)
}

func TestEncoderRefusesKeysOutOfOrder(t *testing.T) {
	for _, key := range []string{"a", "b", "ba", "bb"} {
		encoder := NewEncoder(io.Discard, NewFactory(nil).GetWriterOptions(false))
		require.NoError(t, encoder.AddRow([]byte("bb"), nil))
		require.ErrorContains(t, encoder.AddRow([]byte(key), nil), "does not follow")
		require.Error(t, encoder.Finish())
	}
}

func BenchmarkEncodeRow(b *testing.B) {
	const tableRowCount = 50_000
	options, value := NewFactory(nil).GetWriterOptions(false), make([]byte, 70)
	var rowKeys [][]byte
	for index := range tableRowCount {
		rowKeys = append(rowKeys, fmt.Appendf(nil, "ds000/%016d", index))
	}
	output := &Buffer{}
	for name, start := range map[string]func() (func(key, value []byte) error, func() error){
		"pebble": func() (func(key, value []byte) error, func() error) {
			writer := sstable.NewWriter(output, options)
			return writer.Set, writer.Close
		},
		"encoder": func() (func(key, value []byte) error, func() error) {
			encoder := NewEncoder(bytes.NewBuffer(output.Data), options)
			return encoder.AddRow, encoder.Finish
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				output.Data = slices.Grow(output.Data[:0], 8<<20)
				addRow, finish := start()
				for _, key := range rowKeys {
					_ = addRow(key, value) // finish repeats an error
				}
				require.NoError(b, finish())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/tableRowCount, "ns/row")
		})
	}
}
