package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const networkStep = 10 * time.Millisecond

// delayedNetwork answers the pings of node 1's tracker for nodes 2 to 4.
type delayedNetwork struct {
	*Tracker
	shard *pb.Shard
	clock manualClock
	// trueElapsed also advances while node 1 is frozen.
	trueElapsed time.Duration
	// The arrays are indexed by node.
	skews, requestDelays, replyDelays [5]time.Duration
	// events holds the deliveries that are due at each value of trueElapsed.
	events map[time.Duration][]func()
}

func newDelayedNetwork() *delayedNetwork {
	n := &delayedNetwork{events: map[time.Duration][]func(){}}
	n.Tracker, n.shard = newTestTracker(&n.clock, func(ids.NodeID) {})
	n.Send = func(to ids.NodeID, ping *peerpb.Ping) {
		n.schedule(n.requestDelays[to], func() {
			wall := n.getTrueTime().Add(n.skews[to])
			n.schedule(n.replyDelays[to], func() {
				n.Receive(to, &peerpb.Ping{IsReply: true, RequesterBootId: 1, SentNanos: ping.SentNanos, WallMicros: int64(wall)})
			})
		})
	}
	n.runFor(2 * time.Second)
	return n
}

func (n *delayedNetwork) getTrueTime() ids.Timestamp { return trueEpoch.Add(n.trueElapsed) }

func (n *delayedNetwork) schedule(delay time.Duration, event func()) {
	due := n.trueElapsed + delay + networkStep
	n.events[due] = append(n.events[due], event)
}

func (n *delayedNetwork) deliverNext() {
	n.trueElapsed += networkStep
	for _, event := range n.events[n.trueElapsed] {
		event()
	}
}

func (n *delayedNetwork) runFor(duration time.Duration) {
	for range duration / networkStep {
		n.clock.elapsed += networkStep
		n.deliverNext()
		n.Tick(networkStep)
	}
}

// freeze stops node 1's clocks. The replies that arrive meanwhile see no time pass.
func (n *delayedNetwork) freeze(duration time.Duration) {
	for range duration / networkStep {
		n.deliverNext()
	}
}

// confirmTime returns how long a confirmation took, and its result.
func (n *delayedNetwork) confirmTime() (duration time.Duration, isConfirmed bool) {
	start, isDone := n.trueElapsed, false
	n.ConfirmTime(n.shard, func(result bool) { isDone, isConfirmed = true, result })
	for !isDone {
		n.runFor(networkStep)
	}
	return n.trueElapsed - start, isConfirmed
}

func TestTimeBoundsHoldThroughFreezesStepsAndDelays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string) time.Duration {
			return time.Duration(rapid.IntRange(0, 300).Draw(t, label)) * networkStep
		}
		n := newDelayedNetwork()
		t.Repeat(map[string]func(*rapid.T){
			"run":    func(*rapid.T) { n.runFor(drawDuration("duration")) },
			"freeze": func(*rapid.T) { n.freeze(drawDuration("duration")) },
			"step":   func(*rapid.T) { n.clock.skew = drawDuration("forward") - drawDuration("back") },
			"delay": func(t *rapid.T) {
				node := rapid.IntRange(2, 3).Draw(t, "node")
				n.requestDelays[node], n.replyDelays[node] = drawDuration("request"), drawDuration("reply")
			},
			"confirm": func(t *rapid.T) {
				callTime := n.getTrueTime()
				_, isConfirmed := n.confirmTime()
				if _, latest, ok := n.BoundTime(n.shard); isConfirmed && ok {
					require.LessOrEqual(t, callTime.Sub(latest), ClockTolerance)
				}
			},
			"": func(t *rapid.T) {
				earliest, _, _ := n.BoundTime(n.shard)
				require.LessOrEqual(t, earliest, n.getTrueTime())
			},
		})
	})
}

func TestDelayedVoterIsAwaitedOnlyRightAfterAStep(t *testing.T) {
	n := newDelayedNetwork()
	// Node 3 sends nothing but replies, and its round trip exceeds disagreementTimeout.
	n.requestDelays[3], n.replyDelays[3] = 400*time.Millisecond, 400*time.Millisecond
	n.runFor(2 * time.Second)
	n.skews[2] = 4 * time.Second
	for _, expected := range []time.Duration{820 * time.Millisecond, 2 * networkStep, 2 * networkStep} {
		duration, isConfirmed := n.confirmTime()
		require.True(t, isConfirmed)
		require.Equal(t, expected, duration)
		earliest, latest, _ := n.BoundTime(n.shard)
		require.Equal(t, n.getTrueTime(), earliest)
		require.LessOrEqual(t, latest.Sub(earliest), networkStep, "the bound includes more than an undelayed request")
		n.runFor(2 * time.Second)
	}
}

