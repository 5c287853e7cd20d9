package kv

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

var largestRow = append(AppendRecordHeader(nil, 1, 0), make([]byte, pb.MaxValueBytes)...)

func (s *testShard) storeLargestValue(key []byte) {
	s.rows[string(keys.AppendRecordKey(nil, key))] = largestRow
}

func TestNoValidTransactionExceedsMaxWriteBytes(t *testing.T) {
	require.Less(t, 2*MaxWriteBytes, rpc.MaxMessageBytes)
	rapid.Check(t, func(t *rapid.T) {
		s := newTestShard(t)
		drawKey := func() []byte { return fmt.Append(nil, "p#", rapid.IntRange(0, 2).Draw(t, "key")) }
		for range rapid.IntRange(0, 6).Draw(t, "storedCount") {
			s.storeLargestValue(drawKey())
		}
		txn := &pb.TxnRequest{IdempotencyKey: []byte("order"), WriteId: s.newWriteID(1, true)}
		for range rapid.IntRange(0, 3).Draw(t, "putCount") {
			txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: drawKey(), Value: largestRow[2:]})
		}
		for range rapid.IntRange(1, 100).Draw(t, "ttlCount") {
			txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL, Key: drawKey()})
		}
		for range rapid.IntRange(0, 20).Draw(t, "conditionCount") {
			txn.Conditions = append(txn.Conditions, &pb.Condition{Kind: pb.Condition_KIND_PRESENT, Key: drawKey()})
		}
		writes := []Write{{PreparedWrite: prepareWrite(&pb.Request{Txn: txn})}}
		require.NoError(t, writes[0].request.Validate())
		_, rowBytes, err := Fetch(s.rows, CachedVersions{s.versions, s.base.LogTime}, writes)
		require.NoError(t, err)
		require.Less(t, rowBytes, pb.MaxStoredOperandBytes+2*pb.MaxValueBytes)

		response := s.evaluate(&writes[0])
		require.LessOrEqual(t, len(s.log[0]), MaxWriteBytes)
		if response.Outcome == pb.Outcome_OUTCOME_REJECTED {
			require.Greater(t, (len(txn.Conditions)+len(txn.Mutations))*pb.MaxValueBytes, pb.MaxStoredOperandBytes)
			entry, err := DecodeEntry(s.log[0])
			require.NoError(t, err)
			require.Empty(t, entry.effects)
		}
	})
}

func TestResultIsReplayedAfterOperandsOutgrowTheLimit(t *testing.T) {
	s := newTestShard(t)
	txn := newHold("p#seat", 0)
	txn.IdempotencyKey = []byte("order")
	for range 20 {
		txn.Conditions = append(txn.Conditions, txn.Conditions[0])
	}
	first := s.execute(txn)
	s.changeLeader()
	s.storeLargestValue([]byte("p#seat"))
	require.Equal(t, first.Version, s.execute(txn).Version)
}

func TestOnlyUnexpiredValuesEndConditionalLoadEarly(t *testing.T) {
	const recordCount = 20
	for expiryOffset, expectedCount := range map[time.Duration]int{-time.Second: recordCount, time.Second: pb.MaxStoredOperandBytes/pb.MaxValueBytes + 1} {
		s, load := newTestShard(t), &pb.LoadRequest{ExpectedVersions: make([]uint64, recordCount)}
		row := append(AppendRecordHeader(nil, 1, s.now.Add(expiryOffset)), make([]byte, pb.MaxValueBytes)...)
		for index := range recordCount {
			key := fmt.Append(nil, "seat/", index)
			s.rows[string(keys.AppendRecordKey(nil, key))] = row
			load.ConditionalRecords = append(load.ConditionalRecords, &pb.Record{Key: key})
		}
		writes := []Write{{PreparedWrite: prepareWrite(&pb.Request{Load: load})}}
		_, rowBytes, err := Fetch(s.rows, CachedVersions{LogTime: s.now}, writes)
		require.NoError(t, err)
		require.Less(t, rowBytes, pb.MaxStoredOperandBytes+2*pb.MaxValueBytes)
		require.EqualValues(t, expectedCount, s.evaluate(&writes[0]).LoadedCount)
	}
}

