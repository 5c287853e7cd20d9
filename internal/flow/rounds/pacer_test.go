package rounds

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/test/knownbugs"
)

const timeStep = 50 * time.Microsecond

// loadModel drives a Pacer as an event loop does, with requests of one byte.
type loadModel struct {
	*Pacer
	now        time.Time
	shardCount int
	getShare   float64
	// servedCount is cumulative.
	servedCount int
	// missesTrialProbes models a loop that wakes too late for them.
	missesTrialProbes bool
	// missesProbes models callers that return through other nodes, which spreads their arrivals.
	missesProbes bool
	// countsLate models a loop that schedules its next round before another has counted their shared one.
	countsLate       bool
	unpacedStepCount int
}

func newLoadModel(coreCount, shardCount int) *loadModel {
	return &loadModel{Pacer: NewPacer(coreCount), now: time.Unix(1_800_000_000, 0), shardCount: shardCount}
}

// runLoad calls countArrivals at each timeStep, with the number of requests that the previous step has read.
func (m *loadModel) runLoad(duration time.Duration, countArrivals func(readCount int) int) {
	start, probeTime := m.ScheduleRound(m.now)
	unreadCount, earlyCount, readCount := 0, 0, 0
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(timeStep) {
		if unreadCount, readCount = unreadCount+countArrivals(readCount), 0; m.now.Equal(probeTime) {
			earlyCount = unreadCount
		}
		if m.now.Before(start) {
			continue
		}
		if isMissed := m.missesProbes || m.missesTrialProbes && m.isTrial; !probeTime.IsZero() && !isMissed {
			m.RecordProbe(earlyCount, unreadCount-earlyCount)
		}
		if m.countsLate {
			m.ScheduleRound(m.now)
		}
		if start.IsZero() {
			m.unpacedStepCount++
		}
		m.CountRequests(unreadCount, int(m.getShare*float64(unreadCount)), func(index int) ids.ShardID { return ids.ShardID((m.servedCount + index) % m.shardCount) })
		m.servedCount, readCount, unreadCount = m.servedCount+unreadCount, unreadCount, 0
		start, probeTime = m.ScheduleRound(m.now)
	}
}

func (m *loadModel) runOpenLoop(rate float64, duration time.Duration) {
	dueCount := 0.0
	m.runLoad(duration, func(int) int {
		dueCount += rate * timeStep.Seconds()
		count := int(dueCount)
		dueCount -= float64(count)
		return count
	})
}

// runClosedLoop returns the callers' throughput, as a share of that without pacing.
func (m *loadModel) runClosedLoop(callerCount int, latency time.Duration) float64 {
	const duration = 30 * time.Second
	m.servedCount = 0
	returningCounts := make([]int, latency/timeStep-1)
	returningCounts[0] = callerCount
	m.runLoad(duration, func(readCount int) (count int) {
		count, returningCounts = returningCounts[0], append(returningCounts[1:], readCount)
		return count
	})
	return float64(m.servedCount) / float64(callerCount*int(duration/latency))
}

func TestIntervalFollowsRateAndShards(t *testing.T) {
	for _, test := range []struct {
		coreCount, shardCount int
		rate                  float64
		expected              time.Duration
	}{
		{1, 64, 100, 0},
		{8, 1, 2000, 0},
		{8, 1, 10_000, 4 * time.Millisecond},
		{8, 1, 60_000, 4 * time.Millisecond},
		{8, 16, 400_000, minInterval},
		{4, 5, 1000, 8 * time.Millisecond},
		{4, 5, 10_000, 8 * time.Millisecond},
		{1, 4, 2200, 4 * time.Millisecond},
		{1, 10, 500, maxInterval},
		{4, 10, 500, 0},
		{4, 64, 1000, maxInterval},
		{1, 3, 3000, maxInterval},
	} {
		m := newLoadModel(test.coreCount, test.shardCount)
		m.runOpenLoop(test.rate, 2*time.Second)
		require.Equal(t, test.expected, m.interval, "%+v", test)
		m.runOpenLoop(0, 2*(windowDuration+maxInterval))
		require.Zero(t, m.interval, "an idle node, after %+v", test)
	}
}

// runTicks returns the interval after tickCount ticks of 50 ms, with one request in each stepsPerRequest steps.
func (m *loadModel) runTicks(tickCount, stepsPerRequest int, roundTrip time.Duration) time.Duration {
	const tickSteps = 1000
	step := 0
	m.runLoad(time.Duration(tickCount)*tickSteps*timeStep, func(int) int {
		if step++; step%tickSteps == 0 {
			m.RecordRoundTrip(roundTrip)
		}
		return (stepsPerRequest - step%stepsPerRequest) / stepsPerRequest
	})
	return m.interval
}

