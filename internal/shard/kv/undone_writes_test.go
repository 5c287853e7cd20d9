package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// The backup has the participant through version 5, and the homes before "p" through version 2.
// An attempt that was prepared at the backup can thus commit later with version 3.
func TestReplayIsCheckedAgainstBackupOfItsHome(t *testing.T) {
	s := newTestShard(t)
	for range 10 {
		s.execute(newIncrement("seat", 1))
	}
	executeStep := func(step *pb.RestoreStep) pb.Failure_Reason {
		step.Fence = &pb.RestoreFence{Start: []byte("seat"), End: []byte("seau"), RestoreId: 1, RunId: 1}
		request := &pb.Request{RestoreStep: step}
		require.NoError(t, request.Validate())
		return s.executeRequest(request).Failure.GetReason()
	}
	checkReplay := func(home string, version uint64) pb.Failure_Reason {
		write := &pb.ReplayedWrite{Home: []byte(home), Version: version, WrittenByMicros: int64(s.now)}
		return executeStep(&pb.RestoreStep{Action: pb.RestoreStep_ACTION_CHECK_REPLAY, ReplayedWrite: write})
	}
	require.Zero(t, executeStep(&pb.RestoreStep{Action: pb.RestoreStep_ACTION_FENCE}))
	require.Zero(t, executeStep(&pb.RestoreStep{Action: pb.RestoreStep_ACTION_CLEAR}))
	require.Equal(t, pb.Failure_REASON_RESTORING, checkReplay("order", 6))
	require.Zero(t, executeStep(&pb.RestoreStep{
		Action: pb.RestoreStep_ACTION_RECORD_REPLACEMENT, SourceVersion: 5, HomeVersions: []*pb.TxnLink{{End: []byte("p"), Version: 2}},
	}))
	require.Zero(t, executeStep(&pb.RestoreStep{Action: pb.RestoreStep_ACTION_RELEASE}))

	require.Zero(t, checkReplay("order", 2))
	require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, checkReplay("order", 3))
	require.Zero(t, checkReplay("table", 5))
	require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, checkReplay("table", 6))
	require.Zero(t, checkReplay("order", s.execute(newIncrement("seat", 1)).Version))
}

func TestBackupCarriesUndoneWritesAmongOrderedResults(t *testing.T) {
	s := newTestShard(t)
	undoneVersion := s.execute(newIncrement("seat#1", 1)).Version
	step := &pb.RestoreStep{
		Action: pb.RestoreStep_ACTION_RECORD_UNDONE_WRITES, Fence: &pb.RestoreFence{Start: []byte("seat#1"), End: []byte("table"), RunId: 1},
		LastUndoneVersion: undoneVersion, UndoneExpiryMicros: int64(s.now.Add(time.Minute)),
	}
	require.Nil(t, s.executeRequest(&pb.Request{RestoreStep: step}).Failure)
	scanResults := func(start string) (results []*pb.IdempotencyResult) {
		s.applyAll()
		reader := &ShardReader{Shard: &pb.Shard{}, Reader: *s.newLockingReader()}
		require.NoError(t, reader.ScanIdempotencyResults([]byte(start), func(result *pb.IdempotencyResult) bool {
			results = append(results, result)
			return true
		}))
		require.NoError(t, pb.ValidateIdempotencyResults(results))
		return results
	}
	undone := scanResults("")[0]
	require.True(t, step.EqualVT(DecodeUndoneWrites(undone)))
	require.Equal(t, "sofa", string(DecodeUndoneWrites(scanResults("sofa")[0]).Fence.Start))

	// The command of an earlier release loads it like any other result.
	before, after := undone.CloneVT(), undone.CloneVT()
	before.Partition, before.IdempotencyKey, after.IdempotencyKey = []byte("order"), []byte("cart"), []byte("cart")
	load := &pb.LoadRequest{IdempotencyResults: []*pb.IdempotencyResult{before, undone, after}}
	require.EqualValues(t, 3, s.executeRequest(&pb.Request{Load: load}).LoadedCount)
	require.Len(t, scanResults(""), 3)
	require.False(t, IsUndoneWrites(after))
}
