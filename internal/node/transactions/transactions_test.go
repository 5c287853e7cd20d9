package transactions

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// testNode has one evaluator, in whose overlay all rows stay. A key's first byte stands for its shard.
type testNode struct {
	t         require.TestingT
	scheduler *sim.Scheduler
	service   *Service
	evaluator *kv.Evaluator
	table     *txntable.Applied
	lastIndex ids.Index
	// stalledCount counts the requests for the key "stalled", which get no response.
	stalledCount int
	// estimateOffset is how far the shard's estimate of the time is ahead of its log time.
	estimateOffset time.Duration
}

type emptySource struct{ kv.FetchSource }

func (emptySource) Get([]byte) ([]byte, error) { return nil, nil }
func (emptySource) Prefetch([][]byte)          {}

func newTestNode(t require.TestingT) *testNode {
	n := &testNode{
		t: t, scheduler: sim.NewScheduler(1), table: txntable.NewApplied(nil),
		evaluator: kv.NewEvaluator(1, kv.Base{Retries: &kv.RetryTable{}}),
	}
	n.evaluator.SetClusterVersion(ids.MaxClusterVersion)
	n.service = New(Options{
		Runtime: n.scheduler.NewProcess("node"), Queues: budget.NewPool(64 << 20), Execute: n.executeRequests,
		CountWithheld:     func([]byte, int) {},
		GetClusterVersion: func() ids.ClusterVersion { return ids.MaxClusterVersion },
		CheckEnabled:      func() *pb.Failure { return nil },
		FindShard:         func(key []byte) ids.ShardID { return ids.ShardID(key[0]) },
		FindRecoveryEpoch: func([]byte) uint64 { return 0 },
		GetClusterTime:    n.scheduler.Now, FindTable: func([]byte) *txntable.Applied { return n.table },
	})
	return n
}

func (n *testNode) executeRequests(requests []*pb.Request, responder Responder) {
	for _, request := range requests {
		require.NoError(n.t, request.Validate())
		if string(request.FirstKey()) == "stalled" {
			n.stalledCount++
			continue
		}
		var preparer kv.Preparer
		preparer.ReserveWrite(request)
		writes, response := []kv.Write{{PreparedWrite: preparer.PrepareWrite(request)}}, &pb.Response{}
		_, _, err := kv.Fetch(emptySource{}, kv.CachedVersions{}, writes)
		require.NoError(n.t, err)
		n.lastIndex++
		estimate := n.scheduler.Now().Add(n.estimateOffset)
		n.evaluator.BeginEntry(n.lastIndex, kv.TimeBounds{Earliest: n.scheduler.Now(), Estimate: estimate, Latest: estimate})
		require.NoError(n.t, n.evaluator.Evaluate(&writes[0], response))
		entry, err := kv.DecodeEntry(n.evaluator.FinishEntry(nil))
		require.NoError(n.t, err)
		require.NoError(n.t, n.table.ApplyEntry(entry.TxnChanges, n.lastIndex, func() error { return nil }))
		response.Id = request.Id
		responder.Respond(response)
	}
}

// runTxn also requires that the transaction leaves no lock, decision or charge behind.
func (n *testNode) runTxn(txn *pb.TxnRequest) (response *pb.Response) {
	responder := responderFunc(func(answer *pb.Response) { response = answer })
	n.executeRequests(n.service.Coordinator.TakeRequests([]*pb.Request{{Txn: txn}}, responder), responder)
	n.scheduler.RunFor(100 * time.Millisecond)
	require.Zero(n.t, n.table.GetTable().GetStats())
	require.Zero(n.t, n.service.Coordinator.account.GetUsedBytes())
	return response
}

