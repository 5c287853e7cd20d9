package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// The first attempt's home is unavailable, so its lock stays until the later ones have been released.
func TestExactIncrementExcludesOthersOnlyUntilItsDeadline(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		s, isHomeSilent := newTestShard(t), true
		prepareIncrement := func(delta int64) (*pb.TxnAttempt, *pb.Response) {
			txn := newIncrement("stock", delta)
			txn.Mutations[0].Max = new(int64(10))
			attempt := &pb.TxnAttempt{IdLow: uint64(len(s.log)), DeadlineMicros: int64(s.now.Add(pb.TxnAttemptLifetime))}
			txn.Phase = &pb.TxnPhase{Kind: pb.TxnPhase_KIND_PREPARE, Attempt: attempt}
			return attempt, s.executeRequest(&pb.Request{Txn: txn, Order: &pb.CommitOrder{PassesSettled: isHomeSilent}})
		}
		commitAttempt := func(attempt *pb.TxnAttempt, prepared *pb.Response, version uint64) {
			require.Nil(t, s.executeRequest(&pb.Request{Resolution: pb.NewRelease(attempt, prepared.Participant, pb.TxnCommit{Version: version})}).Failure)
		}
		firstAttempt, first := prepareIncrement(3)
		require.Equal(t, []int64{3}, first.Counters)

		s.now = s.now.Add(pb.TxnAttemptLifetime + 2*time.Second)
		_, early := prepareIncrement(4)
		require.True(t, early.Failure.IsLocked(), "the first attempt may still commit")

		s.now, isHomeSilent = s.now.Add(time.Second), false
		_, unasked := prepareIncrement(4)
		require.True(t, unasked.Failure.IsLocked(), "the home can end the first attempt, so no value need be withheld")

		isHomeSilent = true
		secondAttempt, second := prepareIncrement(4)
		require.Nil(t, second.Failure)
		require.Len(t, second.Participant.CounterKeys, 1)
		require.Empty(t, second.Participant.ExactCounterKeys)
		commitAttempt(secondAttempt, second, second.Version)
		_, excess := prepareIncrement(4)
		require.True(t, excess.Failure.IsLocked(), "the bound holds only if the first attempt has aborted")

		commitAttempt(firstAttempt, first, map[bool]uint64{true: first.Version}[isCommitted])
		record := s.get("stock")
		require.Equal(t, map[bool]string{false: "4", true: "7"}[isCommitted], string(record.Value))
		require.Greater(t, record.Version, first.Version, "the first result's version stands for the value 3")
	}
}

// The second leader's upper bound of the time is lower than the first's.
func TestCommitThatHasMissedItsDeadlineNeverApplies(t *testing.T) {
	s := newTestShard(t)
	commit := newIncrement("order", 1)
	commit.Phase = &pb.TxnPhase{
		Kind: pb.TxnPhase_KIND_COMMIT, Attempt: &pb.TxnAttempt{IdLow: 1, DeadlineMicros: int64(s.now.Add(pb.TxnAttemptLifetime))},
		MinVersion: 1, CommitDeadlineMicros: int64(s.now.Add(time.Second)),
	}
	for _, latest := range []ids.Timestamp{s.now.Add(2 * time.Second), s.now} {
		response := &pb.Response{}
		s.evaluator.BeginEntry(ids.Index(len(s.log)+1), TimeBounds{Earliest: s.now, Latest: latest})
		require.NoError(t, s.evaluator.Evaluate(s.fetch(commit), response))
		s.log = append(s.log, slices.Clone(s.evaluator.FinishEntry(nil)))
		require.Equal(t, pb.TxnState_TXN_STATE_ABORTED, response.TxnState)
	}
	require.Zero(t, s.get("order").Version)
}
