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
	// peerBootID must be nonzero for the peers to count in ClusterTime.
	peerBootID uint64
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
				n.Receive(to, &peerpb.Ping{IsReply: true, BootId: n.peerBootID, RequesterBootId: 1, SentNanos: ping.SentNanos, WallMicros: int64(wall)})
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
		timers := n.clock.timers
		n.clock.timers = nil
		for _, task := range timers {
			task()
		}
		n.Tick(networkStep)
		n.BoundTime(n.shard)
	}
}

// runAndCheckBounds is runFor for a node that is never frozen, and returns for how long the time was known.
func (n *delayedNetwork) runAndCheckBounds(t require.TestingT, duration time.Duration) (knownDuration time.Duration) {
	for range duration / networkStep {
		n.runFor(networkStep)
		if earliest, latest, ok := n.BoundTime(n.shard); ok {
			require.LessOrEqual(t, earliest, n.getTrueTime())
			require.GreaterOrEqual(t, latest, n.getTrueTime())
			knownDuration += networkStep
		}
	}
	return knownDuration
}

func (n *delayedNetwork) getSkew(node int) *time.Duration {
	if node == 1 {
		return &n.clock.skew
	}
	return &n.skews[node]
}

func drawSteps(t *rapid.T, label string, maxStepCount int) time.Duration {
	return time.Duration(rapid.IntRange(0, maxStepCount).Draw(t, label)) * networkStep
}

// freeze stops node 1's clocks. The replies that arrive meanwhile see no time pass.
func (n *delayedNetwork) freeze(duration time.Duration) {
	for range duration / networkStep {
		n.deliverNext()
	}
}

// confirmTime returns how long a confirmation took, and its result.
func (n *delayedNetwork) confirmTime(t require.TestingT) (duration time.Duration, confirmedTime ids.Timestamp) {
	start, isDone := n.trueElapsed, false
	n.startConfirmation(t, n.shard, func(result ids.Timestamp) { isDone, confirmedTime = true, result })
	for !isDone {
		n.runFor(networkStep)
	}
	return n.trueElapsed - start, confirmedTime
}

// startConfirmation is ConfirmTime, and checks its result.
func (n *delayedNetwork) startConfirmation(t require.TestingT, shard *pb.Shard, done func(ids.Timestamp)) {
	callTime := n.getTrueTime()
	n.ConfirmTime(shard, func(confirmedTime ids.Timestamp) {
		if confirmedTime != 0 {
			require.GreaterOrEqual(t, confirmedTime, callTime, "a TTL would start in the past")
		}
		done(confirmedTime)
	})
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
			"confirm": func(t *rapid.T) { n.confirmTime(t) },
			"": func(t *rapid.T) {
				earliest, _, _ := n.BoundTime(n.shard)
				require.LessOrEqual(t, earliest, n.getTrueTime())
			},
		})
	})
}

func TestFastClockDelaysConfirmationOnlyForAPromptVoter(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{
		200 * time.Millisecond: 420 * time.Millisecond, 400 * time.Millisecond: 2 * networkStep,
	} {
		n := newDelayedNetwork()
		n.requestDelays[3], n.replyDelays[3] = delay, delay
		n.runFor(2 * time.Second)
		n.skews[2] = 4 * time.Second
		for range 3 {
			duration, confirmedTime := n.confirmTime(t)
			require.NotZero(t, confirmedTime)
			require.Equal(t, expected, duration)
			n.runFor(2 * time.Second)
			_, latest, _ := n.BoundTime(n.shard)
			require.LessOrEqual(t, latest.Sub(n.getTrueTime()), maxClockOffset, "other writes would count from node 2's clock")
		}
	}
}

func TestBoundsWidenOnlyByDriftWhileAVoterIsSlowAndAClockWrong(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		n := newDelayedNetwork()
		n.skews[2], n.requestDelays[3], n.replyDelays[3] = skew, time.Second, time.Second
		require.Equal(t, 20*time.Second, n.runAndCheckBounds(t, 20*time.Second))
		earliest, latest, _ := n.BoundTime(n.shard)
		require.Less(t, latest.Sub(earliest), 300*time.Millisecond)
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
	_, confirmedTime := n.confirmTime(t)
	require.NotZero(t, confirmedTime)
	earliest, _, _ := n.BoundTime(n.shard)
	require.LessOrEqual(t, callTime.Sub(earliest), ClockTolerance, "an expired record would be served")
}

// The narrow samples from before the freeze overlap the wide ones from after it.
func TestFreezeShorterThanTheRoundTripIsNotHiddenByOlderSamples(t *testing.T) {
	n := newDelayedNetwork()
	n.runFor(500 * time.Millisecond)
	n.freeze(400 * time.Millisecond)
	n.replyDelays[2], n.replyDelays[3] = 450*time.Millisecond, 450*time.Millisecond

	_, confirmedTime := n.confirmTime(t)
	require.GreaterOrEqual(t, confirmedTime, n.getTrueTime())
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
			"confirm": func(t *rapid.T) { n.confirmTime(t) },
			"": func(t *rapid.T) {
				earliest, _, _ := n.BoundTime(n.shard)
				require.LessOrEqual(t, earliest, n.getTrueTime())
			},
		})
	})
}