func TestLoadOfTinyRecordsEndsAtItsEvaluatedSize(t *testing.T) {
	s := newTestShard(t)
	records := make([]*pb.Record, pb.MaxRequestBytes/3)
	record := &pb.Record{Key: []byte("key"), Version: 1 << 40, ExpiresAtMicros: math.MaxInt64}
	for index := range records {
		records[index] = record
	}
	response := s.evaluate(&Write{PreparedWrite: prepareWrite(&pb.Request{Load: &pb.LoadRequest{Records: records}})})
	require.Positive(t, response.LoadedCount)
	require.LessOrEqual(t, len(s.log[0]), MaxWriteBytes)
}

func TestFullRetryTableRefusesTheWritesThatFillIt(t *testing.T) {
	const maxBytes = 256 << 10
	for name, setIdentity := range map[string]func(id *pb.WriteID, number uint64){
		"new clients":  func(id *pb.WriteID, number uint64) { id.ClientLow, id.Sequence = number, 1 },
		"no watermark": func(id *pb.WriteID, number uint64) { id.ClientLow, id.Sequence = 1, number },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t)
			s.evaluator.SetRetryLimit(maxBytes)
			increment := func(id *pb.WriteID, timeout time.Duration) *pb.Failure {
				txn := newIncrement("n", 1)
				txn.WriteId, id.DeadlineMicros = id, int64(s.now.Add(timeout))
				return s.execute(txn).Failure
			}
			filler := &pb.WriteID{}
			for number := uint64(1); number < 5000; number++ {
				setIdentity(filler, number)
				increment(filler, 100*time.Second)
				require.Nil(t, increment(&pb.WriteID{ClientHigh: 1, Sequence: number, Watermark: number}, 100*time.Second))
			}
			require.Equal(t, retryTableFull, increment(filler, 100*time.Second))
			require.Less(t, s.evaluator.retries.byteCount, maxBytes)
			require.Nil(t, increment(&pb.WriteID{ClientHigh: 2, Sequence: 1}, 15*time.Second))

			s.now = s.now.Add(101 * time.Second)
			require.Nil(t, increment(filler, 100*time.Second))
			require.Less(t, s.evaluator.retries.byteCount, 1<<10)
		})
	}
}

func TestFullRetryTableAdmitsConcurrentWritesOfAcknowledgingClient(t *testing.T) {
	const poolBytes, concurrency = 4 << 20, 2000
	s := newTestShard(t)
	s.base.RetryPool = budget.NewPool(poolBytes)
	s.changeLeader()
	id := &pb.WriteID{ClientHigh: 1, DeadlineMicros: int64(s.now.Add(time.Minute))}
	// executeWrites acknowledges all earlier writes, and returns how many of writeCount apply.
	executeWrites := func(writeCount int) (appliedCount int) {
		txn := newIncrement("n", 1)
		txn.WriteId, id.Watermark = id, id.Sequence+1
		for range writeCount {
			if id.Sequence++; s.execute(txn).Failure == nil {
				appliedCount++
			}
		}
		return appliedCount
	}
	executeWrites(1)
	s.evaluator.SetRetryLimit(1)
	require.Equal(t, concurrency, executeWrites(concurrency))
	require.Equal(t, maxOutstandingResultCount, executeWrites(maxOutstandingResultCount+1))

	s.base.RetryPool.NewAccount().Set(poolBytes * 4 / 3)
	require.Less(t, executeWrites(concurrency), smallSessionBytes/storedResultBytes, "the rest of the reserve is for small sessions")
}

func TestCloneOfRetryTableCopiesOnlyChangedSessions(t *testing.T) {
	table, logTime := &RetryTable{}, ids.Timestamp(1e15)
	stored := storedResult{sequence: 1, deadline: logTime.Add(100 * time.Second)}
	for client := range uint64(10_000) {
		table.add(clientID{low: client}, 1, stored)
	}
	require.Less(t, testing.AllocsPerRun(1, func() {
		require.NoError(t, table.Clone().Apply(appendResult(nil, clientID{low: 1}, 1, stored), logTime.Add(time.Minute)))
	}), 20.0)
}

