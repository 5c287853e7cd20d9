package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// A gateway's repeat of a lost forward is in doubt, but the request that the coordinator holds is not.
func TestReplayedRangeDeleteIsRejectedOnlyByRestore(t *testing.T) {
	for name, test := range map[string]struct {
		isOwnAttempt bool
		checkFailure pb.Failure_Reason
		expected     pb.Outcome
	}{
		"own attempt in an overload":  {true, pb.Failure_REASON_OVERLOADED, pb.Outcome_OUTCOME_APPLIED},
		"earlier call in an overload": {false, pb.Failure_REASON_OVERLOADED, pb.Outcome_OUTCOME_UNKNOWN},
		"earlier call that is undone": {false, pb.Failure_REASON_RESULTS_MISSING, pb.Outcome_OUTCOME_REJECTED},
	} {
		n, outcome := newTestNode(t), pb.Outcome_OUTCOME_UNSPECIFIED
		n.service.Coordinator.sender.Execute = func(requests []*pb.Request, responder Responder) {
			if requests[0].DeleteRange != nil {
				responder.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Replayed: true, ReplayedForWriteId: test.isOwnAttempt})
			} else {
				responder.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: test.checkFailure}})
			}
		}
		request := &pb.Request{DeleteRange: &pb.DeleteRangeRequest{Start: []byte("a"), End: []byte("b")}}
		n.service.Coordinator.executeRangeDelete(request, responderFunc(func(response *pb.Response) { outcome = response.Outcome }))
		n.scheduler.RunFor(time.Millisecond)
		require.Equal(t, test.expected, outcome, name)
	}
}