// The wrong clock changes from one voter to another, only a round trip apart.
func TestTimeBoundsHoldWhileTheWrongClockChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, roundTrip := newDelayedNetwork(), time.Duration(0)
		for node := 2; node <= 3; node++ {
			n.requestDelays[node], n.replyDelays[node] = drawSteps(t, "request", 40), drawSteps(t, "reply", 40)
			roundTrip = max(roundTrip, n.requestDelays[node]+n.replyDelays[node]+2*networkStep)
		}
		for _, node := range rapid.SliceOfN(rapid.IntRange(1, 3), 2, 8).Draw(t, "wrong clocks") {
			*n.getSkew(node) = drawSteps(t, "forward", 200) - drawSteps(t, "back", 200)
			n.runAndCheckBounds(t, drawSteps(t, "duration", 300))
			*n.getSkew(node) = 0
			require.Equal(t, roundTrip, n.runAndCheckBounds(t, roundTrip))
		}
	})
}

// addSecondShard tracks a shard of nodes 1, 2 and 4.
func (n *delayedNetwork) addSecondShard() *pb.Shard {
	shard := n.shard.CloneVT()
	shard.Replicas[2].NodeId = 4
	n.Replace(nil, shard)
	n.runFor(2 * time.Second)
	return shard
}

func TestTimeBoundsHoldThroughConcurrentConfirmations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string) time.Duration {
			return time.Duration(rapid.IntRange(0, 30).Draw(t, label)) * 10 * networkStep
		}
		n := newDelayedNetwork()
		shards := []*pb.Shard{n.shard, n.addSecondShard()}
		checkBounds := func() {
			for _, shard := range shards {
				earliest, _, _ := n.BoundTime(shard)
				require.LessOrEqual(t, earliest, n.getTrueTime())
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
				n.startConfirmation(t, rapid.SampledFrom(shards).Draw(t, "shard"), func(ids.Timestamp) {})
			},
			"": func(*rapid.T) { checkBounds() },
		})
	})
}

func TestLateReplyToAnEarlierRoundDoesNotEndTheWaitForAVoter(t *testing.T) {
	n, _ := startDisputedConfirmation(time.Second)
	n.runFor(100 * time.Millisecond)
	var confirmedTime ids.Timestamp
	n.startConfirmation(t, n.shard, func(result ids.Timestamp) { confirmedTime = result })
	for confirmedTime == 0 {
		n.RecordMessage(3)
		n.runFor(networkStep)
	}
	require.LessOrEqual(t, confirmedTime.Sub(n.getTrueTime()), ClockTolerance)
}

// Node 1's clock is ahead of the bounds, so with node 3's alone it contradicts them.
func TestClockStepBesideUnequalCorrectClocksExtendsNoTTL(t *testing.T) {
	n := newDelayedNetwork()
	n.clock.skew, n.skews[3] = 90*time.Millisecond, -90*time.Millisecond
	n.runFor(3 * time.Second)
	n.skews[3], n.replyDelays[2] = time.Hour, 3*networkStep
	for range 300 {
		n.runFor(networkStep)
		_, latest, _ := n.BoundTime(n.shard)
		require.Less(t, latest.Sub(n.getTrueTime()), maxClockOffset)
	}
}

func TestRepliesThatWaitedForAPausedNodeDoNotDelayExpiry(t *testing.T) {
	n := newDelayedNetwork()
	runIdle := func(duration time.Duration) {
		for range duration / networkStep {
			n.clock.elapsed += networkStep
			n.deliverNext()
		}
	}
	runIdle(boundsLifetime + time.Second)
	n.replyDelays[2], n.replyDelays[3] = 1600*time.Millisecond, 1600*time.Millisecond
	for range 2 {
		n.BoundTime(n.shard)
		runIdle(roundRetryDelay)
	}
	runIdle(1500 * time.Millisecond)
	n.replyDelays[2], n.replyDelays[3] = 0, 0
	require.Less(t, n.getTrueTime().Sub(n.GetReadTime(n.shard)), ClockTolerance)
	require.Equal(t, 9*networkStep, n.runAndCheckBounds(t, 10*networkStep))

	runIdle(boundsLifetime + time.Second)
	n.replyDelays[2], n.replyDelays[3] = time.Second, time.Second
	require.Greater(t, n.runAndCheckBounds(t, 5*time.Second), 2500*time.Millisecond, "links that stay slow must still tell the time")
}

