package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/retry"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// refusingStream refuses every write, before or after its admission.
type refusingStream struct {
	*window
	isShed bool
}

func runOnEachRefusalPath(t *testing.T, test func(*testing.T, refusingStream)) {
	for name, isShed := range map[string]bool{"shed": true, "admitted": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test(t, refusingStream{newTestWindow(), isShed})
			})
		})
	}
}

// refuseAttempt returns the refusal's advised delay, or zero if the refusal is not ready to be sent.
func (s refusingStream) refuseAttempt(sequence uint64, inDoubt bool) time.Duration {
	request := newPut(sequence, nil)
	request.Txn.WriteId = &pb.WriteID{ClientLow: 1, Sequence: sequence, InDoubt: inDoubt}
	s.storms.checkAttempt(request.WriteID(), s.storms.readClock())
	if s.isShed {
		s.refuseRequests([]refusal{{sequence, admission.OverloadedFailure}}, getWriteIdentity(request.WriteID()))
	} else {
		s.admit(kv.RequestBatch{Messages: []*pb.Request{request}}, 0).Respond(
			&pb.Response{Id: sequence, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.OverloadedFailure})
	}
	if responses, _, _ := s.appendResponses(nil); len(responses) > 0 {
		return responses[0].Failure.RetryDelay()
	}
	return 0
}

func TestClientWithinItsBudgetIsRefusedPromptly(t *testing.T) {
	runOnEachRefusalPath(t, func(t *testing.T, s refusingStream) {
		delay, start := admission.OverloadedFailure.RetryDelay(), time.Now()
		lag := uint64(delay / time.Millisecond)
		var budget retry.Budget
		for sequence := uint64(1); sequence < 20_000; sequence++ {
			time.Sleep(time.Millisecond)
			budget.Deposit(time.Since(start))
			require.Equal(t, delay, s.refuseAttempt(sequence, false))
			if sequence > lag && budget.Withdraw(retry.CauseOverload) {
				require.Equal(t, delay, s.refuseAttempt(sequence-lag, false))
			}
		}
	})
}

func TestClientThatObeysDelaysIsNoStorm(t *testing.T) {
	runOnEachRefusalPath(t, func(t *testing.T, s refusingStream) {
		for range 100 {
			delay := s.refuseAttempt(1, false)
			require.NotZero(t, delay)
			time.Sleep(delay)
		}
	})
}

func TestEarlyRetryInDoubtIsNoStorm(t *testing.T) {
	runOnEachRefusalPath(t, func(t *testing.T, s refusingStream) {
		require.NotZero(t, s.refuseAttempt(1, false))
		require.NotZero(t, s.refuseAttempt(1, true))
	})
}

func TestStormBehindBacklogOfItsSocketIsDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transit = 200 * time.Millisecond
		decoder, w := newSheddingDecoder(), newTestWindow()
		decoder.storms, decoder.isLate = &w.storms, true
		w.storms.recordRefusal(writeIdentity{}, 0)
		for range 2 {
			require.False(t, w.storms.isStorm.Load())
			require.NoError(t, decoder.UnmarshalVTUnsafe(encodeBatch(t, newHotPut(1))))
			_, err := decoder.decodePart(transit)
			require.NoError(t, err)
			w.refuseRequests(decoder.refusals, decoder.lastRefused)
			time.Sleep(transit)
		}
		require.Equal(t, 1, w.delayed.count)
	})
}

func TestRetryStormIsRefusedLate(t *testing.T) {
	runOnEachRefusalPath(t, func(t *testing.T, s refusingStream) {
		require.NotZero(t, s.refuseAttempt(1, false))
		require.Zero(t, s.refuseAttempt(1, false))
		const delayedCount = 2 * maxWindowRequests
		for sequence := uint64(2); sequence <= delayedCount; sequence++ {
			require.Zero(t, s.refuseAttempt(sequence, false), "a first attempt")
		}
		require.False(t, s.isFull(), "delayed refusals must not stop the stream's other requests")

		s.finish(errDraining)
		time.Sleep((delayStepCount - 1) * delayStep)
		synctest.Wait()
		responses, _, err := s.appendResponses(nil)
		require.NoError(t, err, "the stream must not end before the delayed refusals")
		require.Empty(t, responses)
		time.Sleep(delayStep)
		synctest.Wait()
		for err == nil {
			responses, _, err = s.appendResponses(responses)
		}
		require.Len(t, responses, delayedCount)
		for index, response := range responses {
			require.EqualValues(t, index+1, response.Id)
		}
	})
}

func TestStormEndsWithTheRefusals(t *testing.T) {
	runOnEachRefusalPath(t, func(t *testing.T, s refusingStream) {
		s.refuseAttempt(1, false)
		require.Zero(t, s.refuseAttempt(1, false))
		time.Sleep(max(stormTimeout, delayStepCount*delayStep))
		synctest.Wait()
		responses, _, _ := s.appendResponses(nil)
		require.Len(t, responses, 1)
		require.NotZero(t, s.refuseAttempt(2, false))
	})
}
