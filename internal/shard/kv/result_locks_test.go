package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

func (s *testShard) prepareWithResultLock(lock *pb.TxnResultLock) (*pb.TxnAttempt, *pb.Response) {
	txn, attempt := newIncrement("order", 1), &pb.TxnAttempt{IdLow: uint64(len(s.log)), Home: []byte("tickets"), DeadlineMicros: int64(s.now.Add(pb.TxnAttemptLifetime))}
	txn.Phase = &pb.TxnPhase{Kind: pb.TxnPhase_KIND_PREPARE, Attempt: attempt, ResultLock: lock}
	return attempt, s.execute(txn)
}

// The client's next write has a shorter deadline, and acknowledges the first before its release.
func TestDelayedAttemptIsRefusedAfterEarlyAcknowledgement(t *testing.T) {
	s := newTestShard(t)
	lock := &pb.TxnResultLock{WriteId: &pb.WriteID{ClientLow: 1, Sequence: 1, Watermark: 1, DeadlineMicros: int64(s.now.Add(time.Minute))}}
	attempt, prepared := s.prepareWithResultLock(lock)
	next := newIncrement("other", 1)
	next.WriteId = &pb.WriteID{ClientLow: 1, Sequence: 2, Watermark: 2, DeadlineMicros: int64(s.now.Add(time.Second))}
	require.Nil(t, s.execute(next).Failure)
	s.executeRequest(&pb.Request{Resolution: pb.NewRelease(attempt, prepared.Participant, pb.TxnCommit{Version: prepared.Version})})
	s.now = s.now.Add(30 * time.Second)
	for range 2 {
		_, delayed := s.prepareWithResultLock(lock)
		require.Equal(t, pb.TxnState_TXN_STATE_RESULT_REFUSED, delayed.TxnState)
		s.changeLeader()
	}
}

// commitWithRecord leaves a decision, as while the shard of its first partition is down.
func (s *testShard) commitWithRecord(valueBytes int) *pb.Response {
	txn := newIncrement("tickets", 1)
	txn.Phase = &pb.TxnPhase{
		Kind: pb.TxnPhase_KIND_COMMIT, Attempt: &pb.TxnAttempt{IdLow: uint64(len(s.log)), DeadlineMicros: int64(s.now.Add(pb.TxnAttemptLifetime))},
		Participants: []*pb.TxnParticipant{{Key: fmt.Append(nil, "order", len(s.log)), StoresResult: true}}, RecordIndexes: []uint32{0},
		Fingerprint: make([]byte, pb.FingerprintBytes),
		Prepared:    &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: []*pb.Record{{Key: []byte("event"), Value: make([]byte, valueBytes)}}},
	}
	return s.execute(txn)
}

func TestLargeResultsLeaveHomeRoomForOtherTransactions(t *testing.T) {
	s := newTestShard(t)
	for range maxTxnTableBytes/pb.MaxValueBytes + 1 {
		s.commitWithRecord(pb.MaxValueBytes)
	}
	require.Nil(t, s.commitWithRecord(500).Failure)
	require.Nil(t, s.prepareTxn(newIncrement("seat", 1)).Failure)
}

func TestKnownBugEachDecisionCopiesRecordsOfGets(t *testing.T) {
	const valueBytes, commitCount = 32 << 10, 10
	s := newTestShard(t)
	for range commitCount {
		require.Nil(t, s.commitWithRecord(valueBytes).Failure)
	}
	byteCount := s.evaluator.txns.GetStats().ByteCount
	knownbugs.ExpectFailure(t, "LOAD-63", byteCount > 3*valueBytes, fmt.Sprintf("%d decisions with one record of %d bytes take %d bytes", commitCount, valueBytes, byteCount))
}

