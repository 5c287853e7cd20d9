package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
)

func FuzzRangeEffects(f *testing.F) {
	effects := AppendEffect(nil, []byte("dkey"), []byte("header"), []byte("body"))
	effects = AppendEffect(effects, []byte("ddeleted"), nil, nil)
	effects = AppendSpanDeletion(effects, keys.Span{Start: []byte("da"), End: []byte("db")})
	f.Add(effects)
	f.Add(effects[:len(effects)-1])
	f.Add([]byte("\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01k"))
	f.Fuzz(func(t *testing.T, effects []byte) {
		var encoded []byte
		var visited, decoded [][]byte
		_ = RangeEffects(effects, func(key, value []byte) {
			encoded = AppendEffect(encoded, key, value[:len(value)/2], value[len(value)/2:])
			visited = append(visited, key, value)
		}, func(span keys.Span) {
			require.False(t, span.IsEmpty())
			encoded, visited = AppendSpanDeletion(encoded, span), append(visited, nil, span.Start, span.End)
		})
		require.NoError(t, RangeEffects(encoded, func(key, value []byte) { decoded = append(decoded, key, value) },
			func(span keys.Span) { decoded = append(decoded, nil, span.Start, span.End) }))
		require.Equal(t, visited, decoded)
	})
}

func FuzzDecodeStateRecord(f *testing.F) {
	f.Add(stateRecord{Mark{Index: 7, LogTime: -1}, []byte("state")}.encode())
	f.Add([]byte{formatVersion})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record, err := decodeStateRecord(encoded); err == nil {
			require.Equal(t, encoded, record.encode())
		}
	})
}

func TestNewerFormatIsRefusedAndIsNotCorruption(t *testing.T) {
	_, err := decodeStateRecord([]byte{formatVersion + 1})
	require.ErrorContains(t, err, "version 2 is newer")
	require.False(t, IsCorruption(err))
}
