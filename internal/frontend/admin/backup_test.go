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
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/txntable"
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

func TestShardWithMissingResultsRefusesCallerThatIgnoresThem(t *testing.T) {
	var responses []*pb.ReadShardResponse
	closeCount := 0
	readShard := func(logTime ids.Timestamp, acceptsMissingResults bool) error {
		reader := &kv.ShardReader{
			Shard: &pb.Shard{}, MissingResultsExpiry: 2, Reader: kv.Reader{Source: emptySource{}, LogTime: logTime}, Close: func() { closeCount++ },
		}
		return serveReader(reader, &pb.ReadShardRequest{AcceptsMissingResults: acceptsMissingResults}, func(response *pb.ReadShardResponse) error {
			responses = append(responses, response)
			return nil
		}, func() bool { return false })
	}
	require.Equal(t, codes.FailedPrecondition, status.Code(readShard(1, false)))
	require.NoError(t, readShard(1, true))
	require.NoError(t, readShard(2, false))
	require.Len(t, responses, 2)
	require.True(t, responses[0].LacksIdempotencyResults)
	require.False(t, responses[1].LacksIdempotencyResults)
	require.Equal(t, 3, closeCount)
}

func TestReadNamesWritesThatOnlyLostShardCanDecide(t *testing.T) {
	var locks txntable.Table
	for index, intent := range []struct {
		key, home string
		mode      statepb.TxnLock_Mode
	}{
		{"a", "cart", statepb.TxnLock_MODE_PUT}, {"seat/1", "cart", statepb.TxnLock_MODE_PUT}, {"seat/2", "order", statepb.TxnLock_MODE_PUT},
		{"seat/3", "cart", statepb.TxnLock_MODE_SHARED}, {"seat/4", "cart", statepb.TxnLock_MODE_RESERVED},
		{"seat/4", "cart", statepb.TxnLock_MODE_RESERVED}, {"zone", "cart", statepb.TxnLock_MODE_PUT},
	} {
		locks.ApplyChange(&statepb.TxnChange{Intent: &statepb.TxnIntent{
			Attempt: &pb.TxnAttempt{IdLow: uint64(index + 1), Home: []byte(intent.home)}, Locks: []*statepb.TxnLock{{Key: []byte(intent.key), Mode: intent.mode}},
		}})
	}
	reader := &kv.ShardReader{Shard: &pb.Shard{End: []byte("z")}, Reader: kv.Reader{Source: emptySource{}, Locks: &locks}, Close: func() {}}
	var lockedKeys [][]byte
	request := &pb.ReadShardRequest{Start: []byte("s"), LostShards: []*pb.Shard{{Start: []byte("c"), End: []byte("d")}}}
	require.NoError(t, sendShard(reader, request, func(response *pb.ReadShardResponse) error {
		lockedKeys = append(lockedKeys, response.LockedKeys...)
		return nil
	}))
	require.Equal(t, [][]byte{[]byte("seat/1"), []byte("seat/4")}, lockedKeys)
}
