package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// addSecondShard tracks a shard of nodes 1, 2 and 4, which shares node 2's samples with the first.
func (n *delayedNetwork) addSecondShard() *pb.Shard {
	shard := n.shard.CloneVT()
	shard.Replicas[2].NodeId = 4
	n.Replace(nil, shard)
	n.runFor(2 * time.Second)
	return shard
}

// The second shard's confirmation stops waiting for node 2, and discards its sample from before the freeze.
func TestDiscardedSampleDoesNotPassAnotherShardsConfirmation(t *testing.T) {
	n := newDelayedNetwork()
	secondShard := n.addSecondShard()
	n.runFor(500 * time.Millisecond)
	n.freeze(time.Minute)
	n.requestDelays[2], n.requestDelays[3] = time.Hour, time.Second

	callTime := n.getTrueTime()
	var latestTimes []ids.Timestamp
	for _, shard := range []*pb.Shard{n.shard, secondShard} {
		n.ConfirmTime(shard, func(isConfirmed bool) {
			require.True(t, isConfirmed)
			_, latest, _ := n.BoundTime(shard)
			latestTimes = append(latestTimes, latest)
		})
	}
	n.runFor(confirmationTimeout)
	require.Len(t, latestTimes, 2)
	for _, latest := range latestTimes {
		require.LessOrEqual(t, callTime.Sub(latest), ClockTolerance, "a TTL would start in the past")
	}
}

// No two clocks agree: the local one has stepped back, and node 3's sample predates the freeze.
func TestLossOfTheVoterThatAnsweredDoesNotUndoAConfirmation(t *testing.T) {
	n := newDelayedNetwork()
	n.runFor(500 * time.Millisecond)
	n.freeze(time.Minute)
	n.clock.skew, n.requestDelays[3] = -time.Hour, time.Second

	callTime := n.getTrueTime()
	_, isConfirmed := n.confirmTime()
	require.True(t, isConfirmed)
	n.MarkDown(2)
	_, latest, ok := n.BoundTime(n.shard)
	require.False(t, ok && callTime.Sub(latest) > ClockTolerance, "a TTL would start %v in the past", callTime.Sub(latest))
}

func TestConfirmationKeepsTheSampleOfASteadyClockThatIsBehind(t *testing.T) {
	n := newDelayedNetwork()
	n.skews[3], n.replyDelays[3] = -90*time.Millisecond, 300*time.Millisecond
	n.runFor(sampleLifetime)
	for _, skew := range []time.Duration{0, time.Hour} {
		n.skews[2] = skew
		_, isConfirmed := n.confirmTime()
		require.True(t, isConfirmed)
		_, latest, _ := n.BoundTime(n.shard)
		require.LessOrEqual(t, latest.Sub(n.getTrueTime()), maxClockOffset, "node 3 must outvote a skew of %v", skew)
	}
}

func TestTimeBoundsHoldThroughConcurrentConfirmations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string) time.Duration {
			return time.Duration(rapid.IntRange(0, 30).Draw(t, label)) * 10 * networkStep
		}
		n := newDelayedNetwork()
		shards := []*pb.Shard{n.shard, n.addSecondShard()}
		// confirmedTimes holds the time of each shard's latest successful call of ConfirmTime.
		confirmedTimes := make([]ids.Timestamp, len(shards))
		checkBounds := func() {
			for index, shard := range shards {
				if earliest, latest, ok := n.BoundTime(shard); ok {
					require.LessOrEqual(t, earliest, n.getTrueTime())
					require.LessOrEqual(t, confirmedTimes[index], latest.Add(ClockTolerance))
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"run": func(*rapid.T) {
				for range drawDuration("duration") / networkStep {
					n.runFor(networkStep)
					checkBounds()
				}
			},
			"freeze": func(*rapid.T) { n.freeze(drawDuration("duration")) },
			"step":   func(*rapid.T) { n.clock.skew = drawDuration("forward") - drawDuration("back") },
			"delay": func(t *rapid.T) {
				node := rapid.IntRange(2, 4).Draw(t, "node")
				n.requestDelays[node], n.replyDelays[node] = drawDuration("request"), drawDuration("reply")
			},
			"confirm": func(t *rapid.T) {
				index, callTime := rapid.IntRange(0, 1).Draw(t, "shard"), n.getTrueTime()
				n.ConfirmTime(shards[index], func(isConfirmed bool) {
					if isConfirmed {
						confirmedTimes[index] = max(confirmedTimes[index], callTime)
					}
				})
			},
			"": func(*rapid.T) { checkBounds() },
		})
	})
}
