package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
)

type discardingCall struct{ Call }

func (discardingCall) Respond(*pb.Response) {}

func TestOverloadRefusalsOfEvaluationAreCounted(t *testing.T) {
	overloaded := &pb.Failure{Reason: pb.Failure_REASON_OVERLOADED}
	var committed writepipeline.Proposal[Call]
	for _, response := range []*pb.Response{
		{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: overloaded},
		{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: overloaded},
		{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: pb.Failure_REASON_INVALID}},
		{Outcome: pb.Outcome_OUTCOME_CONFLICT},
	} {
		committed.Calls = append(committed.Calls, discardingCall{})
		committed.Outcomes = append(committed.Outcomes, kv.Outcome{Response: response})
	}
	var counters Counters
	respondEvaluated(&committed, &counters)
	require.EqualValues(t, 2, counters.Rejections.Load())
}
