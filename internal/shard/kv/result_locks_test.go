package kv

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/txntable"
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
	return s.commitWithRecords("tickets", &pb.Record{Key: []byte("event"), Value: make([]byte, valueBytes)})
}

func (s *testShard) commitWithRecords(home string, records ...*pb.Record) *pb.Response {
	txn, attempt := newIncrement(home, 1), &pb.TxnAttempt{IdLow: uint64(len(s.log)), Home: []byte(home), DeadlineMicros: int64(s.now.Add(pb.TxnAttemptLifetime))}
	txn.Phase = &pb.TxnPhase{
		Kind: pb.TxnPhase_KIND_COMMIT, Attempt: attempt, Fingerprint: make([]byte, pb.FingerprintBytes),
		Participants: []*pb.TxnParticipant{{Key: fmt.Append(nil, "order", len(s.log)), StoresResult: true}},
		Prepared:     &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: records},
	}
	for index := range records {
		txn.Phase.RecordIndexes = append(txn.Phase.RecordIndexes, uint32(index))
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

// The decisions for one shard that is down fill half of the table, and those for a second another quarter.
func TestStalledResultsLeaveHomeRoomForOtherLargeResults(t *testing.T) {
	s := newTestShard(t)
	for _, expectedCount := range []int{16, 8, 0} {
		commitCount := 0
		for s.commitWithRecord(pb.MaxValueBytes).Failure == nil {
			commitCount++
		}
		require.Equal(t, expectedCount, commitCount)
		s.now = s.now.Add(stalledDecisionAge)
	}
	require.Nil(t, s.prepareTxn(newIncrement("seat", 1)).Failure)
}

func TestDecisionsLogOneCopyOfTheirCommonRecord(t *testing.T) {
	const valueBytes = 32 << 10
	s := newTestShard(t)
	for range 10 {
		require.Nil(t, s.commitWithRecord(valueBytes).Failure)
	}
	require.Less(t, len(slices.Concat(s.log...)), 2*valueBytes)
}

// The gets between a transaction's own writes of a key have one version, and different values.
func TestReplicaHasRecordsOfEachDecision(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, replica := newTestShard(t), txntable.NewApplied(nil)
		expected := map[uint64][]*pb.Record{}
		drawRecord := rapid.Custom(func(t *rapid.T) *pb.Record {
			return &pb.Record{Key: []byte("event"), Version: 1, Value: bytes.Repeat([]byte{rapid.ByteRange(0, 1).Draw(t, "value")}, 2*maxInlineReadBytes)}
		})
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				id, records := uint64(len(s.log)), rapid.SliceOfN(drawRecord, 1, 3).Draw(t, "records")
				require.Nil(t, s.commitWithRecords(rapid.SampledFrom([]string{"a", "b"}).Draw(t, "home"), records...).Failure)
				expected[id] = records
			},
			"forget": func(t *rapid.T) {
				attempt := &pb.TxnAttempt{IdLow: uint64(max(len(s.log)-rapid.IntRange(1, 3).Draw(t, "age"), 0)), Home: []byte("a")}
				s.executeRequest(&pb.Request{Resolution: &pb.TxnResolution{Kind: pb.TxnResolution_KIND_FORGET, Attempt: attempt}})
				delete(expected, attempt.IdLow)
			},
		})
		for index, encoded := range s.log {
			entry, err := DecodeEntry(encoded)
			require.NoError(t, err)
			require.NoError(t, replica.ApplyEntry(entry.TxnChanges, ids.Index(index+1), func() error { return nil }))
		}
		stored, err := txntable.Decode(replica.GetTable().Encode())
		require.NoError(t, err)
		require.Equal(t, s.evaluator.txns.GetStats(), stored.GetStats())
		for id, records := range expected {
			require.True(t, (&pb.TxnResult{Records: records}).EqualVT(&pb.TxnResult{Records: stored.FindDecision(pb.TxnAttemptID{Low: id}).Result.Records}))
		}
	})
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
