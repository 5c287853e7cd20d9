package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
)

// newMarkedLoad continues the mark of previous, which may be nil. Each record has the value "imported".
func newMarkedLoad(action pb.LoadMarkRequest_Action, previous *pb.Response, keys ...string) *pb.LoadRequest {
	load := &pb.LoadRequest{Mark: &pb.LoadMarkRequest{
		Action: action, Start: []byte("a"), Id: []byte("digest"), Generation: previous.GetMark().GetGeneration(), ShardVersion: previous.GetVersion(),
	}}
	for _, key := range keys {
		if action == pb.LoadMarkRequest_ACTION_DIVIDE {
			load.Mark.ChildStarts = append(load.Mark.ChildStarts, []byte(key))
		} else {
			load.ConditionalRecords = append(load.ConditionalRecords, &pb.Record{Key: []byte(key), Value: []byte("imported")})
		}
	}
	return load
}

func (s *testShard) executeMark(action pb.LoadMarkRequest_Action, previous *pb.Response, keys ...string) *pb.Response {
	s.evaluator.SetClusterVersion(ids.ClusterVersion3)
	return s.executeLoad(newMarkedLoad(action, previous, keys...))
}

func (s *testShard) createMark() *pb.Response {
	return s.executeMark(pb.LoadMarkRequest_ACTION_CREATE, nil)
}

func (s *testShard) advanceMark(previous *pb.Response, keys ...string) *pb.Response {
	return s.executeMark(pb.LoadMarkRequest_ACTION_ADVANCE, previous, keys...)
}

func TestMarkNeedsItsClusterVersion(t *testing.T) {
	s := newTestShard(t)
	s.evaluator.SetClusterVersion(ids.ClusterVersion2)
	response := s.executeLoad(newMarkedLoad(pb.LoadMarkRequest_ACTION_CREATE, nil))
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, response.Outcome)
	require.True(t, response.Failure.Transient, "a gateway has allowed the load, so the leader's version only lags")
	parent := &pb.Response{Mark: &pb.LoadMark{Generation: 7}}
	require.NotZero(t, s.executeLoad(newMarkedLoad(pb.LoadMarkRequest_ACTION_CREATE, parent)).Mark.Generation)
}

func TestMarkHandlesNoKeyTwice(t *testing.T) {
	s := newTestShard(t)
	first := s.advanceMark(s.createMark(), "a", "b")
	s.executeLoad(&pb.LoadRequest{Records: []*pb.Record{{Key: []byte("b"), ExpiresAtMicros: 1}}})
	s.changeLeader()
	reopened := s.createMark()
	require.Equal(t, first.Mark.String(), reopened.Mark.String())
	require.Zero(t, s.advanceMark(reopened, "b", "c").LoadedCount)
	require.Empty(t, s.executeMark(pb.LoadMarkRequest_ACTION_DIVIDE, reopened, "b", "c").Mark.ChildStarts)
	require.Len(t, s.executeMark(pb.LoadMarkRequest_ACTION_DIVIDE, reopened, "c", "d").Mark.ChildStarts, 2)
	require.Zero(t, s.advanceMark(reopened, "c").LoadedCount)

	require.Zero(t, s.executeMark(pb.LoadMarkRequest_ACTION_DELETE, reopened).Mark.Generation)
	require.Zero(t, s.advanceMark(reopened, "b").LoadedCount)
	s.createMark()
	require.Zero(t, s.advanceMark(reopened, "b").LoadedCount, "an advance of an earlier generation")
	require.NotZero(t, s.executeMark(pb.LoadMarkRequest_ACTION_DELETE, reopened).Mark.Generation)
	require.Zero(t, s.get("b").Version+s.get("c").Version)
}

func TestMarkGivesKeysOfAnotherShardToChildPermanently(t *testing.T) {
	s := newTestShard(t)
	s.evaluator.keyRange.End = []byte("m")
	response := s.advanceMark(s.createMark(), "a", "n")
	require.Equal(t, "a", string(response.Mark.LastKey))
	require.Equal(t, [][]byte{[]byte("n")}, s.advanceMark(response, "n", "o").Mark.ChildStarts)
	s.evaluator.keyRange.End = nil
	require.Zero(t, s.advanceMark(response, "n").LoadedCount)
}

func TestProbeFencesEarlierAdvances(t *testing.T) {
	s := newTestShard(t)
	created := s.createMark()
	s.executeLoad(&pb.LoadRequest{ConditionalRecords: []*pb.Record{{Key: []byte("a")}}, ExpectedVersions: []uint64{pb.ProbeVersion}})
	refusal := s.advanceMark(created, "seat")
	require.Zero(t, s.get("seat").Version)
	require.EqualValues(t, 1, s.advanceMark(refusal, "seat").LoadedCount)
}

func TestMarkCountsRecordsThatItDoesNotWrite(t *testing.T) {
	s := newTestShard(t)
	existing := s.executeLoad(&pb.LoadRequest{Records: []*pb.Record{
		{Key: []byte("equal"), Value: []byte("imported")}, {Key: []byte("expired")},
		{Key: []byte("other expiry"), Value: []byte("imported"), ExpiresAtMicros: pb.MaxExpiryMicros}, {Key: []byte("other value")},
	}})
	load := newMarkedLoad(pb.LoadMarkRequest_ACTION_ADVANCE, s.createMark(), "equal", "expired", "other expiry", "other value")
	load.ConditionalRecords[1].ExpiresAtMicros = 1
	mark := s.executeLoad(load).Mark
	require.Equal(t, []any{int64(1), int64(2), "other expiry"}, []any{mark.ExpiredCount, mark.ConflictCount, string(mark.FirstConflictingKey)})
	for _, loaded := range load.ConditionalRecords {
		require.Equal(t, existing.Version, s.get(string(loaded.Key)).Version)
	}
}

func TestProbeWithPrefixesFencesOnlyTheirKeys(t *testing.T) {
	s := newTestShard(t)
	created := s.createMark()
	s.executeLoad(&pb.LoadRequest{
		ConditionalRecords: []*pb.Record{{Key: []byte("cart/")}}, ExpectedVersions: []uint64{pb.ProbeVersion},
		FencedPrefixes: [][]byte{[]byte("cart/"), []byte("seat/")},
	})
	require.EqualValues(t, 2, s.advanceMark(created, "account/1", "order/1").LoadedCount)
	refusal := s.advanceMark(created, "order/2", "seat/1", "user/1")
	require.Zero(t, refusal.LoadedCount)
	require.EqualValues(t, 1, s.advanceMark(refusal, "seat/1").LoadedCount)
}

func TestLargeMarkDoesNotReplaceSmallResultInFullTable(t *testing.T) {
	s, pool := newTestShard(t), budget.NewPool(1<<20)
	var childStarts []string
	for index := range pb.MaxLoadMarkChildren {
		childStarts = append(childStarts, fmt.Sprintf("b%04000d", index))
	}
	s.executeMark(pb.LoadMarkRequest_ACTION_DIVIDE, s.createMark(), childStarts...)
	id := s.newWriteID(2, false)
	id.Watermark = 2
	s.evaluator.retries.add(clientID{low: id.ClientLow}, 0, storedResult{1, s.now.Add(time.Minute), result{detail: make([]byte, 700)}})
	s.evaluator.retryPool = pool
	s.evaluator.SetRetryLimit(1)
	pool.NewAccount().Set(2 << 20)
	read := newMarkedLoad(pb.LoadMarkRequest_ACTION_READ, nil)
	read.WriteId = id
	require.Same(t, retryTableFull, s.executeRequest(&pb.Request{Load: read}).Failure)
}
