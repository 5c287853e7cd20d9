package watch

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

var testRequest = &pb.WatchRequest{Start: []byte("b"), End: []byte("y")}

var testPositions = positions{
	{keys.Range{Start: []byte("b"), End: []byte("m")}, 7, []uint64{1, 2, 3}},
	{keys.Range{Start: []byte("m"), End: []byte("y")}, 0, nil},
}

func TestCursorIsValidOnlyForItsClusterAndRequest(t *testing.T) {
	codec := newCursorCodec("a", testRequest)
	encoded := codec.encode(nil, testPositions)
	require.Equal(t, testPositions, codec.decode(encoded))
	require.Nil(t, codec.decode(encoded[1:]))
	require.Nil(t, newCursorCodec("b", testRequest).decode(encoded))
	require.Nil(t, newCursorCodec("a", &pb.WatchRequest{Start: testRequest.Start}).decode(encoded))
}

func FuzzDecodeCursor(f *testing.F) {
	codec := newCursorCodec("a", testRequest)
	encoded := codec.encode(nil, testPositions)
	f.Add(encoded[:len(encoded)-crc32.Size])
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded := codec.decode(binary.LittleEndian.AppendUint32(slices.Clip(payload), crc32.Update(codec.seed, crc32.IEEETable, payload)))
		for index, next := range decoded {
			require.False(t, next.IsEmpty())
			require.True(t, index == 0 || bytes.Equal(decoded[index-1].End, next.Start))
			require.Equal(t, codec.watched, decoded.getRange())
		}
	})
}
