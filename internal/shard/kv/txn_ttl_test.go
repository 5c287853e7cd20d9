package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func TestCommitStoresTTLBaseOfParticipant(t *testing.T) {
	participant, home := newTestShard(t), newTestShard(t)
	hold := newHold("seat", time.Second)
	prepared, attempt := participant.prepareTxn(hold), hold.Phase.Attempt
	require.True(t, participant.evaluator.txns.HasTTL())

	home.now, participant.now = home.now.Add(3*time.Second), participant.now.Add(3*time.Second)
	commit := newIncrement("order", 1)
	commit.Phase = &pb.TxnPhase{Kind: pb.TxnPhase_KIND_COMMIT, Attempt: attempt, MinVersion: prepared.Version, Participants: []*pb.TxnParticipant{prepared.Participant}}
	require.True(t, (&pb.Request{Txn: commit}).SummarizeWork().SetsTTL, "the commit must pass the clock gate")
	committed := home.execute(commit).GetCommit()
	decided := home.executeRequest(&pb.Request{Resolution: &pb.TxnResolution{Kind: pb.TxnResolution_KIND_DECIDE, Attempt: attempt}}).GetCommit()
	committed.Result, decided.Result = nil, nil // No participant stores it.
	require.Equal(t, committed, decided)

	participant.executeRequest(&pb.Request{Resolution: pb.NewRelease(attempt, prepared.Participant, decided)})
	expectedExpiry := home.now.Add(expiryGrace + time.Second)
	require.EqualValues(t, expectedExpiry, participant.get("seat").ExpiresAtMicros)
	require.Equal(t, expectedExpiry, participant.evaluator.entry.LatestExpiry)
}

func TestLockHasAbsoluteExpiryBeforeClusterVersion4(t *testing.T) {
	s := newTestShard(t)
	s.evaluator.SetClusterVersion(ids.ClusterVersion3)
	hold := newHold("seat", time.Second)
	prepared := s.prepareTxn(hold)
	require.False(t, prepared.Participant.HasTtl)
	s.executeRequest(&pb.Request{Resolution: pb.NewRelease(hold.Phase.Attempt, prepared.Participant, pb.TxnCommit{Version: prepared.Version})})
	require.EqualValues(t, s.now.Add(expiryGrace+time.Second), s.get("seat").ExpiresAtMicros)
}
