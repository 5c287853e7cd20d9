package piece

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func FuzzReadPiece(f *testing.F) {
	block, err := EncodeBlock(&pb.LoadRequest{
		Records:            []*pb.Record{{Key: []byte("b"), Value: []byte("v"), Version: 1}, {Key: []byte("c")}},
		IdempotencyResults: []*pb.IdempotencyResult{{Partition: []byte("b"), IdempotencyKey: []byte("k"), ExpiresAtMicros: 1}},
	})
	require.NoError(f, err)
	f.Add(block)
	f.Fuzz(func(t *testing.T, data []byte) {
		piece := &Descriptor{Start: []byte("a"), End: []byte("z")}
		var lastKey []byte
		err := readBlocks(bytes.NewReader(data), piece, func(_ []byte, content *pb.LoadRequest) error {
			for _, result := range content.IdempotencyResults {
				require.True(t, piece.GetRange().Contains(result.Partition))
			}
			for _, record := range content.Records {
				require.True(t, piece.GetRange().Contains(record.Key) && bytes.Compare(lastKey, record.Key) < 0)
				lastKey = record.Key
			}
			return nil
		})
		require.ErrorIs(t, err, ErrCorrupt, "no data has the empty checksum")
	})
}
