package kv

import (
	"testing"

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
