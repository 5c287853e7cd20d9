package retry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInFlightLimitFollowsTheRateOfAnswers(t *testing.T) {
	const requestBytes, timeout = 512, 10 * time.Second
	var limits InFlightLimits
	now := time.Hour
	limit, inFlightCount, waitingCount := limits.Get(Flow{}, now), 0, 0
	// 200 requests arrive in each millisecond.
	run := func(duration time.Duration, answersPerMs int) (refusedCount int) {
		for end := now + duration; now < end; now += time.Millisecond {
			for range min(answersPerMs, inFlightCount) {
				limit.EndAttempt(requestBytes, true, now)
				inFlightCount--
			}
			if limit.Backlog.Refuses(timeout, waitingCount, time.Duration(waitingCount/200)*time.Millisecond, now) {
				refusedCount += 200
			} else {
				waitingCount += 200
			}
			for ; waitingCount > 0 && limit.HasRoom(now); waitingCount, inFlightCount = waitingCount-1, inFlightCount+1 {
				limit.BeginAttempt(requestBytes)
			}
		}
		return refusedCount
	}
	require.Zero(t, run(3*time.Second, 0))
	require.Equal(t, 512, inFlightCount)
	require.Zero(t, run(3100*time.Millisecond, 400))
	require.Zero(t, waitingCount, "the backlog of a stall drains at the shard's full speed")

	require.Zero(t, run(timeout, 20))
	require.InEpsilon(t, 20_000, inFlightCount, 0.05)
	require.Positive(t, run(2*time.Second, 20))
}
