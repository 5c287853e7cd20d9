package transactions

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
)

func newBoundedIncrements(keys ...string) *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for _, key := range keys {
		txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: []byte(key), Delta: 1, Max: new(int64(100))})
	}
	return txn
}

// reserveCounter leaves a reservation on key, for which two attempts have first waited.
func (n *testNode) reserveCounter(key string) {
	execute := func(request *pb.Request) (response *pb.Response) {
		n.executeRequests([]*pb.Request{request}, responderFunc(func(answer *pb.Response) { response = answer }))
		return response
	}
	prepare := func(id uint64) *pb.Response {
		txn := newBoundedIncrements(key)
		txn.Phase = &pb.TxnPhase{Kind: pb.TxnPhase_KIND_PREPARE, Attempt: &pb.TxnAttempt{
			IdLow: id, Home: []byte("home"), DeadlineMicros: int64(n.scheduler.Now().Add(pb.TxnAttemptLifetime)),
		}}
		return execute(&pb.Request{Txn: txn})
	}
	require.False(n.t, isWithheld(prepare(1).Participant, []byte(key)))
	require.True(n.t, isLocked(prepare(2)))
	holder := prepare(3).Failure.LockHolders[0]
	execute(&pb.Request{Resolution: pb.NewRelease(holder.Attempt, holder.Participant, pb.TxnCommit{})})
	require.True(n.t, isWithheld(prepare(2).Participant, []byte(key)))
}

func TestCountersEndBeforeFirstReservedIncrement(t *testing.T) {
	for keys, expectedCount := range map[string]int{
		"a#hot b#1": 0, "a#1 a#hot b#1": 1, "a#1 b#1 c#1 a#hot a#2": 3, "a#1 b#1 a#2 a#hot": 3,
		"b#1 a#hot": 1, "b#1 a#1 b#2 a#hot b#3 c#1": 3, "a#1 b#1": 2,
	} {
		n, txn := newTestNode(t), newBoundedIncrements(strings.Fields(keys)...)
		n.reserveCounter("a#hot")
		txn.IdempotencyKey = []byte("order")
		var results []string
		for range 2 {
			n.service.Coordinator.TakeRequests([]*pb.Request{{Txn: txn}}, responderFunc(func(response *pb.Response) {
				results = append(results, fmt.Sprint(response.Outcome, len(response.Counters)))
			}))
			n.scheduler.RunFor(100 * time.Millisecond)
		}
		expected := fmt.Sprint(pb.Outcome_OUTCOME_APPLIED, expectedCount)
		require.Equal(t, []string{expected, expected}, results, keys)
	}
}

func TestIncrementBeforeExactOneWaitsForReservations(t *testing.T) {
	for _, keys := range []string{"a#hot b#1", "b#1 a#hot b#2", "b#1 a#hot a#1"} {
		n, txn := newTestNode(t), newBoundedIncrements(strings.Fields(keys)...)
		n.reserveCounter("a#hot")
		txn.Mutations[len(txn.Mutations)-1].Max = nil
		var response *pb.Response
		n.service.Coordinator.sender.Execute = n.executeWithLockWaiter
		n.service.Coordinator.TakeRequests([]*pb.Request{{Txn: txn}}, responderFunc(func(answer *pb.Response) { response = answer }))
		n.scheduler.RunFor(2 * time.Second)
		require.Len(t, response.GetCounters(), len(txn.Mutations), keys)
	}
}

// executeWithLockWaiter stands for a gateway.
func (n *testNode) executeWithLockWaiter(requests []*pb.Request, responder Responder) {
	for _, request := range requests {
		n.executeRequests([]*pb.Request{request}, responderFunc(func(response *pb.Response) {
			if !isLocked(response) || !n.service.LockWaiter.CanWait(request, responder) {
				responder.Respond(response)
				return
			}
			n.service.LockWaiter.AddLockedCall(Call{
				Request: request, Origin: responder, Deadline: admission.NewDeadline(n.service.LockWaiter.sender.Runtime.Elapsed(), request.RemainingMs),
				Respond: func(final *pb.Response) { final.Id = request.Id; responder.Respond(final) },
			}, response)
		}))
	}
}
