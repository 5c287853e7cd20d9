package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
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

	// The command of an earlier release would load it like any other result.
	loadResults := func(results ...*pb.IdempotencyResult) *pb.Response {
		return s.executeRequest(&pb.Request{Load: &pb.LoadRequest{IdempotencyResults: results}})
	}
	require.Equal(t, pb.Failure_REASON_INVALID, loadResults(undone).Failure.GetReason())

	// The nodes of an earlier release have stored it.
	before, after := undone.CloneVT(), undone.CloneVT()
	before.Partition, before.IdempotencyKey, after.IdempotencyKey = []byte("order"), []byte("cart"), []byte("cart")
	require.EqualValues(t, 2, loadResults(before, after).LoadedCount)
	storeKey := keys.AppendIdempotencyKey(nil, undone.Partition, undone.IdempotencyKey)
	s.rows[string(storeKey)] = append(AppendRecordHeader(nil, 1, ids.Timestamp(undone.ExpiresAtMicros)), undone.Result...)
	require.Len(t, scanResults(""), 3)
	require.False(t, IsUndoneWrites(after))
}

// The command of v0.5.0 sends no ACTION_RECORD_REPLACEMENT. An earlier restore's entry must not stand for it.
func TestRestoreThatRecordsNoReplacementRejectsEveryEarlierReplay(t *testing.T) {
	s := newTestShard(t)
	executeStep := func(runID uint64, step *pb.RestoreStep) pb.Failure_Reason {
		step.Fence = &pb.RestoreFence{Start: []byte("seat"), End: []byte("seau"), RestoreId: 1, RunId: runID}
		return s.executeRequest(&pb.Request{RestoreStep: step}).Failure.GetReason()
	}
	restore := func(runID uint64, records ...*pb.RestoreStep) {
		for _, step := range slices.Concat(
			[]*pb.RestoreStep{{Action: pb.RestoreStep_ACTION_FENCE}, {Action: pb.RestoreStep_ACTION_CLEAR}}, records,
			[]*pb.RestoreStep{{Action: pb.RestoreStep_ACTION_MARK_LOADED}, {Action: pb.RestoreStep_ACTION_RELEASE}},
		) {
			require.Zero(t, executeStep(runID, step))
		}
	}
	checkReplay := func(version uint64) pb.Failure_Reason {
		write := &pb.ReplayedWrite{Home: []byte("seat"), Version: version, WrittenByMicros: int64(s.now)}
		return executeStep(1, &pb.RestoreStep{Action: pb.RestoreStep_ACTION_CHECK_REPLAY, ReplayedWrite: write})
	}
	first := s.execute(newIncrement("seat", 1)).Version
	restore(2, &pb.RestoreStep{Action: pb.RestoreStep_ACTION_RECORD_REPLACEMENT, SourceVersion: first})
	second := s.execute(newIncrement("seat", 1)).Version
	require.Zero(t, checkReplay(first))
	restore(3)
	require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, checkReplay(first))
	require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, checkReplay(second))
	require.Zero(t, checkReplay(s.execute(newIncrement("seat", 1)).Version))
}
