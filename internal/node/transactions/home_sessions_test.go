package transactions

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// testHomes is a testNode with a shard of its own for each of the keys "account" and "tickets".
type testHomes struct {
	*testNode
	shards  map[string]*testNode
	retries map[string]*kv.RetryTable
	// intercept, if set, sees each commit, and reports whether it has answered that.
	intercept func(*pb.Request, Responder) bool
}

func newTestHomes(t *testing.T) *testHomes {
	h := &testHomes{testNode: newTestNode(t), shards: map[string]*testNode{}, retries: map[string]*kv.RetryTable{}}
	for _, key := range []string{"account", "tickets"} {
		h.retries[key] = &kv.RetryTable{}
		h.shards[key] = h.newShard(kv.Base{Retries: h.retries[key]})
	}
	h.service.Coordinator.sender.Execute = func(requests []*pb.Request, responder Responder) {
		for _, request := range requests {
			if h.intercept == nil || request.Txn.GetPhase().GetKind() != pb.TxnPhase_KIND_COMMIT || !h.intercept(request, responder) {
				h.executeInShard(request, responder)
			}
		}
	}
	return h
}

func (h *testHomes) newShard(base kv.Base) *testNode {
	shard := &testNode{t: h.t, scheduler: h.scheduler, table: txntable.NewApplied(base.Txns), evaluator: kv.NewEvaluator(1, base)}
	shard.evaluator.SetClusterVersion(h.service.Coordinator.sender.GetClusterVersion())
	return shard
}

func (h *testHomes) executeInShard(request *pb.Request, responder Responder) {
	shard := h.shards[string(request.FirstKey())]
	if shard == nil {
		shard = h.testNode
	}
	shard.executeRequests([]*pb.Request{request}, responder)
}

// addToCounter returns the new value.
func (h *testHomes) addToCounter(key string, delta int64) (value int64) {
	increment := &pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: []byte(key), Delta: delta}
	h.executeInShard(&pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{increment}}}, responderFunc(func(response *pb.Response) { value = response.Counters[0] }))
	return value
}

// newCheckout increments "order", and then counters with a bound. The first of those is the home of a new coordinator.
func (h *testHomes) newCheckout(counters ...string) *pb.TxnRequest {
	txn := newBoundedIncrements(append([]string{"order"}, counters...)...)
	txn.Mutations[0].Max, txn.WriteId = nil, &pb.WriteID{ClientLow: 1, Sequence: 1, DeadlineMicros: int64(h.scheduler.Now().Add(time.Minute))}
	return txn
}

// loseConflict has the home of txn, which is key, store a conflict that the first partition does not log. A retry can then apply.
func (h *testHomes) loseConflict(txn *pb.TxnRequest, key string) {
	h.addToCounter(key, 100)
	h.intercept = func(commit *pb.Request, responder Responder) bool {
		if string(commit.FirstKey()) == key {
			return false
		}
		responder.Respond(&pb.Response{Id: commit.Id, Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: admission.ExpiredFailure})
		return true
	}
	require.Equal(h.t, pb.Outcome_OUTCOME_UNKNOWN, h.runTxn(txn).Outcome)
	h.addToCounter(key, -100)
	h.intercept, txn.WriteId.InDoubt = nil, true
}

// The gateway repeats the retry's commit, whose first forward arrives once the home has dropped the earlier conflict.
func TestDelayedCommitDoesNotOutlastAnswerToItsRepeat(t *testing.T) {
	for name, firstTimeout := range map[string]time.Duration{"one deadline": time.Minute, "renewed deadline": 10 * time.Second} {
		h := newTestHomes(t)
		txn := h.newCheckout("tickets")
		lastDeadline := txn.WriteId.DeadlineMicros
		txn.WriteId.DeadlineMicros = int64(h.scheduler.Now().Add(firstTimeout))
		h.loseConflict(txn, "tickets")
		h.scheduler.RunFor(8 * time.Second)
		var delayed *pb.Request
		h.intercept = func(commit *pb.Request, _ Responder) bool {
			if commit.Txn.Phase.HasParticipantResult() {
				delayed = commit.CloneVT()
			}
			return false
		}
		txn.WriteId.DeadlineMicros = lastDeadline
		response := h.runTxn(txn)
		h.scheduler.RunFor(3 * time.Second)
		h.executeInShard(delayed, responderFunc(ignoreResponse))
		require.Equal(t, h.addToCounter("order", 0), h.addToCounter("tickets", 0), name)
		require.Equal(t, isApplied(response), h.addToCounter("tickets", 0) == 1, name)
	}
}