// newLargeValueTest stores a largest value with each of expiries, and returns a transaction that needs
// the keys for which isAbsent holds to be absent, and keeps the values of the others.
func newLargeValueTest(s *testShard, expiries []ids.Timestamp, isAbsent func(index int) bool) *pb.TxnRequest {
	txn := newHold("p#seat", 0)
	for index, expiry := range expiries {
		key := fmt.Append(nil, "p#", index)
		s.rows[string(keys.AppendRecordKey(nil, key))] = append(AppendRecordHeader(nil, 1<<40, expiry), largestRow[2:]...)
		if isAbsent(index) {
			txn.Conditions = append(txn.Conditions, &pb.Condition{Kind: pb.Condition_KIND_ABSENT, Key: key})
		} else {
			txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL, Key: key})
		}
	}
	return txn
}

func TestOnlyPresentValuesCountAgainstOperandLimit(t *testing.T) {
	for liveCount := range 11 {
		for _, liveTTL := range []time.Duration{0, time.Hour} {
			s := newTestShard(t)
			// Log time is zero, so the rows expire only with the entry that evaluates the transaction.
			expiries, liveExpiry := slices.Repeat([]ids.Timestamp{s.now}, 10), ids.Timestamp(0)
			if liveTTL > 0 {
				liveExpiry = s.now.Add(liveTTL)
			}
			expiries = append(expiries, slices.Repeat([]ids.Timestamp{liveExpiry}, liveCount)...)
			write := s.fetch(newLargeValueTest(s, expiries, func(index int) bool { return index < 10 }))
			retainedBytes := 0
			for _, operand := range write.operands {
				retainedBytes += len(operand.value)
			}
			require.LessOrEqual(t, retainedBytes, pb.MaxStoredOperandBytes+pb.MaxValueBytes)

			response := s.evaluate(write)
			if liveCount*pb.MaxValueBytes > pb.MaxStoredOperandBytes {
				require.Equal(t, pb.Failure_REASON_INVALID, response.Failure.GetReason())
				continue
			}
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%d live values: %v", liveCount, response.Failure)
			for index := range liveCount {
				require.Len(t, s.get(fmt.Sprint("p#", 10+index)).Value, pb.MaxValueBytes)
			}
		}
	}
}

func TestUnappliedDeletionsDoNotMakeTransactionInvalid(t *testing.T) {
	s := newTestShard(t)
	txn, deletion := newLargeValueTest(s, make([]ids.Timestamp, 12), func(int) bool { return true }), &pb.TxnRequest{}
	for _, condition := range txn.Conditions {
		deletion.Mutations = append(deletion.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: condition.Key})
	}
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.execute(deletion).Outcome)
	txn.WriteId = s.newWriteID(1, true)
	refusal := s.execute(txn)
	require.True(t, refusal.Failure.GetTransient())
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, refusal.Outcome)
	s.applyAll()
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.execute(txn).Outcome)
}

func TestTTLCoversTheOffsetBetweenCorrectClocks(t *testing.T) {
	const maxClockError, ttl = 100 * time.Millisecond, time.Second
	s := newTestShard(t)
	start := s.now
	s.now = start.Add(-maxClockError)
	s.execute(newHold("p#seat", ttl))
	s.now = start.Add(ttl - time.Millisecond + maxClockError)
	require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, s.execute(newHold("p#seat", 0)).Outcome)
}

// Log time stays ahead after a majority of clocks was, and a client would take it to other shards.
func TestPassedDeadlineTellsNoTimeThatTheClocksDeny(t *testing.T) {
	s := newTestShard(t)
	txn, now := newHold("p#seat", 0), s.now
	txn.WriteId = s.newWriteID(1, false)
	for _, s.now = range []ids.Timestamp{now.Add(time.Hour), now} {
		failure := s.execute(txn).Failure
		require.Equal(t, pb.Failure_REASON_DEADLINE_PASSED, failure.GetReason())
		require.EqualValues(t, s.now, failure.ShardTimeMicros)
	}
}