func drawTxn(t *rapid.T) *pb.TxnRequest {
	drawKey := func() []byte { return []byte(rapid.StringMatching(`[abc]#[xy]`).Draw(t, "key")) }
	drawValue := func() []byte { return []byte(rapid.SampledFrom([]string{"1", "2", "text", ""}).Draw(t, "value")) }
	txn := &pb.TxnRequest{}
	for range rapid.IntRange(0, 3).Draw(t, "condition_count") {
		txn.Conditions = append(txn.Conditions, rapid.SampledFrom([]*pb.Condition{
			{Kind: pb.Condition_KIND_ABSENT}, {Kind: pb.Condition_KIND_PRESENT}, {Kind: pb.Condition_KIND_VALUE_EQUALS, Value: drawValue()},
		}).Draw(t, "condition"))
		txn.Conditions[len(txn.Conditions)-1].Key = drawKey()
	}
	for range rapid.IntRange(1, 8).Draw(t, "mutation_count") {
		delta := rapid.Int64Range(-2, 3).Draw(t, "delta")
		txn.Mutations = append(txn.Mutations, rapid.SampledFrom([]*pb.Mutation{
			{Kind: pb.Mutation_KIND_PUT, Value: drawValue()}, {Kind: pb.Mutation_KIND_DELETE}, {Kind: pb.Mutation_KIND_GET},
			{Kind: pb.Mutation_KIND_SET_TTL, TtlMs: 1e9}, {Kind: pb.Mutation_KIND_INCREMENT, Delta: delta},
			{Kind: pb.Mutation_KIND_INCREMENT, Delta: delta, Min: new(int64(-1)), Max: new(int64(5))},
		}).Draw(t, "mutation"))
		txn.Mutations[len(txn.Mutations)-1].Key = drawKey()
	}
	return txn
}

// joinPartitions returns txn with all keys in the partition "joined#".
func joinPartitions(txn *pb.TxnRequest) *pb.TxnRequest {
	txn = txn.CloneVT()
	for _, condition := range txn.Conditions {
		condition.Key = append([]byte("joined#"), condition.Key...)
	}
	for _, mutation := range txn.Mutations {
		mutation.Key = append([]byte("joined#"), mutation.Key...)
	}
	return txn
}

// describeResult names each version after the transaction that returned it.
func describeResult(response *pb.Response, txnIndex int, txnIndexes map[uint64]int) string {
	if response.Version != 0 {
		txnIndexes[response.Version] = txnIndex
	}
	description := fmt.Sprint(response.Outcome, response.Counters)
	for _, record := range append(response.Records, response.Current) {
		description += fmt.Sprintf(" %s=%q of %d, TTL %t", bytes.TrimPrefix(record.GetKey(), []byte("joined#")),
			record.GetValue(), txnIndexes[record.GetVersion()], record.GetExpiresAtMicros() != 0)
	}
	return description
}

func TestResultsDoNotDependOnPartitions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		joined, divided := newTestNode(t), newTestNode(t)
		joinedIndexes, dividedIndexes := map[uint64]int{}, map[uint64]int{}
		for index, txn := range rapid.SliceOfN(rapid.Custom(drawTxn), 10, 30).Draw(t, "txns") {
			txn.IdempotencyKey = fmt.Append(nil, index)
			expected := describeResult(joined.runTxn(joinPartitions(txn)), index+1, joinedIndexes)
			require.Equal(t, expected, describeResult(divided.runTxn(txn), index+1, dividedIndexes))
			replayed := divided.runTxn(txn)
			require.True(t, replayed.Replayed)
			require.Equal(t, expected, describeResult(replayed, index+1, dividedIndexes))
		}
	})
}

func newMutations(kind pb.Mutation_Kind, count, valueBytes int) *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for index := range count {
		txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: kind, Key: fmt.Append(nil, "key", index), Value: make([]byte, valueBytes)})
	}
	return txn
}

func TestGetsPastTheirLimitWriteNothing(t *testing.T) {
	n := newTestNode(t)
	require.True(t, isApplied(n.runTxn(newMutations(pb.Mutation_KIND_PUT, pb.MaxTxnOperations, 16<<10))))
	require.Len(t, n.runTxn(newMutations(pb.Mutation_KIND_GET, 64, 0)).Records, 64)
	for _, getCount := range []int{65, 127} { // The home's record passes the limit, or the others do.
		txn := newMutations(pb.Mutation_KIND_GET, getCount+1, 0)
		txn.Mutations[getCount].Kind = pb.Mutation_KIND_DELETE
		require.Equal(t, pb.NewOversizedReadsFailure().Message, n.runTxn(txn).Failure.GetMessage())
		txn.Mutations, txn.Mutations[getCount].Kind = txn.Mutations[getCount:], pb.Mutation_KIND_GET
		require.NotZero(t, n.runTxn(txn).Records[0].Version)
	}
}

