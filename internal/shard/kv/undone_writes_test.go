package kv

import (
	"fmt"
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

func (s *testShard) executeSeatStep(runID uint64, action pb.RestoreStep_Action, replayed *pb.ReplayedWrite) *pb.Response {
	return s.executeRequest(&pb.Request{RestoreStep: &pb.RestoreStep{
		Action: action, Fence: &pb.RestoreFence{Start: []byte("s"), End: []byte("t"), RestoreId: 1, RunId: runID}, ReplayedWrite: replayed,
	}})
}

// replaceRange runs the steps of a restore whose backup has the writes through sourceVersion.
func (s *testShard) replaceRange(start, end string, sourceVersion uint64) {
	for _, step := range []*pb.RestoreStep{
		{Action: pb.RestoreStep_ACTION_FENCE}, {Action: pb.RestoreStep_ACTION_CLEAR},
		{Action: pb.RestoreStep_ACTION_RECORD_REPLACEMENT, SourceVersion: sourceVersion}, {Action: pb.RestoreStep_ACTION_RELEASE},
	} {
		step.Fence = &pb.RestoreFence{Start: []byte(start), End: []byte(end), RestoreId: 1, RunId: 1}
		require.Equal(s.t, pb.Outcome_OUTCOME_APPLIED, s.executeRequest(&pb.Request{RestoreStep: step}).Outcome)
	}
}

func (s *testShard) deleteRemainder() *pb.Response {
	return s.executeRequest(&pb.Request{DeleteRange: &pb.DeleteRangeRequest{
		Start: []byte("order"), End: []byte("table"), IdempotencyKey: []byte("id"), IsRemainder: true,
	}})
}

func (s *testShard) checkSeatReplay(version uint64, writtenByMicros int64) pb.Failure_Reason {
	write := &pb.ReplayedWrite{Version: version, WrittenByMicros: writtenByMicros}
	return s.executeSeatStep(1, pb.RestoreStep_ACTION_CHECK_REPLAY, write).Failure.GetReason()
}

func TestOnlyTakeOverEndsRunThatHasClearedKeys(t *testing.T) {
	s := newTestShard(t)
	requireOutcome := func(expected pb.Outcome, runID uint64, action pb.RestoreStep_Action) {
		require.Equal(t, expected, s.executeSeatStep(runID, action, nil).Outcome, "%v of run %d", action, runID)
	}
	requireOutcome(pb.Outcome_OUTCOME_APPLIED, 1, pb.RestoreStep_ACTION_FENCE)
	requireOutcome(pb.Outcome_OUTCOME_APPLIED, 2, pb.RestoreStep_ACTION_FENCE)
	requireOutcome(pb.Outcome_OUTCOME_APPLIED, 2, pb.RestoreStep_ACTION_CLEAR)
	requireOutcome(pb.Outcome_OUTCOME_CONFLICT, 3, pb.RestoreStep_ACTION_FENCE)
	requireOutcome(pb.Outcome_OUTCOME_APPLIED, 2, pb.RestoreStep_ACTION_MARK_LOADED)
	requireOutcome(pb.Outcome_OUTCOME_APPLIED, 3, pb.RestoreStep_ACTION_TAKE_OVER)
	requireOutcome(pb.Outcome_OUTCOME_APPLIED, 3, pb.RestoreStep_ACTION_FENCE)
}

// The replays renew the row in home for an hour, whether or not their checks reach restored.
func TestRenewedRangeDeleteStaysUndoneAfterEntryExpires(t *testing.T) {
	for _, laterRange := range [][2]string{{"x", "y"}, {"s", "t"}, {"a", "z"}} {
		for _, isChecked := range []bool{false, true} {
			home, restored := newTestShard(t), newTestShard(t)
			checkReplay := func() pb.Failure_Reason {
				replayed := home.deleteRemainder()
				require.True(t, replayed.Replayed)
				return restored.checkSeatReplay(replayed.Version, replayed.WrittenByMicros)
			}
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, home.deleteRemainder().Outcome)
			restored.replaceRange("s", "t", 0)
			require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, checkReplay())
			for range 2 {
				for range 6 {
					home.now = home.now.Add(pb.IdempotencyWindow / 2)
					require.True(t, home.deleteRemainder().Replayed)
					if restored.now = home.now; isChecked {
						require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, checkReplay())
					}
				}
				kept := restored.execute(newIncrement("seat", 1)).Version
				restored.replaceRange(laterRange[0], laterRange[1], kept)
				require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, checkReplay())
				require.Zero(t, restored.checkSeatReplay(kept, int64(restored.now)))
			}
		}
	}
}

