package keys

import (
	"bytes"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCursorRoundTripsAndSkipsNoKeyAsPlainBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawKey := func(label string) []byte {
			prefix := append([]byte("p#"), bytes.Repeat([]byte("k"), rapid.SampledFrom([]int{0, 0, 4090}).Draw(t, "prefixBytes"))...)
			return append(prefix, rapid.SliceOfN(rapid.SampledFrom([]byte("\x00\x01c#")), 0, 4).Draw(t, label)...)
		}
		expected := Cursor{Start: drawKey("start"), LastKey: drawKey("last"), Digest: 7, SnapshotID: rapid.Uint64().Draw(t, "id")}
		nextKey := drawKey("next")
		if bytes.Compare(nextKey, expected.LastKey) <= 0 {
			nextKey = Successor(expected.LastKey)
		}
		encoded := expected.Encode(nextKey)
		actual, ok := DecodeCursor(encoded)
		require.True(t, ok)
		require.Equal(t, expected, actual)
		require.True(t, utf8.Valid(encoded))
		require.Positive(t, bytes.Compare(encoded, expected.LastKey))
		require.True(t, bytes.Compare(encoded, nextKey) < 0 || len(encoded) > MaxBoundBytes)

		for _, key := range [][]byte{nextKey, encoded[:len(encoded)-1], append([]byte("bookmark#"), encoded...), Successor(encoded)} {
			require.Equal(t, key, StripCursor(key))
		}
	})
}
