package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const trueEpoch ids.Timestamp = 1e15

type manualClock struct {
	env.Runtime
	elapsed, skew time.Duration
	timers        []func()
}

func (c *manualClock) Elapsed() time.Duration { return c.elapsed }
func (c *manualClock) Now() ids.Timestamp     { return trueEpoch.Add(c.elapsed + c.skew) }
func (c *manualClock) Uint64() uint64         { return 1 }

// After runs task at the next step of a delayedNetwork.
func (c *manualClock) After(_ time.Duration, task func()) func() {
	c.timers = append(c.timers, task)
	return nil
}

func newTestTracker(clock *manualClock, onChange func(ids.NodeID)) (*Tracker, *pb.Shard) {
	shard := &pb.Shard{}
	for node := range uint64(3) {
		shard.Replicas = append(shard.Replicas, &pb.Replica{NodeId: node + 1, Role: pb.Replica_ROLE_VOTER})
	}
	tracker := NewTracker(Options{Runtime: clock, Self: 1, Send: func(ids.NodeID, *peerpb.Ping) {}, OnChange: onChange})
	tracker.Replace(nil, shard)
	return tracker, shard
}

func TestOneWrongClockCannotMoveTimeBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := newDelayedNetwork()
		*n.getSkew(rapid.IntRange(1, 3).Draw(t, "wrong node")) = time.Duration(rapid.IntRange(-3600, 3600).Draw(t, "skew")) * time.Second
		for range 6 {
			node := rapid.IntRange(2, 3).Draw(t, "node")
			n.requestDelays[node], n.replyDelays[node] = drawSteps(t, "request", 200), drawSteps(t, "reply", 200)
			n.runAndCheckBounds(t, time.Second)
		}
	})
}

func TestOneClockIsNoMajority(t *testing.T) {
	tracker, shard := newTestTracker(&manualClock{}, func(ids.NodeID) {})
	for range 2 {
		_, _, ok := tracker.BoundTime(shard)
		require.False(t, ok)
	}
}

func TestSilenceAndRestartAreReported(t *testing.T) {
	var changes []ids.NodeID
	tracker, _ := newTestTracker(&manualClock{}, func(node ids.NodeID) { changes = append(changes, node) })
	for range 3 {
		tracker.Receive(2, &peerpb.Ping{IsReply: true, RequesterBootId: 1})
		tracker.Tick(time.Second)
	}
	require.Equal(t, []ids.NodeID{3}, changes)
	require.True(t, tracker.IsLive(2))
	require.False(t, tracker.IsLive(3))

	tracker.Receive(2, &peerpb.Ping{IsReply: true, RequesterBootId: 1, BootId: 99})
	require.Equal(t, []ids.NodeID{3, 2}, changes)
}

// startDisputedConfirmation steps node 2's clock forward by an hour, and starts
// a confirmation that node 3 answers after replyDelay.
func startDisputedConfirmation(replyDelay time.Duration) (n *delayedNetwork, results *[]ids.Timestamp) {
	n, results = newDelayedNetwork(), new([]ids.Timestamp)
	n.runFor(refreshInterval / 2)
	n.skews[2], n.replyDelays[3] = time.Hour, replyDelay
	n.ConfirmTime(n.shard, func(confirmedTime ids.Timestamp) { *results = append(*results, confirmedTime) })
	return n, results
}

func TestSlowVoterStillOutvotesAFastClock(t *testing.T) {
	n, results := startDisputedConfirmation(1500 * time.Millisecond)
	for range 16 {
		require.Empty(t, *results)
		n.RecordMessage(3)
		n.runFor(100 * time.Millisecond)
		_, latest, _ := n.BoundTime(n.shard)
		require.LessOrEqual(t, latest.Sub(n.getTrueTime()), ClockTolerance, "a TTL would count from node 2's clock")
	}
	require.Len(t, *results, 1)
	require.LessOrEqual(t, (*results)[0].Sub(n.getTrueTime()), ClockTolerance)
}

func TestUnansweredPingLeavesTheLaterClockAsUpperBound(t *testing.T) {
	for isSilent, timeout := range map[bool]time.Duration{true: promptReplyTimeout, false: silenceTimeout} {
		n, results := startDisputedConfirmation(time.Hour)
		callTime := n.getTrueTime()
		for range timeout/networkStep + 1 {
			if !isSilent {
				n.RecordMessage(3)
			}
			n.runFor(networkStep)
		}
		require.Len(t, *results, 1)
		require.GreaterOrEqual(t, (*results)[0], callTime.Add(time.Hour))
	}
}

func TestCombinedClocksAreBoundedByCorrectOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawMillis := func(low, high int, label string) time.Duration {
			return time.Duration(rapid.IntRange(low, high).Draw(t, label)) * time.Millisecond
		}
		voterCount := rapid.IntRange(1, 5).Draw(t, "voter count")
		var clocks []timeBounds
		for index := range voterCount {
			maxOffset := 100
			if index > voterCount/2 {
				maxOffset = 5000
			}
			wall := trueEpoch.Add(drawMillis(-maxOffset, maxOffset, "offset"))
			low, high := wall.Add(-drawMillis(0, 2000, "reply")), wall.Add(drawMillis(0, 2000, "request"))
			clocks = append(clocks, timeBounds{low, high})
		}
		knownCount := rapid.IntRange(voterCount/2+1, voterCount).Draw(t, "known count")
		readings := map[ids.NodeID]timeBounds{}
		for index, clock := range rapid.Permutation(clocks).Draw(t, "order")[:knownCount] {
			readings[ids.NodeID(index)] = clock
		}
		result, ok := combineReadings(readings, voterCount)
		require.True(t, ok)
		earliest, latest := result.getAt(0)
		require.LessOrEqual(t, earliest.Sub(trueEpoch), maxClockOffset/2)
		require.LessOrEqual(t, trueEpoch.Sub(latest), maxClockOffset/2)
	})
}
