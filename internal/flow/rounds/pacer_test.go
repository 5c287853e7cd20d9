package rounds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

const timeStep = 50 * time.Microsecond

// loadModel drives a Pacer as an event loop does, with requests of one byte.
type loadModel struct {
	*Pacer
	now        time.Time
	shardCount int
	// servedCount is cumulative.
	servedCount int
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
		if !probeTime.IsZero() {
			m.RecordProbe(earlyCount, unreadCount-earlyCount)
		}
		m.CountRequests(unreadCount, func(index int) ids.ShardID { return ids.ShardID((m.servedCount + index) % m.shardCount) })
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

func TestIntervalFollowsRateAndShards(t *testing.T) {
	for _, test := range []struct {
		coreCount, shardCount int
		rate                  float64
		expected              time.Duration
	}{
		{1, 64, 100, 0},
		{8, 1, 2000, 0},
		{8, 1, 10_000, minInterval},
		{8, 1, 60_000, 4 * time.Millisecond},
		{8, 16, 400_000, minInterval},
		{4, 5, 1000, 8 * time.Millisecond},
		{4, 5, 10_000, 8 * time.Millisecond},
		{1, 3, 3000, maxInterval},
	} {
		m := newLoadModel(test.coreCount, test.shardCount)
		m.runOpenLoop(test.rate, 2*time.Second)
		require.Equal(t, test.expected, m.interval, "%+v", test)
		m.runOpenLoop(0, 2*(windowDuration+maxInterval))
		require.Zero(t, m.interval, "an idle node, after %+v", test)
	}
}

func TestBlockingCallersKeepMostOfTheirThroughput(t *testing.T) {
	const duration = 30 * time.Second
	for _, callerCount := range []int{1, 4, 16, 64} {
		for _, latency := range []time.Duration{300 * time.Microsecond, time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond} {
			m := newLoadModel(1, 8)
			m.runOpenLoop(3000, 2*time.Second)
			m.servedCount = 0
			returningCounts := make([]int, latency/timeStep-1)
			returningCounts[0] = callerCount
			m.runLoad(duration, func(readCount int) (count int) {
				count, returningCounts = returningCounts[0], append(returningCounts[1:], readCount)
				return count
			})
			share := float64(m.servedCount) / float64(callerCount*int(duration/latency))
			require.Greater(t, share, 0.9, "%d callers at %v", callerCount, latency)
		}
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
