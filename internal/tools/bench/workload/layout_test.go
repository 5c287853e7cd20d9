package workload

import (
	"bytes"
	"compress/flate"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

func TestKeysRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mix := rapid.SampledFrom(listMixes()).Draw(t, "mix")
		l := layout{prefix: "e1/000/", mix: &mix, cartsPerSection: rapid.IntRange(1, 100_000).Draw(t, "cartsPerSection")}
		a := address{
			generator: rapid.IntRange(0, GeneratorCount-1).Draw(t, "generator"),
			table:     rapid.SampledFrom([]table{cartTable, counterTable, orderTable, seatTable}).Draw(t, "table"),
		}
		keyCount := l.getSectionSize(a.table) * sectionsPerGenerator
		if a.table == orderTable {
			keyCount = 1 << 29
		}
		a.index = rapid.IntRange(0, keyCount-1).Draw(t, "index")
		key := l.appendKey(nil, a)
		parsed, isValid := l.parseKey(key)
		require.True(t, isValid)
		require.Equal(t, a, parsed)
		require.LessOrEqual(t, len(key), l.getMaxKeyBytes())
	})
}

func FuzzParseKey(f *testing.F) {
	l := layout{prefix: "e1/000/", mix: &Mix{}, cartsPerSection: 100}
	for t := range tableCount {
		f.Add(l.appendKey(nil, address{3, t, 1000}))
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		if a, isValid := l.parseKey(key); isValid {
			require.Equal(t, key, l.appendKey(nil, a))
		}
	})
}

func FuzzParseValue(f *testing.F) {
	key := []byte("key")
	f.Add(appendValue(nil, key, 7, valueBytes, jsonStyle))
	f.Add(appendValue(nil, key, 7, valueBytes, randomStyle))
	f.Add(appendValue(nil, []byte("other key"), 7, valueBytes, randomStyle))
	f.Add(appendValue(nil, key, 7, valueBytes, randomStyle)[:valueBytes-8])
	f.Fuzz(func(t *testing.T, value []byte) {
		if stamp, isValid := parseValue(key, value); isValid {
			require.Equal(t, value, appendValue(nil, key, stamp, len(value), valueStyle(value[7])<<56&jsonStyle))
		}
	})
}

func TestValuesDoNotCompress(t *testing.T) {
	var values []byte
	for stamp := range checker.Stamp(1000) {
		values = appendValue(values, []byte("key"), stamp+1, valueBytes, randomStyle)
	}
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = writer.Write(values)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.Greater(t, compressed.Len(), len(values)*97/100)
}