func TestConcurrentConfirmationsShareRoundsAndSampleNoRoundTrip(t *testing.T) {
	n, pingCount, confirmedCount := newDelayedNetwork(), 0, 0
	n.runFor(refreshInterval / 2)
	send := n.Send
	n.Send = func(to ids.NodeID, ping *peerpb.Ping) {
		if !ping.NeedsReply { // The others test liveness.
			pingCount++
			send(to, ping)
		}
	}
	n.OnRoundTrip = func(ids.NodeID, time.Duration, *peerpb.HealthSample) { t.Error("a confirmation was sampled") }
	for range 100 {
		n.startConfirmation(t, n.shard, func(confirmedTime ids.Timestamp) {
			require.NotZero(t, confirmedTime)
			confirmedCount++
		})
	}
	n.runFor(4 * networkStep)
	require.Equal(t, 100, confirmedCount)
	require.Equal(t, 4, pingCount, "expected one round for the first call, and one for all others")
}

func TestConfirmationDoesNotShareRoundFromBeforeFreeze(t *testing.T) {
	n := newDelayedNetwork()
	n.replyDelays[2], n.replyDelays[3] = time.Second, time.Second
	n.startConfirmation(t, n.shard, func(ids.Timestamp) {})
	n.freeze(time.Second)
	n.replyDelays[2], n.replyDelays[3] = 0, 0
	_, confirmedTime := n.confirmTime(t)
	require.NotZero(t, confirmedTime)
}

// Each round trip is below promptReplyTimeout, and their sum is above it.
func TestConfirmationOnQueueingNetworkOutvotesFastClock(t *testing.T) {
	n := newDelayedNetwork()
	n.replyDelays[2], n.replyDelays[3] = 340*time.Millisecond, 500*time.Millisecond
	n.runFor(3 * time.Second)
	require.GreaterOrEqual(t, n.GetQueueingDelay(), minDeferralDelay)
	n.skews[2] = time.Hour
	const confirmationCount = 100
	confirmedCount := 0
	for index := range confirmationCount {
		n.ConfirmTime(n.shard, func(confirmedTime ids.Timestamp) {
			require.Less(t, confirmedTime.Sub(n.getTrueTime()).Abs(), time.Second)
			confirmedCount++
		})
		n.runFor(time.Duration(1+index%40) * networkStep)
	}
	n.runFor(roundTimeout)
	require.Equal(t, confirmationCount, confirmedCount)
}

func TestVoterThatWasSlowEarlierOutvotesFastClock(t *testing.T) {
	const lateRoundTrip = 900 * time.Millisecond
	for name, variant := range map[string]struct{ lateDuration, carriedRoundTrip, carriedDuration time.Duration }{
		"pause":               {0, lateRoundTrip, 500 * time.Millisecond},
		"link that recovered": {time.Second, networkStep, 100 * time.Millisecond},
		"queue of entries":    {time.Second, lateRoundTrip, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := newDelayedNetwork()
			receiveReplies := func(isCarried bool, roundTrip, duration time.Duration) {
				for range 1 + duration/networkStep {
					n.clock.elapsed += networkStep
					n.deliverNext()
					if isCarried {
						n.Tick(networkStep)
					}
					n.receive(3, &peerpb.Ping{
						IsReply: true, RequesterBootId: 1, SentNanos: int64(n.clock.elapsed - roundTrip), WallMicros: int64(n.getTrueTime()),
					}, isCarried)
				}
			}
			receiveReplies(true, networkStep, 100*time.Millisecond)
			receiveReplies(false, lateRoundTrip, variant.lateDuration)
			receiveReplies(true, variant.carriedRoundTrip, variant.carriedDuration)

			n.skews[2], n.replyDelays[3] = time.Hour, networkStep
			_, confirmedTime := n.confirmTime(t)
			require.Less(t, confirmedTime.Sub(n.getTrueTime()).Abs(), ClockTolerance)
		})
	}
}

func TestSporadicConfirmationDoesNotWaitForVoterThatStaysSlow(t *testing.T) {
	const roundTrip = 1600 * time.Millisecond
	n := newDelayedNetwork()
	n.skews[2], n.replyDelays[3] = -time.Hour, roundTrip
	n.runFor(4 * time.Second)
	for range 6 * time.Second / networkStep { // Only another shard has traffic.
		n.clock.elapsed += networkStep
		n.deliverNext()
		n.Tick(networkStep)
		n.ReceiveCarried(3, &peerpb.Ping{IsReply: true, BootId: 1, RequesterBootId: 1, SentNanos: int64(n.clock.elapsed - roundTrip - 7)})
	}
	duration, _ := n.confirmTime(t)
	require.Equal(t, 2*networkStep, duration)
}

func TestVoterThatReconnectsOutvotesFastClock(t *testing.T) {
	n := newDelayedNetwork()
	n.skews[2], n.requestDelays[3] = time.Hour, time.Hour
	n.MarkDown(3)
	n.schedule(250*time.Millisecond, func() { n.requestDelays[3] = 0 })
	_, confirmedTime := n.confirmTime(t)
	require.Less(t, confirmedTime.Sub(n.getTrueTime()).Abs(), ClockTolerance)

	n.requestDelays[3] = time.Hour
	n.MarkDown(3)
	duration, _ := n.confirmTime(t)
	require.LessOrEqual(t, duration, promptReplyTimeout+networkStep, "the wait for a voter that stays down")
}