// The first attempt conflicts in one home, and the second commits in the other. The merged shard answers the repeat of that commit.
func TestRepeatedCommitGetsItsOwnResultFromMergedHomes(t *testing.T) {
	for _, homes := range [][]string{{"account", "tickets"}, {"tickets", "account"}} {
		h := newTestHomes(t)
		txn := h.newCheckout(homes...)
		txn.WriteId.DeadlineMicros = int64(h.scheduler.Now().Add(5 * time.Second))
		h.loseConflict(txn, homes[0])
		h.service.Coordinator.sender.keyUses.recordUse([]byte(homes[1]))
		h.intercept = func(commit *pb.Request, _ Responder) bool {
			if string(commit.FirstKey()) == homes[1] {
				h.executeInShard(commit, responderFunc(ignoreResponse))
				merged := h.newShard(kv.Base{
					Retries: kv.MergeRetryTables(h.scheduler.Now(), h.retries["account"].Clone(), h.retries["tickets"].Clone()),
					Txns:    txntable.Merge(h.shards["account"].table.GetTable(), h.shards["tickets"].table.GetTable(), []byte("b")),
				})
				h.shards["account"], h.shards["tickets"] = merged, merged
			}
			return false
		}
		require.Equal(t, []int64{1, 1, 1}, h.runTxn(txn).Counters, "homes %v", homes)
		require.Same(t, h.shards["account"], h.shards["tickets"])
		require.EqualValues(t, 1, h.addToCounter("order", 0))
	}
}

func TestFailureFromCommittedAttemptAbortsNoParticipant(t *testing.T) {
	h := newTestHomes(t)
	h.intercept = func(commit *pb.Request, responder Responder) bool {
		h.executeInShard(commit, responderFunc(func(response *pb.Response) {
			response.Outcome, response.Failure = pb.Outcome_OUTCOME_REJECTED, admission.ExpiredFailure
			responder.Respond(response)
		}))
		return true
	}
	h.runTxn(h.newCheckout("tickets"))
	require.EqualValues(t, 1, h.addToCounter("order", 0))
}

// The home has evidence that the coordinator's time is 12 s behind, which is more than the life of an attempt.
func TestSlowClockOfCoordinatorEndsNoWriteBeforeItsDeadline(t *testing.T) {
	h := newTestHomes(t)
	h.shards["tickets"].estimateOffset = 12 * time.Second
	response := h.runTxn(h.newCheckout("tickets"))
	require.True(t, isApplied(response), "%v", response)
}

// The retry would apply, because the records of its gets have shrunk.
func TestInvalidCommitInDoubtIsFinalForEveryAttempt(t *testing.T) {
	h := newTestHomes(t)
	txn := h.newCheckout("tickets#sold")
	txn.WriteId.InDoubt = true
	putRecords := func(value string) {
		for _, key := range []string{"tickets#1", "tickets#2"} {
			h.runTxn(&pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte(key), Value: []byte(value)}}})
		}
	}
	txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: []byte("tickets#1")}, &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: []byte("tickets#2")})
	for _, valueBytes := range []int{pb.MaxValueBytes, 1} {
		putRecords(strings.Repeat("x", valueBytes))
		require.Equal(t, pb.Failure_REASON_INVALID, h.runTxn(txn).Failure.GetReason())
	}
}

func TestResumedCoordinatorGetsNoResultOfItsEarlierCommits(t *testing.T) {
	for _, lostCount := range []int{1, 5} {
		h, callerCount := newTestHomes(t), uint64(0)
		runCheckout := func() *pb.Response {
			txn := h.newCheckout("tickets")
			callerCount++
			txn.WriteId.ClientLow = callerCount
			return h.runTxn(txn)
		}
		runCheckout()
		window := h.service.Coordinator.sender.homeSessions.windows['t']
		snapshot := *window
		for range lostCount {
			runCheckout()
		}
		*window = snapshot
		if resumed := runCheckout(); resumed.Outcome != pb.Outcome_OUTCOME_UNKNOWN {
			require.EqualValues(t, []int64{int64(callerCount), int64(callerCount)}, resumed.Counters)
		}
		require.True(t, isApplied(runCheckout()))
	}
}

// A hot counter's shard would otherwise keep a session for every caller, for as long as the longest deadline.
func TestHomeKeepsOneResultOfManyCallers(t *testing.T) {
	h := newTestHomes(t)
	var firstBytes int
	for index := range uint64(50) {
		txn := h.newCheckout("tickets")
		txn.WriteId.ClientLow += index
		require.True(t, isApplied(h.runTxn(txn)))
		if index == 0 {
			firstBytes = h.retries["tickets"].GetSize()
		}
	}
	require.Equal(t, firstBytes, h.retries["tickets"].GetSize())
}
