package admin

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/kv"
)

type emptySource struct{ kv.RowSource }

func (emptySource) Scan(keys.Span, func(storeKey, row []byte) bool) error { return nil }

func TestStalledReadEndsOnlyOnLowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDiskLow atomic.Bool
		reader := &kv.ShardReader{Shard: &pb.Shard{}, Reader: kv.Reader{Source: emptySource{}}, Close: func() {}}
		readWithDelay := func(delay time.Duration, becomesLow bool) error {
			return serveReader(reader, &pb.ReadShardRequest{}, func(*pb.ReadShardResponse) error {
				time.Sleep(delay / 2)
				isDiskLow.Store(becomesLow)
				time.Sleep(delay / 2)
				return nil
			}, isDiskLow.Load)
		}
		require.NoError(t, readWithDelay(time.Minute, false))
		require.NoError(t, readWithDelay(sendStallTimeout/2, true))
		require.Equal(t, codes.Unavailable, status.Code(readWithDelay(time.Hour, true)))
		time.Sleep(time.Hour) // ends the stalled send
	})
}
