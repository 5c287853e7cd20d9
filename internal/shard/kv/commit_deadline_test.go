package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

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
