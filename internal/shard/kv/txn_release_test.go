package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

const paddedCounterCount = 10

// putPaddedCounters stores more than pb.MaxStoredOperandBytes, and returns a bounded increment of each counter.
func (s *testShard) putPaddedCounters() (increments []*pb.Mutation) {
	for index := range paddedCounterCount {
		key, value := fmt.Append(nil, "a#", index), []byte(strings.Repeat("0", pb.MaxValueBytes-1)+"7")
		s.execute(&pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: key, Value: value}}})
		increments = append(increments, &pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: key, Delta: 1, Max: new(int64(9))})
	}
	return increments
}

func (s *testShard) requireCountersReleased(attempt *pb.TxnAttempt, participant *pb.TxnParticipant, version uint64) {
	s.applyAll()
	require.Nil(s.t, s.executeRequest(&pb.Request{Resolution: pb.NewRelease(attempt, participant, pb.TxnCommit{Version: version})}).Failure)
	require.False(s.t, s.evaluator.txns.HasLocks())
	for index := range paddedCounterCount {
		require.Equal(s.t, "8", string(s.get(fmt.Sprint("a#", index)).Value))
	}
}

func TestPaddedCountersInOverlayAreNotReserved(t *testing.T) {
	s := newTestShard(t)
	txn := &pb.TxnRequest{Mutations: s.putPaddedCounters()}
	prepared := s.prepareTxn(txn)
	require.Empty(t, prepared.Participant.CounterKeys)
	s.requireCountersReleased(txn.Phase.Attempt, prepared.Participant, prepared.Version)
}

func TestReservationsOfPaddedCountersFromRelease1AreReleased(t *testing.T) {
	s, intent := newTestShard(t), &statepb.TxnIntent{Attempt: &pb.TxnAttempt{IdLow: 1}, Version: 100}
	for _, increment := range s.putPaddedCounters() {
		intent.Locks = append(intent.Locks, &statepb.TxnLock{Key: increment.Key, Mode: statepb.TxnLock_MODE_RESERVED, Delta: 1, Value: []byte("8")})
	}
	s.evaluator.txns.ApplyChange(&statepb.TxnChange{Intent: intent})
	s.requireCountersReleased(intent.Attempt, txntable.DescribeHolder(intent).Participant, intent.Version)
}

func TestRetryOfConflictOutsideHomeReturnsItsValue(t *testing.T) {
	s := newTestShard(t)
	current := &pb.Record{Key: []byte("seat"), Version: 7, Value: make([]byte, pb.MaxValueBytes)}
	for sequence := range uint64(20) { // They pass what the home keeps of conflicts' values.
		commit := newIncrement("order", 1)
		commit.WriteId, current.Version = s.newWriteID(sequence+1, false), current.Version+1
		commit.Phase = &pb.TxnPhase{
			Kind: pb.TxnPhase_KIND_COMMIT, Attempt: &pb.TxnAttempt{}, Prepared: &pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: current},
		}
		for range 2 {
			response := s.execute(commit)
			require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, response.Outcome)
			require.Len(t, response.Current.Value, pb.MaxValueBytes)
		}
	}
}
