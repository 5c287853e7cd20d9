package keys

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCursorDecodesOnlyWholeAndWithItsStart(t *testing.T) {
	expected, nextStart := Cursor{Start: []byte("p#a"), Digest: 7, SnapshotID: 9}, []byte("p#c")
	encoded := expected.Encode(nextStart)
	actual, ok := DecodeCursor(encoded, nextStart)
	require.True(t, ok)
	require.Equal(t, expected, actual)
	_, ok = DecodeCursor(encoded, []byte("p#d"))
	require.False(t, ok)
	for length := range encoded {
		_, ok = DecodeCursor(encoded[:length], nextStart)
		require.False(t, ok)
	}
}
