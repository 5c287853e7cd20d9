package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/histogram"
	"github.com/finchline/splitkv/internal/retry"
)

// refuseAttempt reports whether the refusal of an attempt is ready to be sent at once.
func refuseAttempt(w *window, sequence uint64) (isPrompt bool) {
	request := newPut(sequence, nil)
	request.Txn.WriteId = &pb.WriteID{ClientLow: 1, Sequence: sequence}
	w.admit([]*pb.Request{request}).Respond(newRejection(sequence, pb.Failure_REASON_OVERLOADED, "busy"))
	responses, _, _ := w.takeResponses(nil)
	return len(responses) > 0
}

func TestClientWithinItsBudgetIsRefusedPromptly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, start := newWindow(&histogram.Durations{}, func() {}), time.Now()
		var budget retry.Budget
		for sequence := uint64(1); sequence < 20_000; sequence++ {
			time.Sleep(time.Millisecond)
			budget.Deposit(time.Since(start))
			for isAllowed := true; isAllowed; isAllowed = budget.Withdraw(retry.CauseOverload) {
				require.True(t, refuseAttempt(w, sequence))
			}
		}
	})
}

func TestRetryStormIsRefusedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow(&histogram.Durations{}, func() {})
		for attemptCount := 0; refuseAttempt(w, 1); attemptCount++ {
			require.Less(t, attemptCount, 100)
		}
		require.True(t, refuseAttempt(w, 2), "a first attempt")

		w.finish(errDraining)
		_, _, err := w.takeResponses(nil)
		require.NoError(t, err, "the stream must not end before the delayed refusal")
		time.Sleep(stormRefusalDelay)
		synctest.Wait()
		responses, _, _ := w.takeResponses(nil)
		require.Len(t, responses, 1)
		require.EqualValues(t, 1, responses[0].Id)
	})
}
