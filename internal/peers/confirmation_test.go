package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/peerpb"
)

const networkStep = 10 * time.Millisecond

// delayedNetwork answers the pings of node 1's tracker for nodes 2 and 3.
type delayedNetwork struct {
	*Tracker
	shard *pb.Shard
	clock manualClock
	// trueElapsed also advances while node 1 is frozen.
	trueElapsed time.Duration
	// The arrays are indexed by node.
	skews, requestDelays, replyDelays [4]time.Duration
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
