package kv

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const testRetryLimit = 2 << 20

// newCheckoutWithGet returns the commit of a client's first write, which counts a sale and reads key.
func (s *testShard) newCheckoutWithGet(client uint64, key string) *pb.TxnRequest {
	txn := newIncrement("e#sold", 1)
	txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: []byte(key)})
	txn.WriteId = &pb.WriteID{ClientHigh: client, ClientLow: 1, Sequence: 1, DeadlineMicros: int64(s.now.Add(10 * time.Second))}
	txn.Phase = &pb.TxnPhase{Kind: pb.TxnPhase_KIND_COMMIT, Attempt: &pb.TxnAttempt{IdLow: client, DeadlineMicros: int64(s.now.Add(pb.TxnAttemptLifetime))}}
	return txn
}

func TestGetsOfOneRecordShareItsValue(t *testing.T) {
	s := newTestShard(t)
	s.evaluator.SetRetryLimit(4 * testRetryLimit)
	s.execute(newLargePut("e#map", 1))
	checkouts, responses := map[uint64]*pb.TxnRequest{}, map[uint64]*pb.Response{}
	for client := range uint64(600) {
		s.now = s.now.Add(100 * time.Millisecond)
		checkouts[client] = s.newCheckoutWithGet(client, "e#map")
		responses[client] = s.execute(checkouts[client])
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, responses[client].Outcome)
		require.Empty(t, responses[client].ValueSequences)
	}
	s.execute(newLargePut("e#map", 2))
	s.changeLeader()
	require.Less(t, len(s.base.Retries.Encode()), testRetryLimit)
	for client, checkout := range checkouts {
		checkout.WriteId.InDoubt = true
		if replay := s.execute(checkout); !responses[client].EqualVT(replay) {
			require.Less(t, ids.Timestamp(checkout.WriteId.DeadlineMicros), s.now)
			require.Equal(t, pb.Failure_REASON_DEADLINE_PASSED, replay.Failure.GetReason())
			require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, replay.Outcome)
		}
	}
	require.Equal(t, "600", string(s.get("e#sold").Value))
}

func TestGetsBetweenOwnWritesKeepTheirValues(t *testing.T) {
	s := newTestShard(t)
	txn := s.newCheckoutWithGet(1, "e#map")
	for fill := range byte(4) {
		put := &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: []byte("e#map"), Value: bytes.Repeat([]byte{fill}, 2*maxInlineReadBytes)}
		txn.Mutations = append(txn.Mutations, put, txn.Mutations[1])
	}
	first := s.execute(txn)
	require.Len(t, first.Records, 5)
	s.changeLeader()
	require.True(t, first.EqualVT(s.execute(txn)))
}

func TestGetsLeaveRoomForOtherWrites(t *testing.T) {
	for _, version := range []ids.ClusterVersion{ids.ClusterVersion3, ids.MaxClusterVersion} {
		s := newTestShard(t)
		s.evaluator.SetClusterVersion(version)
		s.evaluator.SetRetryLimit(testRetryLimit)
		appliedCount := 0
		for client := range uint64(20) {
			s.execute(newLargePut("e#map", byte(client)))
			if response := s.execute(s.newCheckoutWithGet(client, "e#map")); response.Outcome == pb.Outcome_OUTCOME_APPLIED {
				appliedCount++
			} else {
				require.Same(t, noRoomForReads, response.Failure)
			}
		}
		require.Equal(t, fmt.Sprint(appliedCount), string(s.get("e#sold").Value))
		hold := newHold("e#seat", 0)
		hold.WriteId = s.newWriteID(1, false)
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.execute(hold).Outcome)

		next := s.newCheckoutWithGet(0, "e#map")
		next.WriteId.Sequence, next.WriteId.Watermark = 2, 2
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.execute(next).Outcome, "the client frees as much as it adds")
	}
}

func TestGetsOfAbsentRecordsLeaveRoomForOtherWrites(t *testing.T) {
	s := newTestShard(t)
	s.evaluator.SetRetryLimit(testRetryLimit)
	for client := range uint64(1000) {
		checkout := s.newCheckoutWithGet(client, "e#map")
		for seat := range 100 {
			checkout.Mutations = append(checkout.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: fmt.Appendf(nil, "e#seat/%030d", seat)})
		}
		if response := s.execute(checkout); response.Outcome != pb.Outcome_OUTCOME_APPLIED {
			require.Same(t, noRoomForReads, response.Failure)
		}
	}
	hold := newHold("e#seat", 0)
	hold.WriteId = s.newWriteID(1, false)
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.execute(hold).Outcome)
}
