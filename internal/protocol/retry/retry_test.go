package retry

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func returnHalf() float64 { return 0.5 }

func newRejection(reason pb.Failure_Reason) *pb.Response {
	return &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: reason}}
}

func newSpentBudget(retryCount int) Budget {
	return Budget{surpluses: [causeCount]float64{-float64(retryCount), -float64(retryCount)}}
}

func TestCallerNeverHearsRejectedOnceInDoubt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state := State{IsWrite: rapid.Bool().Draw(t, "is_write")}
		budget := newSpentBudget(rapid.IntRange(0, idleBudget).Draw(t, "spent"))
		mayApply := false
		var result *pb.Response
		for result == nil {
			require.Equal(t, mayApply, state.BeginAttempt())
			if rapid.IntRange(0, 9).Draw(t, "abort_in_flight") == 0 {
				mayApply, result = state.IsWrite, state.Abort("timed out")
				break
			}
			response := newRejection(pb.Failure_Reason(rapid.IntRange(0, 7).Draw(t, "reason")))
			response.Failure.RetryDelayMs = rapid.Uint32Range(0, 1000).Draw(t, "delay_ms")
			if rapid.Bool().Draw(t, "is_indefinite") {
				// An outcome that this client does not know is as indefinite as "unknown".
				response.Outcome = rapid.SampledFrom([]pb.Outcome{pb.Outcome_OUTCOME_UNKNOWN, 0, 99}).Draw(t, "outcome")
				mayApply = state.IsWrite
			}
			decision := state.Decide(response, &budget, returnHalf)
			if result = decision.Result; result == nil {
				require.Greater(t, decision.Delay, time.Duration(response.Failure.RetryDelayMs)*time.Millisecond)
				if rapid.IntRange(0, 9).Draw(t, "abort_waiting") == 0 {
					result = state.Abort("timed out")
				}
			}
		}
		expected := pb.Outcome_OUTCOME_REJECTED
		if mayApply {
			expected = pb.Outcome_OUTCOME_UNKNOWN
		}
		require.Equal(t, expected, result.Outcome)
		require.NotNil(t, result.Failure)
	})
}

func TestBudgetBoundsRetriesUnderOverload(t *testing.T) {
	const requestCount = 100_000
	var budget Budget
	attemptCount := 0
	for index := range requestCount {
		budget.Deposit(time.Duration(index) * 100 * time.Microsecond)
		state := State{IsWrite: true}
		for decision := (Decision{}); decision.Result == nil; attemptCount++ {
			state.BeginAttempt()
			decision = state.Decide(newRejection(pb.Failure_REASON_OVERLOADED), &budget, returnHalf)
		}
	}
	require.InDelta(t, 1.1, float64(attemptCount)/requestCount, 0.001)
}

func TestIdleClientDoesNotSaveRetries(t *testing.T) {
	var budget Budget
	for range 100_000 {
		budget.Deposit(time.Second)
	}
	budget.Deposit(time.Minute)
	retryCount := 0
	for budget.Withdraw(CauseOverload) {
		retryCount++
	}
	require.Equal(t, idleBudget, retryCount)
}

func TestEmptyBudgetSlowsFailoverButDoesNotFailIt(t *testing.T) {
	budget := newSpentBudget(idleBudget)
	state := State{IsWrite: true}
	for _, expectedDelay := range []time.Duration{minBackoff / 2, overBudgetBackoff / 2} {
		state.BeginAttempt()
		decision := state.Decide(newRejection(pb.Failure_REASON_UNAVAILABLE), &budget, returnHalf)
		require.Equal(t, Decision{Delay: expectedDelay, AvoidNode: true}, decision)
	}
}