func TestBackupWithoutLockedResultRejectsOnlyItsKey(t *testing.T) {
	s, txn := newTestShard(t), newIncrement("order", 1)
	txn.IdempotencyKey = []byte("cart")
	attempt, prepared := s.prepareWithResultLock(&pb.TxnResultLock{IdempotencyKey: txn.IdempotencyKey, Fingerprint: txn.ComputeFingerprint()})
	reader, load := ShardReader{Shard: &pb.Shard{}, Reader: *s.newLockingReader()}, &pb.LoadRequest{}
	require.NoError(t, reader.CommitIntents(map[pb.TxnAttemptID]pb.TxnCommit{attempt.ID(): {Version: prepared.Version, Time: prepared.CommitTime}}))
	require.False(t, reader.LacksIdempotencyResults())
	require.NoError(t, reader.ScanIdempotencyResults(nil, func(result *pb.IdempotencyResult) bool {
		load.IdempotencyResults = append(load.IdempotencyResults, result)
		return true
	}))

	restored := newTestShard(t)
	require.Nil(t, restored.executeRequest(&pb.Request{Load: load}).Failure)
	require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, restored.execute(txn).Failure.GetReason())
	txn.IdempotencyKey = []byte("other")
	require.Nil(t, restored.execute(txn).Failure)
}

// retryAbortedAttempt prepares an attempt in s, has home abort it, and returns the response to a retry with its idempotency key.
func (s *testShard) retryAbortedAttempt(home *testShard, idempotencyKey string, beforeDecision func(*pb.TxnAttempt)) *pb.Response {
	txn := newIncrement("order", 1)
	txn.IdempotencyKey = []byte(idempotencyKey)
	attempt, prepared := s.prepareWithResultLock(&pb.TxnResultLock{IdempotencyKey: txn.IdempotencyKey, Fingerprint: txn.ComputeFingerprint()})
	beforeDecision(attempt)
	decided := home.executeRequest(&pb.Request{Resolution: &pb.TxnResolution{Kind: pb.TxnResolution_KIND_DECIDE, Attempt: attempt}})
	s.executeRequest(&pb.Request{Resolution: pb.NewRelease(attempt, prepared.Participant, decided.GetCommit())})
	return s.execute(txn)
}

func (s *testShard) recoverShard() {
	s.base.Retries.MarkResultsMissing(s.now)
	s.base.RecoveryEpoch++
	s.changeLeader()
}

func TestRecoveredHomeRejectsKeyOnlyIfAttemptNamesEarlierEpoch(t *testing.T) {
	for epoch, isRejected := range []bool{true, true, false} {
		first, home := newTestShard(t), newTestShard(t)
		home.recoverShard()
		home.recoverShard()
		first.now, home.now = first.now.Add(5*time.Second), home.now.Add(5*time.Second)
		failure := first.retryAbortedAttempt(home, "later", func(attempt *pb.TxnAttempt) { attempt.HomeRecoveryEpoch = uint64(epoch) }).Failure
		require.Equal(t, isRejected, failure != nil, "epoch %d: %v", epoch, failure)
	}
}

// The retry can choose another home, which knows nothing of the recovery.
func TestWriteIDIsNotRepeatedAfterCommitThatMayBeLost(t *testing.T) {
	s := newTestShard(t)
	lock := &pb.TxnResultLock{WriteId: s.newWriteID(1, false)}
	attempt, prepared := s.prepareWithResultLock(lock)
	s.executeRequest(&pb.Request{Resolution: pb.NewRelease(attempt, prepared.Participant, pb.TxnCommit{MayBeLost: true})})
	s.changeLeader()
	_, repeated := s.prepareWithResultLock(lock)
	require.Equal(t, pb.TxnState_TXN_STATE_RESULT_REFUSED, repeated.TxnState)
	retry := newIncrement("order", 1)
	retry.WriteId = s.newWriteID(1, true)
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, s.execute(retry).Outcome)
}

// Other partitions may have the writes of an attempt whose commit the recovery has lost.
func TestRecoveredHomeRejectsOnlyKeysOfUnfinishedAttempts(t *testing.T) {
	first, home := newTestShard(t), newTestShard(t)
	unfinished := first.retryAbortedAttempt(home, "unfinished", func(*pb.TxnAttempt) {
		first.now, home.now = first.now.Add(time.Minute), home.now.Add(time.Minute)
		home.recoverShard()
	})
	require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, unfinished.Failure.GetReason())
	first.now, home.now = first.now.Add(time.Minute), home.now.Add(time.Minute)
	require.Nil(t, first.retryAbortedAttempt(home, "later", func(*pb.TxnAttempt) {}).Failure)
	require.Nil(t, home.commitWithRecord(0).Failure)
}
