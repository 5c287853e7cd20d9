package kv

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/test/knownbugs"
)

func newLargePut(key string, fill byte) *pb.TxnRequest {
	return &pb.TxnRequest{Mutations: []*pb.Mutation{
		{Kind: pb.Mutation_KIND_PUT, Key: []byte(key), Value: bytes.Repeat([]byte{fill}, 256<<10), TtlMs: 1e6},
	}}
}

func TestConflictsOnLargeRecordStayWithinRetryLimit(t *testing.T) {
	const maxBytes = 2 << 20
	for _, hasIdempotencyKey := range []bool{false, true} {
		s := newTestShard(t)
		s.evaluator.SetRetryLimit(maxBytes)
		s.execute(newLargePut("map", 1))
		var holds []*pb.TxnRequest
		var conflict *pb.Response
		for client := range uint64(40) {
			hold := newHold("map", 0)
			if hold.WriteId = s.newWriteID(1, true); hasIdempotencyKey {
				hold.IdempotencyKey = fmt.Append(nil, client)
			}
			hold.WriteId.ClientHigh = client
			holds, conflict = append(holds, hold), s.execute(hold)
			require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, conflict.Outcome)
			require.True(t, conflict.EqualVT(s.execute(hold)), "while the record is unapplied")
		}
		s.changeLeader()
		require.Less(t, len(s.base.Retries.Encode()), maxBytes/2)
		for _, hold := range holds {
			require.True(t, conflict.EqualVT(s.execute(hold)), "after a leader change")
		}

		for _, change := range []*pb.TxnRequest{newLargePut("map", 2), newDelete("map")} {
			s.execute(change)
			s.changeLeader()
			require.True(t, conflict.EqualVT(s.execute(holds[0])), "the table had room for the first value")
			if last := s.execute(holds[len(holds)-1]); hasIdempotencyKey {
				require.True(t, conflict.EqualVT(last))
			} else {
				require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, last.Outcome)
				require.Nil(t, last.Current)
			}
		}
		require.Zero(t, s.get("map").Version)
	}
}

func TestLargeConflictsOfEarlierReleaseAreBoundedAndKept(t *testing.T) {
	s := newTestShard(t)
	s.execute(newLargePut("map", 1))
	conflict := s.execute(newHold("map", 0))
	s.applyAll()
	var results [][]byte
	for client := range uint64(100) {
		results = append(results, appendResult(nil, clientID{client, 7}, 1, storedResult{1, s.now.Add(time.Minute), newResult(conflict)}))
	}
	decoded, err := DecodeRetryTable(slices.Concat(results...))
	require.NoError(t, err)
	replayed := &RetryTable{}
	require.NoError(t, replayed.Apply(slices.Concat(results...), s.now))
	for _, s.base.Retries = range []*RetryTable{decoded, replayed} {
		require.Less(t, s.base.Retries.byteCount, 9<<20)
		s.changeLeader()
		for client := range uint64(len(results)) {
			hold := newHold("map", 0)
			hold.WriteId = s.newWriteID(1, true)
			hold.WriteId.ClientHigh = client
			require.True(t, conflict.EqualVT(s.execute(hold)))
		}
	}
}

func TestConflictOfFirstAttemptIsFinal(t *testing.T) {
	for _, isRetryInDoubt := range []bool{false, true} {
		s := newTestShard(t)
		s.execute(newHold("seat", 0))
		hold := newHold("seat", 0)
		hold.WriteId = s.newWriteID(1, false)
		conflict := s.execute(hold)
		require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, conflict.Outcome)
		s.execute(newDelete("seat"))
		s.changeLeader()
		hold.WriteId.InDoubt = isRetryInDoubt
		require.True(t, conflict.EqualVT(s.execute(hold)))
		require.Zero(t, s.get("seat").Version)
	}
}

func newHoldWithID(key string, id *pb.WriteID, deadline ids.Timestamp) *pb.TxnRequest {
	hold := newHold(key, 0)
	hold.WriteId, id.DeadlineMicros = id, int64(deadline)
	return hold
}

func TestConflictsLogValuesAtBoundedRate(t *testing.T) {
	for _, valueBytes := range []int{400, 32 << 10} {
		s := newTestShard(t)
		put := newHold("seat", 0)
		put.Mutations[0].Value = bytes.Repeat([]byte{1}, valueBytes)
		s.execute(put)
		const conflictCount = 2000
		var hold *pb.TxnRequest
		for sequence := uint64(1); sequence <= conflictCount; sequence++ {
			hold = newHoldWithID("seat", &pb.WriteID{ClientLow: 1, Sequence: sequence, Watermark: sequence}, s.now.Add(time.Minute))
			require.Equal(t, put.Mutations[0].Value, s.execute(hold).Current.GetValue())
		}
		require.Less(t, len(slices.Concat(s.log...)), 200*conflictCount)
		require.Equal(t, put.Mutations[0].Value, s.execute(hold).Current.GetValue(), "a retry reads the value from the record")

		s.now = s.now.Add(2 * time.Second)
		laterHold := newHoldWithID("seat", &pb.WriteID{ClientLow: 2, Sequence: 1}, s.now.Add(time.Minute))
		conflict := s.execute(laterHold)
		s.execute(newDelete("seat"))
		s.changeLeader()
		require.True(t, conflict.EqualVT(s.execute(laterHold)), "the token bucket had refilled")
		require.True(t, conflict.EqualVT(s.execute(hold)), "the cache has the value")
		require.Zero(t, s.get("seat").Version)
	}
}