func TestFailoverLeavesBudgetForOverload(t *testing.T) {
	var budget Budget
	state := State{IsWrite: true}
	for range 2 * idleBudget {
		state.BeginAttempt()
		state.Decide(newRejection(pb.Failure_REASON_UNAVAILABLE), &budget, returnHalf)
	}
	state.BeginAttempt()
	require.Nil(t, state.Decide(newRejection(pb.Failure_REASON_OVERLOADED), &budget, returnHalf).Result)
}

func TestBulkRequestWaitsOutOverloadButNotFullDisk(t *testing.T) {
	budget := newSpentBudget(idleBudget)
	state := State{IsWrite: true, IsBulk: true}
	state.BeginAttempt()
	require.Nil(t, state.Decide(newRejection(pb.Failure_REASON_OVERLOADED), &budget, returnHalf).Result)
	state.BeginAttempt()
	require.NotNil(t, state.Decide(newRejection(pb.Failure_REASON_DISK_FULL), &budget, returnHalf).Result)
}

func TestWatermarkIsLowestUnfinishedSequence(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window Window
		var unfinished []uint64
		next := uint64(1)
		for _, choice := range rapid.SliceOf(rapid.IntRange(0, 8)).Draw(t, "steps") {
			if choice < len(unfinished) {
				window.FinishWrite(unfinished[choice])
				unfinished = slices.Delete(unfinished, choice, choice+1)
			} else {
				require.Equal(t, next, window.BeginWrite())
				unfinished, next = append(unfinished, next), next+1
			}
			require.Equal(t, slices.Min(append(slices.Clone(unfinished), next)), window.GetWatermark())
		}
	})
}

func TestTransientRefusalIsRetriedSlowlyUntilShortlyBeforeTheDeadline(t *testing.T) {
	const timeout = 10 * time.Second
	budget, state := newSpentBudget(idleBudget), State{IsWrite: true}
	refusal := newRejection(pb.Failure_REASON_OVERLOADED)
	refusal.Failure.Transient, refusal.Failure.RetryDelayMs = true, 50
	var decision Decision
	remaining := timeout
	for ; decision.Result == nil; remaining -= decision.Delay {
		state.BeginAttempt()
		decision = state.FitDeadline(state.Decide(refusal, &budget, returnHalf), timeout, remaining)
	}
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, decision.Result.Outcome)
	require.GreaterOrEqual(t, remaining, maxLastAttemptTime)
	require.Less(t, remaining, timeout/9)
	require.Less(t, state.attemptCount, 15)
}

func TestLateRetryOfRefusedWriteEndsAsRejected(t *testing.T) {
	const timeout = 10 * time.Second
	var budget Budget
	state := State{IsWrite: true}
	require.Nil(t, state.CheckLateRetry(timeout, time.Millisecond), "a first attempt")
	state.BeginAttempt()
	require.Nil(t, state.Decide(newRejection(pb.Failure_REASON_OVERLOADED), &budget, returnHalf).Result)
	require.Nil(t, state.CheckLateRetry(timeout, maxLastAttemptTime-10*time.Millisecond))
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, state.CheckLateRetry(timeout, 100*time.Millisecond).Outcome)

	state.BeginAttempt()
	state.Decide(NewLostResponse("no response"), &budget, returnHalf)
	state.BeginAttempt()
	state.Decide(newRejection(pb.Failure_REASON_OVERLOADED), &budget, returnHalf)
	require.Nil(t, state.CheckLateRetry(timeout, time.Millisecond), "only another attempt can end the doubt")
}

func TestRefusedLargeWriteIsNotSentInItsLastSeconds(t *testing.T) {
	for _, isLargeWrite := range []bool{false, true} {
		state, refusal := State{IsWrite: true, IsLargeWrite: isLargeWrite}, newRejection(pb.Failure_REASON_OVERLOADED)
		state.BeginAttempt()
		decision := state.FitDeadline(state.Decide(refusal, &Budget{}, returnHalf), 10*time.Second, 2*time.Second)
		require.Equal(t, isLargeWrite, decision.Result != nil)
	}
}
