package keys

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCursorDecodesOnlyWholeAndWithItsStart(t *testing.T) {
	const maxKeyBytes = 4096
	rapid.Check(t, func(t *rapid.T) {
		// The longest bound is the successor of the longest key.
		drawBound := func(label string) []byte {
			suffix := rapid.SliceOfN(rapid.SampledFrom([]byte("\x00\x01c#\xff")), 0, 4).Draw(t, label)
			paddingBytes := rapid.SampledFrom([]int{0, maxKeyBytes - len("p#") - len(suffix)}).Draw(t, "paddingBytes")
			key := append(append([]byte("p#"), bytes.Repeat([]byte("k"), paddingBytes)...), suffix...)
			return rapid.SampledFrom([][]byte{key, Successor(key)}).Draw(t, "bound")
		}
		expected := Cursor{Start: drawBound("start"), Digest: rapid.Uint64().Draw(t, "digest"), SnapshotID: rapid.Uint64Min(1).Draw(t, "id")}
		nextStart := drawBound("nextStart")
		encoded := expected.Encode(nextStart)
		actual, ok := DecodeCursor(encoded, nextStart)
		require.True(t, ok)
		require.Equal(t, expected, actual)

		requireRejected := func(description string, encoded, start []byte) {
			if _, ok := DecodeCursor(encoded, start); ok {
				t.Fatalf("DecodeCursor accepted %s", description)
			}
		}
		for length := range encoded {
			requireRejected("a truncated cursor", encoded[:length], nextStart)
		}
		requireRejected("a plain key", nextStart, nextStart)
		requireRejected("a cursor with a prefix", append([]byte("bookmark#"), encoded...), nextStart)
		requireRejected("a cursor with a suffix", Successor(encoded), nextStart)
		corrupted := bytes.Clone(encoded)
		corrupted[rapid.IntRange(0, len(encoded)-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
		requireRejected("a corrupted cursor", corrupted, nextStart)
		requireRejected("the successor of nextStart", encoded, Successor(nextStart))
		if otherStart := drawBound("otherStart"); !bytes.Equal(otherStart, nextStart) {
			requireRejected("another nextStart", encoded, otherStart)
		}
		requireRejected("a nextStart in another partition", expected.Encode([]byte("q#")), []byte("q#"))
		requireRejected("SnapshotID 0", Cursor{Start: expected.Start}.Encode(nextStart), nextStart)
	})
}
