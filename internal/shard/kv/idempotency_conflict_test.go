package kv

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// sharingConflictCount conflicts on a value of sharedValueBytes exceed inlineValueBurstBytes.
const sharingConflictCount, sharedValueBytes = 200, 32 << 10

// executeIdempotentConflicts writes a record, and makes transactions with new idempotency keys conflict with it.
func (s *testShard) executeIdempotentConflicts(fill byte) (holds []*pb.TxnRequest, replay *pb.Response) {
	s.putValue("map", bytes.Repeat([]byte{fill}, sharedValueBytes))
	for range sharingConflictCount {
		hold := s.newIdempotentHold()
		holds, replay = append(holds, hold), s.execute(hold)
		s.applyAll()
		s.evaluator.Release(s.evaluator.index)
	}
	replay.Replayed = true
	return holds, replay
}

func (s *testShard) newIdempotentHold() *pb.TxnRequest {
	hold := newHold("map", 0)
	hold.IdempotencyKey = fmt.Appendf(nil, "%p/%d", s, len(s.log))
	return hold
}

func (s *testShard) requireReplays(expected *pb.Response, holds ...*pb.TxnRequest) {
	for index, hold := range holds {
		require.True(s.t, expected.EqualVT(s.execute(hold)), "transaction %d", index)
	}
}

func TestIdempotentConflictsLogOneVersionOnceAndReplayIt(t *testing.T) {
	s := newTestShard(t)
	holds, replay := s.executeIdempotentConflicts(1)
	require.Less(t, len(slices.Concat(s.log...)), inlineValueBurstBytes+2*sharedValueBytes+300*len(holds))
	s.executeIdempotentConflicts(2)
	s.execute(newDelete("map"))
	s.changeLeader()
	s.now = s.now.Add(pb.IdempotencyWindow)
	s.requireReplays(replay, holds...)
	s.now = s.now.Add(time.Second)
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.execute(holds[len(holds)-1]).Outcome)
}

// copyIdempotencyResults loads the unexpired results of s into target, as a backup and a restore do.
func (s *testShard) copyIdempotencyResults(target *testShard) {
	s.applyAll()
	reader := ShardReader{Shard: &pb.Shard{}, Reader: Reader{Source: s.rows, LogTime: s.now}}
	require.NoError(s.t, reader.ScanIdempotencyResults(nil, func(result *pb.IdempotencyResult) bool {
		request := &pb.Request{Load: &pb.LoadRequest{IdempotencyResults: []*pb.IdempotencyResult{result}}}
		require.NoError(s.t, request.Validate())
		return target.evaluate(&Write{PreparedWrite: prepareWrite(request)}).LoadedCount == 1
	}))
	target.changeLeader()
}

func TestRestoredConflictKeepsItsValueBesideTheSameVersion(t *testing.T) {
	source, target := newTestShard(t), newTestShard(t)
	sourceHolds, sourceReplay := source.executeIdempotentConflicts(1)
	targetHolds, targetReplay := target.executeIdempotentConflicts(2)
	require.Equal(t, sourceReplay.Current.Version, targetReplay.Current.Version)
	source.copyIdempotencyResults(target)
	target.requireReplays(sourceReplay, sourceHolds...)
	target.requireReplays(targetReplay, targetHolds...)
}

func TestValueRowOutlivesEveryRowThatRefersToIt(t *testing.T) {
	s := newTestShard(t)
	s.executeIdempotentConflicts(1)
	s.evaluator.inlineValueLimiter.SetBurst(0)
	for range 6 {
		hold, restored := s.newIdempotentHold(), newTestShard(t)
		replay := s.execute(hold)
		s.now = s.now.Add(pb.IdempotencyWindow * 9 / 10)
		restored.now, replay.Replayed = s.now, true
		s.copyIdempotencyResults(restored)
		restored.requireReplays(replay, hold)
	}
}

func TestRetryThatPrecedesApplyOfSharedConflictNeverApplies(t *testing.T) {
	s := newTestShard(t)
	_, replay := s.executeIdempotentConflicts(1)
	hold := s.newIdempotentHold()
	s.execute(hold)
	s.requireReplays(replay, hold)

	s.execute(newDelete("map"))
	early := s.fetch(hold)
	early.operands[0], early.idempotency.valueRow = record{}, nil
	refusal := s.evaluate(early)
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, refusal.Outcome)
	require.True(t, refusal.Failure.Transient)
	s.applyAll()
	s.requireReplays(replay, hold)
}