func TestIdempotencyKeyCoversEveryPartition(t *testing.T) {
	n := newTestNode(t)
	txn := newMutations(pb.Mutation_KIND_PUT, 2, pb.MaxValueBytes)
	txn.IdempotencyKey = []byte("first")
	require.True(t, isApplied(n.runTxn(txn)))
	txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: txn.Mutations[1].Key}}
	require.Contains(t, n.runTxn(txn).Failure.GetMessage(), "was used for a different request")
	for index := range 6 { // Past a burst, conflicts in one partition would share a row for their value.
		txn.IdempotencyKey = []byte(strings.Repeat("x", 1+index/2))
		require.Len(t, n.runTxn(txn).Current.GetValue(), pb.MaxValueBytes)
	}
}

func TestFullWindowHoldsBackOnlyTransactionsOfItsShard(t *testing.T) {
	for _, remainingMs := range []uint32{0, 10_000} {
		checkFullWindow(t, remainingMs)
	}
}

func checkFullWindow(t *testing.T, remainingMs uint32) {
	n, outcomeCounts := newTestNode(t), map[pb.Outcome]int{}
	submitTxn := func(lastKey string) {
		txn := newMutations(pb.Mutation_KIND_GET, 3, 0)
		txn.Mutations[2].Key = []byte(lastKey)
		n.service.Coordinator.TakeRequests([]*pb.Request{{Txn: txn, RemainingMs: remainingMs}}, responderFunc(func(response *pb.Response) { outcomeCounts[response.Outcome]++ }))
	}
	for range windowStepCount + 100 {
		submitTxn("stalled")
	}
	n.scheduler.RunFor(100 * time.Millisecond)
	submitTxn("other")
	n.scheduler.RunFor(100 * time.Millisecond)
	require.Equal(t, map[pb.Outcome]int{pb.Outcome_OUTCOME_APPLIED: 1}, outcomeCounts)
	n.scheduler.RunFor(admission.MaxWait)
	require.Equal(t, 100, outcomeCounts[pb.Outcome_OUTCOME_REJECTED])
	require.Equal(t, windowStepCount, n.stalledCount)
}

// Such intents could fill a shard's table by themselves, and so be refused as overloaded at each retry.
func TestKeptValuesPastTheirLimitAreInvalid(t *testing.T) {
	n := newTestNode(t)
	for _, put := range newMutations(pb.Mutation_KIND_PUT, 40, pb.MaxValueBytes).Mutations {
		n.runTxn(&pb.TxnRequest{Mutations: []*pb.Mutation{put}})
	}
	require.Equal(t, pb.Failure_REASON_INVALID, n.runTxn(newMutations(pb.Mutation_KIND_SET_TTL, 40, 0)).Failure.GetReason())
	require.True(t, isApplied(n.runTxn(newMutations(pb.Mutation_KIND_SET_TTL, 16, 0))))
}

// The prepare answers after the transaction's expiry, as it does behind a standing queue.
func TestPreparedAttemptCommitsWhileItsCallerHasTime(t *testing.T) {
	for remainingMs, expected := range map[uint32]pb.Outcome{10_000: pb.Outcome_OUTCOME_APPLIED, 4000: pb.Outcome_OUTCOME_REJECTED} {
		n, outcome := newTestNode(t), pb.Outcome_OUTCOME_UNSPECIFIED
		s := n.service.Coordinator.sender
		s.Execute = func(requests []*pb.Request, responder Responder) {
			s.Execute = n.executeRequests
			s.postAfter(admission.MaxWait+100*time.Millisecond, func() { n.executeRequests(requests, responder) })
		}
		request := &pb.Request{Txn: newMutations(pb.Mutation_KIND_PUT, 2, 0), RemainingMs: remainingMs}
		n.service.Coordinator.TakeRequests([]*pb.Request{request}, responderFunc(func(response *pb.Response) { outcome = response.Outcome }))
		n.scheduler.RunFor(2 * admission.MaxWait)
		require.Equal(t, expected, outcome, "remaining_ms %d", remainingMs)
	}
}
