package kv

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

func TestForgedResultIsNeitherLoadedNorReplayed(t *testing.T) {
	const applied = pb.Outcome_OUTCOME_APPLIED
	for name, forged := range map[string]*pb.Response{
		"lock holders":     {Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{LockHolders: []*pb.LockHolder{{}}}},
		"applied failure":  {Outcome: applied, Counters: []int64{1}, Failure: &pb.Failure{LockHolders: []*pb.LockHolder{{}}}},
		"commit":           {Outcome: applied, TxnState: pb.TxnState_TXN_STATE_COMMITTED},
		"links":            {Outcome: applied, RestoreStatus: &pb.RestoreStatus{Links: []*pb.TxnLink{{}}}},
		"routes":           {Outcome: applied, Counters: []int64{1}, Routes: []*pb.Route{{}}},
		"value sequences":  {Outcome: applied, Counters: []int64{1}, ValueSequences: []uint64{1}},
		"too many records": {Outcome: applied, Records: make([]*pb.Record, 1000)},
		"empty conflict":   {Outcome: pb.Outcome_OUTCOME_CONFLICT},
	} {
		s, txn := newTestShard(t), newIncrement("p#n", 1)
		txn.IdempotencyKey = []byte("order")
		row := newResult(forged).appendTo(txn.ComputeFingerprint())
		loaded := &pb.IdempotencyResult{Partition: []byte("p#"), IdempotencyKey: txn.IdempotencyKey, Result: row, ExpiresAtMicros: math.MaxInt64}
		response := s.executeRequest(&pb.Request{Load: &pb.LoadRequest{IdempotencyResults: []*pb.IdempotencyResult{loaded}}})
		require.Equal(t, pb.Failure_REASON_INVALID, response.Failure.GetReason(), name)

		// An earlier release has accepted the row.
		s.rows[string(keys.AppendIdempotencyKey(nil, loaded.Partition, loaded.IdempotencyKey))] = append(AppendRecordHeader(nil, 1, math.MaxInt64), row...)
		response = s.execute(txn)
		require.Contains(t, response.Failure.GetMessage(), "malformed", name)
		require.True(t, response.EqualVT(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: response.Failure}), name)
	}
}

func TestLoadedRemainderStaysInsideItsRange(t *testing.T) {
	deletion := &pb.DeleteRangeRequest{Start: []byte("b"), End: []byte("d"), IdempotencyKey: []byte("id")}
	for bounds, isValid := range map[[2]string]bool{{"c", "d"}: true, {"a", "d"}: false, {"b", "d"}: false, {"c", "z"}: false, {"c", ""}: false} {
		s := newTestShard(t)
		stored := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Remainder: &pb.DeleteRangeRequest{Start: []byte(bounds[0]), End: []byte(bounds[1])}}
		s.rows[string(newDeleteRangeRow(deletion).key)] = newResult(stored).appendTo(append(AppendRecordHeader(nil, 1, math.MaxInt64), deletion.ComputeFingerprint()...))
		require.Equal(t, isValid, s.executeRequest(&pb.Request{DeleteRange: deletion}).Remainder != nil, bounds)
	}
}
