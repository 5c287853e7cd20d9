package kv

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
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

// newBurstOfGets returns the first count writes of one client, which are all in flight. Each reads another record of 64 KiB.
func (s *testShard) newBurstOfGets(count int) (burst []*pb.TxnRequest) {
	for index := range count {
		put := newHold(fmt.Sprint("e#cart/", index), 0)
		put.Mutations[0].Value = bytes.Repeat([]byte{byte(index)}, 64<<10)
		s.execute(put)
		checkout := s.newCheckoutWithGet(1, string(put.Mutations[0].Key))
		checkout.WriteId.Sequence, checkout.WriteId.Watermark, checkout.Phase.Attempt.IdHigh = uint64(index+1), 1, uint64(index)
		burst = append(burst, checkout)
	}
	return burst
}

func TestBurstOfGetsIsNeverRefused(t *testing.T) {
	s := newTestShard(t)
	s.evaluator.SetRetryLimit(testRetryLimit)
	burst := s.newBurstOfGets(60)
	var responses []*pb.Response
	for _, checkout := range burst {
		response := s.execute(checkout)
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome)
		require.Len(t, response.Records[0].Value, 64<<10)
		responses = append(responses, response)
		s.execute(newDelete(string(checkout.Mutations[1].Key)))
		require.True(t, response.EqualVT(s.execute(checkout)), "the entry has not applied")
	}
	require.Less(t, s.evaluator.retries.GetSize(), testRetryLimit/2+len(burst)*maxInlineReadBytes)

	s.changeLeader()
	for index, checkout := range burst {
		checkout.WriteId.InDoubt = true
		require.True(t, responses[index].EqualVT(s.execute(checkout)))
		// The commit of a retry whose prepare has failed does not show that the transaction has gets.
		checkout.Mutations, checkout.Phase.Prepared = checkout.Mutations[:1], &pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT}
		require.True(t, responses[index].EqualVT(s.execute(checkout)))
	}
	require.Equal(t, "60", string(s.get("e#sold").Value))
}

func TestRetryWithoutCounterReturnsRecordsOfReadRow(t *testing.T) {
	s := newTestShard(t)
	s.evaluator.SetRetryLimit(testRetryLimit)
	burst := s.newBurstOfGets(20)
	var responses []*pb.Response
	for _, txn := range burst {
		txn.Mutations[0] = &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: []byte("e#order"), Value: []byte("paid")}
		responses = append(responses, s.execute(txn))
	}
	require.Less(t, s.evaluator.retries.GetSize(), testRetryLimit/2, "no records are in read rows")
	s.changeLeader()
	for index, txn := range burst {
		replay := s.execute(txn)
		require.Len(t, replay.Records, 1)
		require.True(t, responses[index].EqualVT(replay))
	}
}

// The table's limit falls as other shards take the pool.
func TestGetsLeaveRoomInPoolOfOtherShards(t *testing.T) {
	s, pool := newTestShard(t), budget.NewPool(4*testRetryLimit)
	s.evaluator.retryPool = pool
	s.evaluator.SetRetryLimit(testRetryLimit)
	pool.NewAccount().Set(2 * testRetryLimit)
	burst := s.newBurstOfGets(10)
	for _, checkout := range burst {
		require.Len(t, s.execute(checkout).Records[0].Value, 64<<10)
	}
	require.Less(t, s.evaluator.retries.GetSize(), len(burst)*maxInlineReadBytes)

	// A value that is read again may be shared, and no watermark frees that.
	for index, checkout := range burst {
		require.Len(t, s.execute(s.newCheckoutWithGet(uint64(1000+index), string(checkout.Mutations[1].Key))).Records[0].Value, 64<<10)
	}
	require.Less(t, s.evaluator.retries.GetSize(), testRetryLimit/8)
}

func TestRefusalOfGetsHoldsNoWatermarkBelowResults(t *testing.T) {
	s := newTestShard(t)
	s.evaluator.SetClusterVersion(ids.ClusterVersion3)
	s.evaluator.SetRetryLimit(testRetryLimit)
	burst := s.newBurstOfGets(20)
	for _, checkout := range append(burst[1:], burst[0]) {
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.execute(checkout).Outcome)
	}
}

func TestReplayedGetsLeaveRoomForOtherWrites(t *testing.T) {
	s := newTestShard(t)
	burst := s.newBurstOfGets(60)
	for index, checkout := range burst {
		checkout.IdempotencyKey, checkout.Phase.Fingerprint = fmt.Append(nil, index), make([]byte, fingerprintBytes)
		first := checkout.CloneVT()
		first.WriteId = nil
		s.execute(first)
	}
	s.evaluator.SetRetryLimit(testRetryLimit)
	for _, checkout := range burst {
		replayed := s.execute(checkout)
		require.True(t, replayed.Replayed)
		require.Len(t, replayed.Records[0].Value, 64<<10)
		require.True(t, replayed.EqualVT(s.execute(checkout)))
	}
	hold := newHold("e#seat", 0)
	hold.WriteId = s.newWriteID(1, false)
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.execute(hold).Outcome)
}
