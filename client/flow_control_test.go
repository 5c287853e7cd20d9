package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// A write that is sent with little time left can end as unknown.
func TestWriteWaitsOnlyBrieflyOnceItsShardReportsAnOverload(t *testing.T) {
	f := newStalledFixture(t)
	f.mutex.Lock()
	for f.budget.Withdraw(retry.CauseOverload) {
		continue
	}
	f.unlock()
	f.attempts[0].respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.OverloadedFailure})
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, waitForValue(t, f.results[0]).Outcome)
	var last <-chan *pb.Response
	for range 3 { // The refusal has made room for at most two.
		last = submitPut(f.testClient, "a")
	}
	f.advanceClock(150 * time.Millisecond)
	require.Empty(t, last)
	f.advanceClock(150 * time.Millisecond)
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, waitForValue(t, last).Outcome)
}
