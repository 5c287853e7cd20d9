package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
)

// The gateway loses the first commit, and the home refuses its repeat because of the attempt's time. An overload refuses
// the next attempt, and the lost commit arrives last.
func TestLostCommitThatOutlastsRefusalOfItsRepeatIsNeitherTornNorRejected(t *testing.T) {
	for name, secondKey := range map[string]string{"one partition": "a#2", "two partitions": "b#2"} {
		n := newTestNode(t)
		sender := n.service.Coordinator.sender
		var lost *pb.Request
		sender.Execute = func(requests []*pb.Request, responder Responder) {
			for _, request := range requests {
				switch {
				case request.Txn.GetPhase().GetKind() != pb.TxnPhase_KIND_COMMIT:
					n.executeWithLockWaiter([]*pb.Request{request}, responder)
				case lost == nil:
					lost = request
					failure := &pb.Failure{Reason: pb.Failure_REASON_OVERLOADED, ShardTimeMicros: int64(n.scheduler.Now())}
					responder.Respond(&pb.Response{Id: request.Id, Outcome: pb.Outcome_OUTCOME_UNKNOWN, TxnState: pb.TxnState_TXN_STATE_ABORTED, Failure: failure})
				default:
					responder.Respond(&pb.Response{Id: request.Id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.OverloadedFailure})
				}
			}
		}
		firstGet, secondGet := &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: []byte("a#1")}, &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: []byte(secondKey)}
		txn := &pb.TxnRequest{
			Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: firstGet.Key}, {Kind: pb.Mutation_KIND_PUT, Key: secondGet.Key}, firstGet},
			WriteId:   &pb.WriteID{ClientHigh: 1, Sequence: 1, DeadlineMicros: int64(n.scheduler.Now().Add(10 * time.Second))},
		}
		var outcome pb.Outcome
		n.service.Coordinator.TakeRequests([]*pb.Request{{Txn: txn}}, responderFunc(func(response *pb.Response) { outcome = response.Outcome }))
		n.scheduler.RunFor(100 * time.Millisecond)
		n.executeRequests([]*pb.Request{lost}, responderFunc(ignoreResponse))

		var records []*pb.Record
		sender.Execute = n.executeWithLockWaiter
		n.service.Coordinator.TakeRequests([]*pb.Request{{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{firstGet, secondGet}}}},
			responderFunc(func(response *pb.Response) { records = response.Records }))
		n.scheduler.RunFor(100 * time.Millisecond)
		require.Equal(t, records[0].Version, records[1].Version, name)
		require.True(t, records[0].Version == 0 || outcome == pb.Outcome_OUTCOME_UNKNOWN, "%s: an applied write ended as %v", name, outcome)
	}
}
