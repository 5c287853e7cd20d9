package retry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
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
				limit.EndAttempt(requestBytes, &pb.Response{}, now)
				inFlightCount--
			}
			for range 200 {
				limit.CountRequest(requestBytes, now)
			}
			wait := time.Duration(waitingCount/200) * time.Millisecond
			if limit.Backlog.RecordDelay(wait, now); limit.Backlog.CheckWait(wait, timeout, timeout, now) != nil {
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
	require.False(t, limit.IsDraining())
	require.Zero(t, run(time.Second, 400))
	require.True(t, limit.IsDraining())
	require.Zero(t, run(2100*time.Millisecond, 400))
	require.Zero(t, waitingCount, "the backlog of a stall drains at the shard's full speed")

	require.Zero(t, run(timeout, 20))
	require.InEpsilon(t, 20_000, inFlightCount, 0.05)
	require.Positive(t, run(2*time.Second, 20))
	require.False(t, limit.IsDraining())
}

func TestInFlightLimitKeepsOverloadedShardBusyWithFewRefusals(t *testing.T) {
	const capacityPerMs, maxQueuedCount = 100, 4000
	var limit InFlightLimit
	now, queuedCount := time.Hour, 0
	// The client refuses what has no room, and the shard what would wait for over 40 ms.
	offerLoad := func(duration time.Duration, offeredPerMs, servedPerMs int) (servedCount, refusedCount int) {
		for end := now + duration; now < end; now += time.Millisecond {
			for count := 0; count < offeredPerMs && limit.HasRoom(now); count++ {
				if limit.BeginAttempt(0); queuedCount < maxQueuedCount*servedPerMs/capacityPerMs {
					queuedCount++
				} else {
					limit.EndAttempt(0, &pb.Response{Failure: admission.OverloadedFailure}, now)
					refusedCount++
				}
			}
			for range min(queuedCount, servedPerMs) {
				limit.EndAttempt(0, &pb.Response{}, now)
				queuedCount, servedCount = queuedCount-1, servedCount+1
			}
		}
		return servedCount, refusedCount
	}
	for _, multiple := range []int{2, 10} {
		servedCount, refusedCount := offerLoad(5*time.Second, multiple*capacityPerMs, capacityPerMs)
		require.Equal(t, 5000*capacityPerMs, servedCount)
		require.Less(t, refusedCount, servedCount/10)
	}

	offerLoad(200*time.Millisecond, 2*capacityPerMs, capacityPerMs/10)
	servedCount, _ := offerLoad(time.Second, 2*capacityPerMs, capacityPerMs)
	require.Equal(t, 1000*capacityPerMs, servedCount, "after a short slowdown")

	offerLoad(2*inFlightWindow, capacityPerMs/2, capacityPerMs)
	for range 4 * maxQueuedCount {
		require.True(t, limit.HasRoom(now), "after the overload")
		limit.BeginAttempt(0)
	}
}

func TestRefusalsLimitNoOtherShardOrTimeoutClass(t *testing.T) {
	const now = time.Hour
	var limits InFlightLimits
	shortClass, longClass := GetTimeoutClass(time.Second), GetTimeoutClass(10*time.Second)
	overloaded := limits.Get(Flow{Shard: 2, TimeoutClass: shortClass}, now)
	for range 4 {
		overloaded.BeginAttempt(0)
	}
	overloaded.EndAttempt(0, &pb.Response{Failure: admission.OverloadedFailure}, now)
	overloaded.BeginAttempt(0)
	require.False(t, overloaded.HasRoom(now))
	require.True(t, limits.Get(Flow{Shard: 2, TimeoutClass: longClass}, now).HasRoom(now))
	require.True(t, limits.Get(Flow{Shard: 3, TimeoutClass: shortClass}, now).HasRoom(now))
}

func TestLockTimeoutsDoNotLowerInFlightLimit(t *testing.T) {
	for _, isLockTimeout := range []bool{false, true} {
		var limit InFlightLimit
		for range 2 {
			limit.BeginAttempt(100)
		}
		limit.EndAttempt(100, &pb.Response{Failure: &pb.Failure{Reason: pb.Failure_REASON_OVERLOADED, LockTimeout: isLockTimeout}}, time.Hour)
		for range 10 {
			limit.BeginAttempt(100)
		}
		require.Equal(t, isLockTimeout, limit.HasRoom(time.Hour))
	}
}

// Each client has about one write in flight, and refusals return at once.
func TestRefusalsOfLargeWritesFromManyClientsTakeLittleOfTheLink(t *testing.T) {
	const clientCount, writeBytes, servedPerMs, duration = 1000, 60_000, 2, 20 * time.Second
	limits, servedCount, refusedCount := make([]InFlightLimit, clientCount), 0, 0
	for now, next := time.Hour, 0; now < time.Hour+duration; now += time.Millisecond {
		freeCount := servedPerMs
		for range clientCount / 100 { // A backlogged client tries each 100 ms.
			limit, response := &limits[next*7919%clientCount], &pb.Response{}
			if next += 1 + int(now/time.Second)%2*2; !limit.HasRoom(now) {
				continue
			}
			if freeCount--; freeCount < 0 {
				response.Failure = admission.FullFailure
				refusedCount++
			} else {
				servedCount++
			}
			limit.BeginAttempt(writeBytes)
			limit.EndAttempt(writeBytes, response, now)
		}
	}
	require.Greater(t, servedCount, servedPerMs*int(duration.Milliseconds())*3/4)
	require.Less(t, refusedCount, servedCount/2)
}

func TestOneRefusalOfALargeWritePausesOnlyForTheAdvisedDelay(t *testing.T) {
	var limit InFlightLimit
	for _, now := range []time.Duration{time.Hour, time.Hour + time.Minute} {
		limit.BeginAttempt(1 << 20)
		limit.EndAttempt(1<<20, &pb.Response{Failure: admission.FullFailure}, now)
		require.False(t, limit.HasRoom(now))
		require.True(t, limit.HasRoom(now+admission.FullFailure.RetryDelay()))
	}
}

func TestRefusalsPauseMediumWritesOnlyWithLongTimeouts(t *testing.T) {
	for _, write := range []struct {
		byteCount       int
		timeout         time.Duration
		isPauseExpected bool
	}{{2000, 10 * time.Second, false}, {5000, 10 * time.Second, true}, {12_000, time.Second, false}, {60_000, time.Second, true}} {
		limit := new(InFlightLimits).Get(Flow{TimeoutClass: GetTimeoutClass(write.timeout)}, time.Hour)
		limit.BeginAttempt(write.byteCount)
		limit.EndAttempt(write.byteCount, &pb.Response{Failure: admission.FullFailure}, time.Hour)
		require.Equal(t, write.isPauseExpected, !limit.HasRoom(time.Hour), "%+v", write)
	}
}

func TestPausesOfWritesInDoubtDoNotGrow(t *testing.T) {
	var limits InFlightLimits
	for _, isInDoubt := range []bool{false, true} {
		now := time.Hour
		limit := limits.Get(Flow{IsInDoubt: isInDoubt}, now)
		for range 2 {
			limit.BeginAttempt(1 << 20)
			limit.EndAttempt(1<<20, &pb.Response{Failure: admission.FullFailure}, now)
			now += admission.FullFailure.RetryDelay()
		}
		require.Equal(t, isInDoubt, limit.HasRoom(now))
	}
}