func TestRenewedRangeDeleteIsNotUndoneByEarlierRestore(t *testing.T) {
	s := newTestShard(t)
	s.replaceRange("s", "t", 0)
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.deleteRemainder().Outcome)
	for range 12 {
		s.now = s.now.Add(pb.IdempotencyWindow / 2)
		s.replaceRange("x", "y", 0)
		response := s.deleteRemainder()
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome)
		require.True(t, response.Replayed)
	}
}

func TestRestoredShardLacksResultOfRangeDeleteThatOutlivesEntries(t *testing.T) {
	source := newTestShard(t)
	replayInRestoredShard := func() *pb.Response {
		source.applyAll()
		load, target := &pb.LoadRequest{}, newTestShard(t)
		reader := &ShardReader{Shard: &pb.Shard{}, Reader: *source.newLockingReader()}
		require.NoError(t, reader.ScanIdempotencyResults(nil, func(result *pb.IdempotencyResult) bool {
			load.IdempotencyResults = append(load.IdempotencyResults, result)
			return true
		}))
		target.now = source.now
		require.EqualValues(t, 1, target.executeRequest(&pb.Request{Load: load}).LoadedCount)
		return target.deleteRemainder()
	}
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, source.deleteRemainder().Outcome)
	for index := range 6 {
		source.now = source.now.Add(pb.IdempotencyWindow / 2)
		require.True(t, source.deleteRemainder().Replayed)
		response := replayInRestoredShard()
		if index < 3 {
			require.True(t, response.Replayed && response.Outcome == pb.Outcome_OUTCOME_APPLIED)
		} else {
			require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, response.Failure.GetReason())
		}
	}
}

func TestExpiredUndoneWritesAreJoined(t *testing.T) {
	s := newTestShard(t)
	for index := range 50 {
		s.now = s.now.Add(maxIdempotencyWindow + time.Minute)
		prefix := fmt.Sprintf("seat%02d", index*7%50)
		s.replaceRange(prefix+"a", prefix+"b", 0)
		s.applyAll()
		require.LessOrEqual(t, len(s.newLockingReader().Locks.ListUndoneWrites(keys.Range{})), 3)
	}
}

// Each flush, split and backup processes every entry.
func TestRejectedReplaysDoNotFragmentUndoneWrites(t *testing.T) {
	s := newTestShard(t)
	replayed := &pb.ReplayedWrite{Version: s.execute(newIncrement("seat", 1)).Version, WrittenByMicros: int64(s.now)}
	s.replaceRange("s", "t", 0)
	for index := range byte(10) {
		s.now = s.now.Add(time.Minute)
		response := s.executeRequest(&pb.Request{RestoreStep: &pb.RestoreStep{
			Action: pb.RestoreStep_ACTION_CHECK_REPLAY, ReplayedWrite: replayed,
			Fence: &pb.RestoreFence{Start: []byte{'s', index}, End: []byte{'s', index, 0}, RestoreId: 1, RunId: 1},
		}})
		require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, response.Failure.GetReason())
	}
	s.applyAll()
	entries := s.newLockingReader().Locks.ListUndoneWrites(keys.Range{})
	require.Len(t, entries, 1)
	require.Equal(t, keys.Range{Start: []byte("s"), End: []byte("t")}, entries[0].Range())
}
