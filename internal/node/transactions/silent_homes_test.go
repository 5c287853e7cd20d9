package transactions

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestSilentHomeGetsNoFurtherLocks(t *testing.T) {
	n, isHomeSilent := newTestNode(t), true
	n.service.Coordinator.sender.Execute = func(requests []*pb.Request, responder Responder) {
		for _, request := range requests {
			if isHomeSilent && request.FirstKey()[0] == 'a' {
				responder.Respond(&pb.Response{Id: request.Id, Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE}})
			} else {
				n.executeRequests([]*pb.Request{request}, responder)
			}
		}
	}
	checkoutCount := 0
	runCheckout := func(home string) (outcome pb.Outcome) {
		checkoutCount++
		txn := newBoundedIncrements(fmt.Sprint(home, checkoutCount), fmt.Sprint("c", checkoutCount))
		n.service.Coordinator.TakeRequests([]*pb.Request{{Txn: txn}}, responderFunc(func(response *pb.Response) { outcome = response.Outcome }))
		n.scheduler.RunFor(100 * time.Millisecond)
		return outcome
	}
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, runCheckout("a"))
	for range 3 {
		require.Equal(t, pb.Outcome_OUTCOME_REJECTED, runCheckout("a"))
	}
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, runCheckout("b"))
	require.Equal(t, 1, n.table.GetTable().GetStats().LockCount)

	isHomeSilent = false
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, runCheckout("a"))
	require.Empty(t, n.service.Coordinator.sender.isSilentHome)
	require.Zero(t, n.service.Coordinator.account.GetUsedBytes())
}
