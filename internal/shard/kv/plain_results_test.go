package kv

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func TestConflictResultMatchesTheGeneratedEncoding(t *testing.T) {
	for _, valueBytes := range []int{0, 100, 256, 5000} {
		current := &pb.Record{Key: []byte("seat"), Value: make([]byte, valueBytes), Version: 7, ExpiresAtMicros: 1 << 50}
		expected := newResult(&pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: current})
		require.Equal(t, expected, new(detailBuffer).newConflictResult(current))
		require.Len(t, expected.detail, measureConflictResult(current))
	}
}

func TestCounterResultHasTheGeneratedEncoding(t *testing.T) {
	for _, counter := range []int64{0, -1, 64, math.MinInt64, math.MaxInt64} {
		response := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: uint64(counter) | 1, Counters: []int64{counter}}
		require.Equal(t, newResult(response), new(detailBuffer).newCounterResult(response.Version, counter))
	}
}

func TestConflictOfLaterConditionIsReplayedWithItsKey(t *testing.T) {
	for _, version := range []ids.ClusterVersion{ids.ClusterVersion2, ids.ClusterVersion3} {
		s := newTestShard(t)
		s.evaluator.SetClusterVersion(version)
		s.execute(newLargePut("p#b", 1))
		hold := newHold("p#a", time.Hour)
		hold.Conditions, hold.WriteId = append(hold.Conditions, newHold("p#b", 0).Conditions...), s.newWriteID(1, false)
		conflict := s.execute(hold)
		require.Equal(t, "p#b", string(conflict.Current.Key))

		var stored pb.Response
		found, _ := s.evaluator.retries.find(new(newWriteID(hold.WriteId)))
		require.NoError(t, found.fillResponse(&stored))
		require.Equal(t, version == ids.ClusterVersion3, len(stored.Current.Key) == 0, "release 7502f6a needs the key")

		s.execute(newDelete("p#b"))
		s.changeLeader()
		require.True(t, conflict.EqualVT(s.execute(hold)))
		hold.Conditions = nil
		require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN == s.execute(hold).Outcome, version == ids.ClusterVersion3, "another write with the same ID")
		require.Zero(t, s.get("p#a").Version)
	}
}

func TestOutcomeEqualsTheResponse(t *testing.T) {
	twoCounters := newIncrement("c", 1)
	twoCounters.Mutations = append(twoCounters.Mutations, twoCounters.Mutations[0])
	withResponses, withOutcomes := newTestShard(t), newTestShard(t)
	var expected []*pb.Response
	var outcomes []*Outcome
	for index, txn := range []*pb.TxnRequest{
		newIncrement("c", 0), twoCounters, newIncrement("c", 5), newHold("a", time.Hour), newHold("a", time.Hour), newIncrement("a", 1),
		newLargePut("a", 1), newHold("a", 0), newDelete("a"),
	} {
		txn.WriteId = withResponses.newWriteID(uint64(index+1), false)
		for range 2 { // The second is a replay.
			outcome, write := &Outcome{}, withOutcomes.fetch(txn)
			withOutcomes.appendEntry(func() { require.NoError(t, withOutcomes.evaluator.EvaluateOutcome(write, outcome)) })
			require.Equal(t, txn == twoCounters, outcome.Response != nil)
			expected, outcomes = append(expected, withResponses.execute(txn)), append(outcomes, outcome)
		}
	}
	for index, outcome := range outcomes {
		if outcome.Response == nil {
			outcome.Response = &pb.Response{}
			outcome.FillResponse(outcome.Response)
		}
		require.True(t, expected[index].EqualVT(outcome.Response), "write %d", index)
	}
}
