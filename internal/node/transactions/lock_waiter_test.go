package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
)

func TestEndedCallsLeaveLockThatStays(t *testing.T) {
	n, prepare := newTestNode(t), newMutations(pb.Mutation_KIND_PUT, 1, 0)
	prepare.Phase = &pb.TxnPhase{Kind: pb.TxnPhase_KIND_PREPARE, Attempt: &pb.TxnAttempt{
		Home: []byte("stalled"), DeadlineMicros: int64(n.scheduler.Now().Add(pb.TxnAttemptLifetime)),
	}}
	n.executeRequests([]*pb.Request{{Txn: prepare}}, responderFunc(ignoreResponse))
	const callCount = 2000
	timeoutCount := 0
	for range callCount {
		n.executeWithLockWaiter([]*pb.Request{{Txn: newMutations(pb.Mutation_KIND_PUT, 1, 0), RemainingMs: 100}}, responderFunc(func(response *pb.Response) {
			require.True(t, response.Failure.LockTimeout)
			timeoutCount++
		}))
		n.scheduler.RunFor(5 * time.Millisecond)
		for _, b := range n.service.LockWaiter.blockers {
			require.Less(t, len(b.suspensions), 50)
		}
	}
	require.Len(t, n.service.LockWaiter.blockers, 1)
	require.Equal(t, callCount, timeoutCount)
	require.Zero(t, n.service.LockWaiter.account.GetUsedBytes())
}

func TestOnlyExclusiveLockPassesClaimsOn(t *testing.T) {
	newPrepare := func(priority int64, mutation *pb.Mutation) *waitingCall {
		txn := &pb.TxnRequest{Mutations: []*pb.Mutation{mutation}, Phase: &pb.TxnPhase{Kind: pb.TxnPhase_KIND_PREPARE}}
		return &waitingCall{Call: Call{Request: &pb.Request{Txn: txn}}, priority: priority}
	}
	key, applied := []byte("hot"), &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}
	for mutation, isExclusive := range map[*pb.Mutation]bool{
		{Kind: pb.Mutation_KIND_PUT, Key: key}: true, {Kind: pb.Mutation_KIND_INCREMENT, Key: key}: true,
		{Kind: pb.Mutation_KIND_GET, Key: key}: false, {Kind: pb.Mutation_KIND_INCREMENT, Key: key, Max: new(int64(1))}: false,
	} {
		earliest, unrelated := newPrepare(2, mutation), newPrepare(1, &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: []byte("cold")})
		followers := []*suspension{newPrepare(3, mutation).suspend(1), unrelated.suspend(1), earliest.suspend(1)}
		require.Equal(t, isExclusive, findSuccessor(newPrepare(0, mutation), applied, followers) == earliest, "%v", mutation)
		require.Nil(t, findSuccessor(newPrepare(0, mutation), &pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT}, followers))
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
