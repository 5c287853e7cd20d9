package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/test/knownbugs"
)

// executeWatched returns the events of the request's entry.
func (s *testShard) executeWatched(request *pb.Request) []string {
	s.applyAll()
	writes := []Write{{PreparedWrite: prepareWrite(request)}}
	_, _, err := Fetch(s.rows, CachedVersions{}, writes)
	require.NoError(s.t, err)
	_, _, err = FetchWatched(s.rows, CachedVersions{}, keys.RangeSet{{}}, writes)
	require.NoError(s.t, err)
	require.Equal(s.t, pb.Outcome_OUTCOME_APPLIED, s.evaluate(&writes[0]).Outcome)
	return s.listLastEvents()
}

func (s *testShard) listLastEvents() (events []string) {
	entry, err := DecodeEntry(s.log[len(s.log)-1])
	require.NoError(s.t, err)
	require.NoError(s.t, entry.VisitEvents(keys.Range{}, func(event *pb.WatchEvent) {
		events = append(events, fmt.Sprintf("%s %s=%s", strings.TrimPrefix(event.Kind.String(), "KIND_"), event.Record.Key, event.Record.Value))
	}))
	return events
}

func joinMutations(txns ...*pb.TxnRequest) *pb.TxnRequest {
	joined := &pb.TxnRequest{}
	for _, txn := range txns {
		joined.Mutations = slices.Concat(joined.Mutations, txn.Mutations)
	}
	return joined
}

func TestLogHasOnlyLastWriteOfEachKey(t *testing.T) {
	s := newTestShard(t)
	txn := joinMutations(newIncrement("a#1", 2), newIncrement("a#2", 1), newIncrement("a#3", 7), newIncrement("a#1", -4), newDelete("a#2"))
	require.Equal(t, []string{"PUT a#3=7", "PUT a#1=-2", "DELETE a#2="}, s.executeWatched(&pb.Request{Txn: txn}))

	commit := joinMutations(newIncrement("a#1", 5), newIncrement("a#1", 5))
	commit.Phase = &pb.TxnPhase{Kind: pb.TxnPhase_KIND_COMMIT, Attempt: &pb.TxnAttempt{DeadlineMicros: int64(s.now.Add(pb.TxnAttemptLifetime))}}
	require.Equal(t, []string{"PUT a#1=8"}, s.executeWatched(&pb.Request{Txn: commit}))

	records := []*pb.Record{{Key: []byte("b"), Value: []byte("1")}, {Key: []byte("b"), Value: []byte("2")}, {Key: []byte("c"), Value: []byte("3")}}
	require.Equal(t, []string{"PUT b=2", "PUT c=3"}, s.executeWatched(&pb.Request{Load: &pb.LoadRequest{Records: records}}))
}

func TestWriteLogsExpiryThatItsConditionNeeds(t *testing.T) {
	s, sale := newTestShard(t), newIncrement("a#sold", 1)
	s.execute(newHold("a#hold", time.Second))
	s.now = s.now.Add(2 * time.Second)
	sale.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: []byte("a#hold")}}
	require.Equal(t, []string{"EXPIRE a#hold=held", "PUT a#sold=1"}, s.executeWatched(&pb.Request{Txn: sale}))
}

func TestOnlyLockFromBeforeExpiryPostponesIt(t *testing.T) {
	s, userKeys := newTestShard(t), [][]byte{[]byte("a#1"), []byte("b#1")}
	s.evaluator.onExpiringRecord = func([]byte, ids.Timestamp, ids.Timestamp) {}
	s.execute(newHold("a#1", time.Second))
	s.execute(newHold("b#1", time.Second))
	s.prepareTxn(&pb.TxnRequest{Conditions: []*pb.Condition{{Kind: pb.Condition_KIND_PRESENT, Key: userKeys[0]}}})
	s.now = s.now.Add(2 * time.Second)
	s.prepareTxn(&pb.TxnRequest{Conditions: []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: userKeys[1]}}})
	s.applyAll()
	due, _, err := FetchDue(s.rows, CachedVersions{}, userKeys, s.now)
	require.NoError(t, err)
	s.appendEntry(func() { s.evaluator.LogExpiries(due) })
	require.Equal(t, []string{"EXPIRE b#1=held"}, s.listLastEvents())
}

// newShardWithoutExpiryIndex has an expired record in the small prefix "a", and one in the large prefix "b".
func newShardWithoutExpiryIndex(t *testing.T) *testShard {
	s := newTestShard(t)
	s.execute(newHold("a#1", time.Second))
	s.execute(newHold("a#2", time.Hour))
	s.execute(newSizedPut("b#1", maxRangeExpiryScanBytes))
	s.execute(newHold("b#2", time.Second))
	s.now = s.now.Add(2 * time.Second)
	s.changeLeader()
	return s
}

func (s *testShard) deleteWatchedPrefix(t *testing.T, prefix string) *pb.Response {
	deleted := keys.Range{Start: []byte(prefix), End: keys.PrefixEnd([]byte(prefix))}
	writes := []Write{{
		PreparedWrite: prepareWrite(&pb.Request{DeleteRange: &pb.DeleteRangeRequest{Start: deleted.Start, End: deleted.End, IdempotencyKey: []byte("once")}}),
		RangeExpiries: &RangeExpiries{Watched: keys.RangeSet{{}}, Deadline: s.now.Add(time.Second), Deleted: deleted},
	}}
	_, _, err := Fetch(s.rows, CachedVersions{}, writes)
	require.NoError(t, err)
	_, _, err = FetchWatched(s.rows, CachedVersions{}, keys.RangeSet{{}}, writes)
	require.NoError(t, err)
	return s.evaluate(&writes[0])
}

func TestRangeDeleteScansSmallRangeThatIndexCannotAnswer(t *testing.T) {
	s := newShardWithoutExpiryIndex(t)
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.deleteWatchedPrefix(t, "a").Outcome)
	require.Equal(t, []string{"EXPIRE a#1=held", "DELETE_RANGE a="}, s.listLastEvents())
	require.Same(t, staleExpiries, s.deleteWatchedPrefix(t, "b").Failure)
}

func TestKnownBugLargeRangeDeleteWaitsForExpiryIndex(t *testing.T) {
	response := newShardWithoutExpiryIndex(t).deleteWatchedPrefix(t, "b")
	knownbugs.ExpectFailure(t, "LOAD-46", response.Outcome != pb.Outcome_OUTCOME_APPLIED, response.Failure.GetMessage())
}
