package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/base/ids"
)

// silenceVoter makes node 3 stop answering, and lets the bounds of earlier rounds expire.
func (n *delayedNetwork) silenceVoter() {
	n.replyDelays[3] = time.Hour
	n.MarkDown(3)
	for range (boundsLifetime + time.Second) / networkStep {
		n.clock.elapsed += networkStep
		n.deliverNext()
		n.Tick(networkStep)
	}
}

func (n *delayedNetwork) waitForShardTime(t require.TestingT, clock *ShardClock, logTime ids.Timestamp) ShardTime {
	for range roundTimeout / networkStep {
		if now, ok := n.ReadShardTime(n.shard, clock, logTime); ok {
			return now
		}
		n.runFor(networkStep)
	}
	require.Fail(t, "the time stays unknown")
	return ShardTime{}
}

// Each round starts before the last has finished, and its first two readings contain the stale bounds.
func TestOverlappingRoundsCorrectBoundsAfterFreeze(t *testing.T) {
	for _, delay := range []time.Duration{30 * time.Millisecond, 220 * time.Millisecond} {
		n := newDelayedNetwork()
		n.requestDelays[3], n.replyDelays[3] = delay, delay
		n.runFor(2 * time.Second)
		n.freeze(30 * time.Second)
		for range time.Second / networkStep {
			n.startConfirmation(t, n.shard, func(ids.Timestamp) {})
			n.runFor(networkStep)
		}
		require.Less(t, n.getTrueTime().Sub(n.GetReadTime(n.shard)), delay+ClockTolerance)
	}
}

func TestShardTimeKeepsRunningBesideSlowClockAndSilentVoter(t *testing.T) {
	for _, slowNode := range []int{1, 2} {
		n, clock := newDelayedNetwork(), &ShardClock{}
		n.peerBootID = 1
		n.runFor(2 * time.Second)
		logTime := n.waitForShardTime(t, clock, 0).Earliest
		*n.getSkew(slowNode) = -time.Minute
		n.silenceVoter()
		for range 20 {
			n.runFor(10 * time.Second)
			now := n.waitForShardTime(t, clock, logTime)
			require.Less(t, n.getTrueTime().Sub(now.Estimate).Abs(), ClockTolerance)
			require.InDelta(t, 0.99, float64(now.Earliest-logTime)/float64(n.getTrueTime()-logTime), 0.01)
			require.Zero(t, now.DisputedLag)
			clusterTime, isConfirmed := n.ReadClusterTime()
			require.True(t, isConfirmed)
			require.Less(t, n.getTrueTime().Sub(clusterTime).Abs(), ClockTolerance)
		}
	}
}

// As after a restart, the node knows no cluster time.
func TestOnlyLogTimeExposesSlowClockWithoutClusterTime(t *testing.T) {
	n := newDelayedNetwork()
	n.clock.skew = -time.Hour
	n.silenceVoter()

	now := n.waitForShardTime(t, &ShardClock{}, n.getTrueTime().Add(-time.Minute))
	require.Less(t, n.getTrueTime().Sub(now.Estimate).Abs(), ClockTolerance)
	require.InDelta(t, time.Minute, n.getTrueTime().Sub(now.Earliest), float64(time.Second), "one clock must expire no record")

	for _, logTime := range []time.Duration{-2 * time.Hour, time.Hour} {
		now = n.waitForShardTime(t, &ShardClock{}, n.getTrueTime().Add(logTime))
		require.InDelta(t, time.Hour, n.getTrueTime().Sub(now.Estimate), float64(time.Second))
		require.InDelta(t, time.Hour, now.DisputedLag, float64(time.Second))
	}
}

// Node 2's clock is the only wrong one: node 1 corrects its wall clock after each freeze.
func TestShardTimeIsNeverAheadThroughFreezesBesideAWrongClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, clock, logTime := newDelayedNetwork(), &ShardClock{}, ids.Timestamp(0)
		t.Repeat(map[string]func(*rapid.T){
			"run":  func(*rapid.T) { n.runFor(drawSteps(t, "duration", 400)) },
			"step": func(*rapid.T) { n.skews[2] = drawSteps(t, "forward", 1000) - drawSteps(t, "back", 1000) },
			"freeze": func(t *rapid.T) {
				duration := drawSteps(t, "duration", 500)
				n.freeze(duration)
				n.clock.skew += duration
			},
			"new leader": func(*rapid.T) { clock, logTime = &ShardClock{}, n.getTrueTime() },
			"delay": func(t *rapid.T) {
				n.replyDelays[3] = rapid.SampledFrom([]time.Duration{0, 400 * time.Millisecond, time.Hour}).Draw(t, "reply")
			},
			"": func(t *rapid.T) {
				if now, ok := n.ReadShardTime(n.shard, clock, logTime); ok {
					require.LessOrEqual(t, now.Earliest, now.Estimate)
					require.LessOrEqual(t, now.Estimate, min(now.Latest, n.getTrueTime()))
					logTime = max(logTime, now.Earliest)
				}
			},
		})
	})
}
