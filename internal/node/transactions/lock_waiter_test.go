package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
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