// Node 2 shares node 1's host, so it is frozen too, and its clock seems steady.
// Once node 1 has corrected its wall clock, node 2's is the only wrong one.
func TestFreezeOfTwoVotersIsNotMistakenForAWrongLocalClock(t *testing.T) {
	const freezeDuration = time.Minute
	n := newDelayedNetwork()
	n.requestDelays[3] = 100 * time.Millisecond
	n.runFor(1500 * time.Millisecond)
	n.freeze(freezeDuration)
	n.skews[2], n.clock.skew = -freezeDuration, freezeDuration

	callTime := n.getTrueTime()
	_, isConfirmed := n.confirmTime()
	require.True(t, isConfirmed)
	earliest, latest, _ := n.BoundTime(n.shard)
	require.LessOrEqual(t, callTime.Sub(latest), ClockTolerance, "a TTL would start in the past")
	require.LessOrEqual(t, callTime.Sub(earliest), ClockTolerance, "an expired record would be served")
}

// The narrow samples from before the freeze overlap the wide ones from after it.
func TestFreezeShorterThanTheRoundTripIsNotHiddenByOlderSamples(t *testing.T) {
	n := newDelayedNetwork()
	n.runFor(500 * time.Millisecond)
	n.freeze(400 * time.Millisecond)
	n.replyDelays[2], n.replyDelays[3] = 450*time.Millisecond, 450*time.Millisecond

	_, isConfirmed := n.confirmTime()
	require.True(t, isConfirmed)
	_, latest, _ := n.BoundTime(n.shard)
	require.GreaterOrEqual(t, latest, n.getTrueTime())
}

func TestReplyFromBeforeAFreezeDoesNotUndoAConfirmation(t *testing.T) {
	// Node 3's last sample is still valid after the shorter silence.
	for _, silence := range []time.Duration{silenceTimeout, sampleLifetime} {
		n := newDelayedNetwork()
		n.replyDelays[3] = time.Hour
		n.runFor(silence + networkStep)
		delayedReply := &peerpb.Ping{
			IsReply: true, RequesterBootId: 1, SentNanos: int64(n.clock.elapsed), WallMicros: int64(n.getTrueTime()),
		}
		n.runFor(networkStep)
		n.freeze(time.Minute)

		_, isConfirmed := n.confirmTime()
		require.True(t, isConfirmed)
		n.Receive(3, delayedReply)
		_, latest, _ := n.BoundTime(n.shard)
		require.GreaterOrEqual(t, latest, n.getTrueTime(), "silence of %v", silence)
	}
}

// Node 2's clock is the only wrong one: node 1 corrects its wall clock after each freeze.
func TestTimeBoundsHoldThroughFreezesBesideAWrongClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string) time.Duration {
			return time.Duration(rapid.IntRange(0, 30).Draw(t, label)) * 10 * networkStep
		}
		n := newDelayedNetwork()
		t.Repeat(map[string]func(*rapid.T){
			"run":  func(*rapid.T) { n.runFor(drawDuration("duration")) },
			"step": func(*rapid.T) { n.skews[2] = drawDuration("forward") - drawDuration("back") },
			"freeze": func(t *rapid.T) {
				duration := drawDuration("duration")
				n.freeze(duration)
				if n.clock.skew += duration; rapid.Bool().Draw(t, "freezes node 2") {
					n.skews[2] -= duration
				}
			},
			"delay": func(t *rapid.T) {
				node := rapid.IntRange(2, 3).Draw(t, "node")
				n.requestDelays[node], n.replyDelays[node] = drawDuration("request"), drawDuration("reply")
			},
			"confirm": func(t *rapid.T) {
				callTime := n.getTrueTime()
				_, isConfirmed := n.confirmTime()
				if _, latest, ok := n.BoundTime(n.shard); isConfirmed && ok {
					require.LessOrEqual(t, callTime.Sub(latest), ClockTolerance)
				}
			},
			"": func(t *rapid.T) {
				earliest, _, _ := n.BoundTime(n.shard)
				require.LessOrEqual(t, earliest, n.getTrueTime())
			},
		})
	})
}

// The wrong clock changes from one voter to another, at the shortest interval that the guarantee allows.
func TestTimeBoundsHoldWhileTheWrongClockChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string, maxStepCount int) time.Duration {
			return time.Duration(rapid.IntRange(0, maxStepCount).Draw(t, label)) * networkStep
		}
		n := newDelayedNetwork()
		for node := 2; node <= 3; node++ {
			n.requestDelays[node], n.replyDelays[node] = drawDuration("request", 40), drawDuration("reply", 40)
		}
		runAndCheck := func(duration time.Duration) {
			for range duration / networkStep {
				n.runFor(networkStep)
				if earliest, latest, ok := n.BoundTime(n.shard); ok {
					require.LessOrEqual(t, earliest, n.getTrueTime())
					require.GreaterOrEqual(t, latest, n.getTrueTime())
				}
			}
		}
		skews := []*time.Duration{&n.clock.skew, &n.skews[2], &n.skews[3]}
		for _, index := range rapid.SliceOfN(rapid.IntRange(0, 2), 2, 5).Draw(t, "wrong clocks") {
			*skews[index] = drawDuration("forward", 200) - drawDuration("back", 200)
			runAndCheck(drawDuration("duration", 300))
			*skews[index] = 0
			runAndCheck(sampleLifetime)
		}
	})
}