func TestConflictsLeaveRetryRoomForOtherWrites(t *testing.T) {
	s := newTestShard(t)
	s.evaluator.SetRetryLimit(64 << 10)
	s.execute(newHold("taken", 0))
	var response *pb.Response
	for client := range uint64(1000) {
		response = s.execute(newHoldWithID("taken", &pb.WriteID{ClientHigh: client, ClientLow: 1, Sequence: 1}, s.now.Add(10*time.Second)))
	}
	require.True(t, response.EqualVT(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: retryTableFull}))
	response = s.execute(newHoldWithID("free", &pb.WriteID{ClientLow: 2, Sequence: 1}, s.now.Add(time.Minute)))
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome)
}

func (s *testShard) putValue(key string, value []byte) {
	s.execute(&pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte(key), Value: value}}})
}

// executeConflicts makes conflictsPerVersion first attempts conflict with each of versionCount versions of one record.
func (s *testShard) executeConflicts(versionCount, conflictsPerVersion, valueBytes int) (holds []*pb.TxnRequest, conflicts []*pb.Response) {
	for version := range versionCount {
		s.putValue("seat", bytes.Repeat([]byte{byte(version)}, valueBytes))
		for range conflictsPerVersion {
			hold := newHoldWithID("seat", &pb.WriteID{ClientLow: 1, Sequence: uint64(len(s.log))}, s.now.Add(10*time.Second))
			holds, conflicts = append(holds, hold), append(conflicts, s.execute(hold))
		}
	}
	return holds, conflicts
}

func TestNewLeaderReplaysConflictsOfReplacedRecord(t *testing.T) {
	const versionCount, conflictsPerVersion = 40, 50
	for _, valueBytes := range []int{200, 32 << 10} {
		for _, version := range []ids.ClusterVersion{ids.ClusterVersion1, ids.ClusterVersion2} {
			s := newTestShard(t)
			s.evaluator.SetClusterVersion(version)
			holds, conflicts := s.executeConflicts(versionCount, conflictsPerVersion, valueBytes)
			require.Less(t, len(slices.Concat(s.log...)), 2*versionCount*valueBytes+conflictValueBurstBytes+200*len(holds))
			s.changeLeader()
			s.executeConflicts(100, 1, 32<<10) // They must not evict what the leader inherited.
			s.execute(newDelete("seat"))
			for index, hold := range holds {
				hold.WriteId.InDoubt = true
				require.True(t, conflicts[index].EqualVT(s.execute(hold)), "conflict %d", index)
			}
			require.Zero(t, s.get("seat").Version)
		}
	}
}

func TestEvictionOfCachedValueLeavesConflictFinal(t *testing.T) {
	s := newTestShard(t)
	holds, conflicts := s.executeConflicts(40, 2, 256<<10)
	s.execute(newDelete("seat"))
	s.changeLeader()
	require.Less(t, s.base.Retries.GetSize(), maxValueCacheBytes+200*len(holds))
	first, last := s.execute(holds[0]), len(holds)-1
	require.True(t, first.EqualVT(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: conflictValueReplaced}))
	require.True(t, conflicts[last].EqualVT(s.execute(holds[last])))
	require.Zero(t, s.get("seat").Version)

	s.now = s.now.Add(valueRetryDuration + valueReuseDuration + time.Second)
	s.execute(newDelete("seat"))
	require.Zero(t, s.evaluator.retries.GetSize())
}

func TestKnownBugRetryOfConflictEndsUnknownAfterEviction(t *testing.T) {
	s := newTestShard(t)
	holds, _ := s.executeConflicts(10, 1, 256<<10)
	outcome := s.execute(holds[0]).Outcome
	knownbugs.ExpectFailure(t, "LOAD-20", outcome != pb.Outcome_OUTCOME_CONFLICT, fmt.Sprint("the retry ended as ", outcome))
}

func TestConflictsOnManyRecordsLogValuesAtBoundedRate(t *testing.T) {
	const recordCount, conflictCount = 200, 2000
	s := newTestShard(t)
	for index := range recordCount {
		s.putValue(fmt.Sprint(index), make([]byte, 32<<10))
	}
	for sequence := uint64(1); sequence <= conflictCount; sequence++ {
		id := &pb.WriteID{ClientLow: 1, Sequence: sequence, Watermark: sequence}
		s.execute(newHoldWithID(fmt.Sprint(sequence%recordCount), id, s.now.Add(time.Minute)))
	}
	require.Less(t, len(slices.Concat(s.log[recordCount:]...)), maxValueCacheBytes+conflictValueBurstBytes+200*conflictCount)
}
