package kv

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/base/ids"
)

// applyEncoded returns the effects of an entry, and the encoding of the retry table that it produces.
func applyEncoded(data []byte) (effects, results []byte, err error) {
	entry, err := DecodeEntry(data)
	table := &RetryTable{}
	if err == nil {
		err = entry.ApplyResults(table, 0)
	}
	if err == nil {
		err = entry.ApplyEffects(func(expanded []byte) error {
			effects = append([]byte{}, expanded...)
			return nil
		})
	}
	return effects, table.Encode(), err
}

func TestAllFormatsApplyAlike(t *testing.T) {
	number := rapid.OneOf(rapid.Uint64Range(0, 3), rapid.Uint64(), rapid.Just[uint64](math.MaxUint64), rapid.Just[uint64](65))
	rapid.Check(t, func(t *rapid.T) {
		builders := []*entryBuilder{
			{Entry: Entry{Format: EntryFormatPlain}},
			{Entry: Entry{Format: EntryFormatCompact}},
			{Entry: Entry{Format: EntryFormatCompact}, compressor: compressor{isEnabled: true}},
		}
		drawNumber := func() uint64 { return number.Draw(t, "number") }
		drawBytes := func() []byte {
			return append(bytes.Repeat([]byte("a"), rapid.SampledFrom([]int{0, 0, 7, 8, 17, 5000}).Draw(t, "prefix")),
				rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "suffix")...)
		}
		for range 2 { // The second entry must not depend on the first.
			for _, builder := range builders {
				builder.begin()
			}
			for range rapid.IntRange(0, 20).Draw(t, "writeCount") {
				key, r := drawBytes(), record{version: ids.Version(drawNumber())}
				if r.isPresent() {
					r.expiry, r.value = ids.Timestamp(drawNumber()), drawBytes()
				}
				client, watermark := clientID{1, drawNumber()}, drawNumber()
				stored := storedResult{drawNumber(), ids.Timestamp(drawNumber()), result{detail: drawBytes()}}
				if len(stored.detail) == 0 {
					stored.version = r.version
				}
				for _, builder := range builders {
					builder.addEffect(key, r)
					builder.addResult(client, watermark, stored)
				}
			}
			expectedEffects, expectedResults, err := applyEncoded(builders[0].finish(nil))
			require.NoError(t, err)
			for _, builder := range builders[1:] {
				effects, results, err := applyEncoded(builder.finish(nil))
				require.NoError(t, err)
				require.Equal(t, expectedEffects, effects)
				require.Equal(t, expectedResults, results)
			}
		}
	})
}

func buildCompressible(builder *entryBuilder, value []byte) []byte {
	builder.Format, builder.compressor.isEnabled = EntryFormatCompact, true
	builder.begin()
	builder.addEffect([]byte("dkey"), record{version: 1, expiry: 2, value: value})
	builder.addResult(clientID{1, 2}, 3, storedResult{sequence: 4})
	return slices.Clone(builder.finish(nil))
}

func TestCompressionPausesAfterValuesThatDoNotShrink(t *testing.T) {
	var builder entryBuilder
	zeros, random := make([]byte, 2*minCompressedBytes), make([]byte, 2*minCompressedBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	require.Greater(t, len(buildCompressible(&builder, random)), len(random))
	for range skippedEntryCount {
		require.Greater(t, len(buildCompressible(&builder, zeros)), len(zeros))
	}
	require.Less(t, len(buildCompressible(&builder, zeros)), len(zeros)/10)
	require.Greater(t, builder.byteCount, len(zeros), "limits apply to the expanded size")
}

func FuzzApplyEntry(f *testing.F) {
	f.Add(buildCompressible(&entryBuilder{}, []byte("held")))
	f.Add(buildCompressible(&entryBuilder{}, make([]byte, minCompressedBytes)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if effects, _, err := applyEncoded(data); err == nil {
			require.LessOrEqual(t, len(effects), max(len(data), maxExpandedBytes))
		}
	})
}
