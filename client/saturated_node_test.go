package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
)

func TestRefusedWriteIsNotSentAgainToSaturatedNodeThatWouldAnswerTooLate(t *testing.T) {
	f := newStalledFixture(t)
	f.pauseNodes(0, 1, 2)
	saturated := f.connections[0]
	saturated.sender.mutex.Lock()
	saturated.sender.advisedDelay = maxAdvisedDelay
	saturated.sender.mutex.Unlock()
	f.advanceClock(3 * time.Second)

	f.mutex.Lock()
	refused := saturated.attempts.findCall(f.attempts[0].Id)
	refused.deadline = refused.start + 10*time.Second
	refusal := &pb.Response{Id: f.attempts[0].Id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.ExpiredFailure.CloneVT()}
	f.handleResponses(saturated, []*pb.Response{refusal}, readClock())
	f.unlock()
	f.advanceClock(500 * time.Millisecond)
	require.Zero(t, f.countRepeats())
	require.Equal(t, nodeTooSlow.Message, waitForValue(t, f.results[0]).Failure.GetMessage())
}
