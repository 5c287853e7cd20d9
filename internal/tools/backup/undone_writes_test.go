package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

type emptyRows struct{ kv.RowSource }

func (emptyRows) Scan(keys.Span, func(key, value []byte) bool) error { return nil }

// The shard has split inside the restored prefix since the earlier backup.
func TestFilledShardKeepsUndoneWritesThatBeginBeforeIt(t *testing.T) {
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	table := &txntable.Table{}
	table.ApplyChange(&statepb.TxnChange{UndoneWrites: &statepb.UndoneWrites{Start: []byte("seat/"), End: []byte("seat0"), LastVersion: 1, ExpiryMicros: 1}})
	writer := piece.Writer{Store: store, Reader: &kv.ShardReader{Shard: &pb.Shard{}, Reader: kv.Reader{Source: emptyRows{}, Locks: table}}}
	written, err := writer.WritePiece(t.Context(), newPieceName(), nil)
	require.NoError(t, err)

	for start, expectedCount := range map[string]int{"a": 1, "seat/m": 1, "table": 0} {
		source := &FilledSource{
			LostRoutes: []*pb.Route{{Shard: &pb.Shard{Id: 2, Start: []byte(start)}}},
			earlier:    &Verified{Manifest: &Manifest{Pieces: []Piece{written}}, store: store},
		}
		checker, undoneCount := piece.NewChecker(&Piece{Start: []byte(start)}), 0
		require.NoError(t, source.ReadShard(t.Context(), 0, &pb.ReadShardRequest{ShardId: 2, Start: []byte(start)}, func(batch *pb.ReadShardResponse) error {
			for _, result := range batch.IdempotencyResults {
				require.True(t, kv.IsUndoneWrites(result))
				undoneCount++
			}
			return checker.AddBlock(nil, &pb.LoadRequest{IdempotencyResults: batch.IdempotencyResults})
		}))
		require.Equal(t, expectedCount, undoneCount, start)
	}
}