func TestIntervalOfManyShardsFollowsLastingRoundTrip(t *testing.T) {
	m := newLoadModel(4, 5)
	require.Equal(t, 8*time.Millisecond, m.runTicks(40, 2, 0))
	require.Equal(t, 8*time.Millisecond, m.runTicks(8, 2, time.Second), "a short stall")
	require.Zero(t, m.GetClientDelay())
	require.Equal(t, maxInterval, m.runTicks(100, 2, 2*time.Millisecond))
	require.Equal(t, maxExtendedInterval, m.runTicks(100, 2, 3*time.Millisecond))
	require.Equal(t, 9200*time.Microsecond, m.GetClientDelay())
	require.Equal(t, 8*time.Millisecond, m.runTicks(100, 2, 0))
	require.Zero(t, m.GetClientDelay())

	require.Equal(t, maxInterval, newLoadModel(4, 5).runTicks(100, 20, time.Second), "a light load")
	require.Equal(t, 4*time.Millisecond, newLoadModel(4, 1).runTicks(100, 2, time.Second), "one shard")
}

func TestChecksKeepPacingIfRoundsAreCountedLate(t *testing.T) {
	m := newLoadModel(4, 5)
	m.countsLate = true
	require.Equal(t, maxExtendedInterval, m.runTicks(200, 2, 3*time.Millisecond))
	m.unpacedStepCount = 0
	m.runTicks(400, 2, 3*time.Millisecond)
	require.Zero(t, m.unpacedStepCount)
}

func TestBlockingCallersKeepMostOfTheirThroughput(t *testing.T) {
	for _, callerCount := range []int{1, 4, 16, 64} {
		for _, latency := range []time.Duration{300 * time.Microsecond, time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond} {
			m := newLoadModel(1, 8)
			m.runOpenLoop(3000, 2*time.Second)
			require.Greater(t, m.runClosedLoop(callerCount, latency), 0.9, "%d callers at %v", callerCount, latency)
		}
	}
}

func TestBlockingCallersThatPassTrialKeepMostOfTheirThroughput(t *testing.T) {
	for _, latency := range []time.Duration{3 * time.Millisecond, 6 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond} {
		m := newLoadModel(1, 8)
		m.missesTrialProbes = true
		require.Greater(t, m.runClosedLoop(200, latency), 0.9, "latency %v", latency)
	}
}

func TestBlockingCallersEndPacingOfEarlierLoad(t *testing.T) {
	for earlierRate, minShare := range map[float64]float64{20_000: 0.9, 3000: 0.85} {
		m := newLoadModel(1, 8)
		m.runOpenLoop(earlierRate, 2*time.Second)
		m.missesProbes = true
		require.Greater(t, m.runClosedLoop(200, 3*time.Millisecond), minShare, "after %v requests a second", earlierRate)
	}
}

// A blocking caller's request that arrives just after a round waits for the next.
func TestKnownBugBlockingCallerWaitsForRoundsOfSteadyLoad(t *testing.T) {
	m := newLoadModel(1, 8)
	m.runOpenLoop(5000, 2*time.Second)
	start, _ := m.ScheduleRound(m.now)
	wait := start.Sub(m.now)
	knownbugs.ExpectFailure(t, "PACE-1", wait > minInterval, fmt.Sprint("a request waits for ", wait))
}

func TestOpenLoopStaysPacedIfItsRateFallsLater(t *testing.T) {
	m := newLoadModel(1, 8)
	m.runOpenLoop(20_000, 2*time.Second)
	for range 2 * trialPeriod {
		m.runOpenLoop(3000, windowDuration)
		require.Equal(t, maxInterval, m.interval)
	}
}

func TestNodesStartRoundsTogether(t *testing.T) {
	first, second := newLoadModel(1, 8), newLoadModel(1, 8)
	second.now = second.now.Add(3 * time.Millisecond)
	first.runOpenLoop(3000, 2*time.Second)
	second.runOpenLoop(4000, 2*time.Second)
	firstStart, _ := first.ScheduleRound(first.now)
	secondStart, _ := second.ScheduleRound(second.now)
	require.Equal(t, firstStart, secondStart)
	require.True(t, firstStart.After(second.now))
}

func TestFloodOfGetsIsNotPaced(t *testing.T) {
	for _, load := range []struct {
		rate, getShare  float64
		isPacedExpected bool
	}{{800_000, 1, false}, {800_000, 0.1, true}, {100_000, 1, true}} {
		model := newLoadModel(8, 1)
		model.Cork = NewCork(sim.NewScheduler(1).NewProcess("node"))
		model.runOpenLoop(100_000, 2*time.Second)
		model.getShare = load.getShare
		model.runOpenLoop(load.rate, 2*time.Second)
		require.Equal(t, load.isPacedExpected, model.IsPaced(), "%+v", load)
		isDeferred := true
		model.Cork.BeginTasks(2)
		model.Cork.DeferFlush(func() { isDeferred = false })
		require.Equal(t, load.isPacedExpected, isDeferred, "%+v", load)
	}
}
