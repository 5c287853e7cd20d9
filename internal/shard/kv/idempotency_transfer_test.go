package kv

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

func TestLoadedResultsStayWithinWhatTransactionsStore(t *testing.T) {
	s := newTestShard(t)
	encodeConflict := func(valueBytes int) []byte {
		current := &pb.Record{Key: make([]byte, pb.MaxKeyBytes), Value: make([]byte, valueBytes), Version: math.MaxUint64}
		return newResult(&pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: current}).appendTo(make([]byte, fingerprintBytes))
	}
	loadConflict := func(valueBytes int) *pb.Response {
		loaded := &pb.IdempotencyResult{
			Partition: []byte("p#"), IdempotencyKey: []byte("order"), Result: encodeConflict(valueBytes), ExpiresAtMicros: math.MaxInt64,
		}
		request := &pb.Request{Load: &pb.LoadRequest{IdempotencyResults: []*pb.IdempotencyResult{loaded}}}
		return s.evaluate(&Write{PreparedWrite: prepareWrite(request)})
	}
	require.Equal(t, pb.Failure_REASON_INVALID, loadConflict(3*pb.MaxValueBytes).Failure.GetReason())
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, loadConflict(pb.MaxValueBytes).Outcome)

	s.applyAll()
	oldKey := keys.AppendIdempotencyKey(nil, []byte("p#"), []byte("stored by an earlier release"))
	s.rows[string(oldKey)] = append(AppendRecordHeader(nil, 1, math.MaxInt64), encodeConflict(3*pb.MaxValueBytes)...)
	var results []*pb.IdempotencyResult
	reader := &ShardReader{Shard: &pb.Shard{}, Reader: Reader{Source: s.rows, LogTime: s.now}}
	require.NoError(t, reader.ScanIdempotencyResults(nil, func(result *pb.IdempotencyResult) bool {
		results = append(results, result)
		return true
	}))
	require.Len(t, results, 1)
	require.WithinDuration(t, s.now.Add(pb.IdempotencyWindow).Time(), time.UnixMicro(results[0].ExpiresAtMicros), time.Second)
}
