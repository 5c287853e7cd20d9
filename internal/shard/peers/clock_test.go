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
}

func (c *manualClock) Elapsed() time.Duration { return c.elapsed }
func (c *manualClock) Now() ids.Timestamp     { return trueEpoch.Add(c.elapsed + c.skew) }
func (c *manualClock) Uint64() uint64         { return 1 }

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
		drawDelay := func(label string) time.Duration {
			return time.Duration(rapid.IntRange(0, 2000).Draw(t, label)) * time.Millisecond
		}
		skews := make([]time.Duration, 4)
		skews[rapid.IntRange(1, 3).Draw(t, "wrong node")] = time.Duration(rapid.IntRange(-3600,
			3600).Draw(t, "skew")) * time.Second
		clock := &manualClock{skew: skews[1]}
		tracker, shard := newTestTracker(clock, func(ids.NodeID) {})
		_, _, ok := tracker.BoundTime(shard)
		require.False(t, ok, "one clock is no majority")

		for _, node := range rapid.SliceOfN(rapid.IntRange(2, 3), 1, 6).Draw(t, "replies") {
			sent := clock.elapsed
			clock.elapsed += drawDelay("outbound")
			wall := trueEpoch.Add(clock.elapsed + skews[node])
			clock.elapsed += drawDelay("inbound")
			tracker.Receive(ids.NodeID(node), &peerpb.Ping{
				IsReply: true, RequesterBootId: 1, SentNanos: int64(sent), WallMicros: int64(wall),
			})

			earliest, latest, ok := tracker.BoundTime(shard)
			require.True(t, ok)
			require.LessOrEqual(t, earliest, trueEpoch.Add(clock.elapsed))
			require.GreaterOrEqual(t, latest, trueEpoch.Add(clock.elapsed))
		}
	})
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

// startDisputedConfirmation samples two correct peers, steps node 2's clock
// forward by an hour, and starts a confirmation that only node 2 has answered.
// reply answers the confirmation's ping for a node.
func startDisputedConfirmation(t *testing.T, clock *manualClock) (
	tracker *Tracker, shard *pb.Shard, reply func(ids.NodeID, time.Duration), results *[]bool,
) {
	tracker, shard = newTestTracker(clock, func(ids.NodeID) {})
	sent := clock.elapsed
	reply = func(node ids.NodeID, skew time.Duration) {
		tracker.Receive(node, &peerpb.Ping{
			IsReply: true, RequesterBootId: 1, SentNanos: int64(sent), WallMicros: int64(trueEpoch.Add(clock.elapsed + skew)),
		})
	}
	reply(2, 0)
	reply(3, 0)
	clock.elapsed += time.Second
	sent, results = clock.elapsed, new([]bool)
	tracker.ConfirmTime(shard, func(isConfirmed bool) { *results = append(*results, isConfirmed) })
	reply(2, time.Hour)
	require.Empty(t, *results)
	return tracker, shard, reply, results
}

func TestSlowVoterStillOutvotesAFastClock(t *testing.T) {
	clock := &manualClock{}
	tracker, shard, reply, results := startDisputedConfirmation(t, clock)
	for range 15 {
		clock.elapsed += 100 * time.Millisecond
		tracker.RecordMessage(3)
		tracker.Tick(100 * time.Millisecond)
		_, latest, _ := tracker.BoundTime(shard)
		require.Equal(t, clock.Now(), latest, "a TTL would count from node 2's clock")
		require.Empty(t, *results)
	}
	reply(3, 0)
	require.Equal(t, []bool{true}, *results)
	_, latest, _ := tracker.BoundTime(shard)
	require.Equal(t, clock.Now(), latest)
}

func TestUnansweredPingLeavesTheLaterClockAsUpperBound(t *testing.T) {
	for isSilent, timeout := range map[bool]time.Duration{true: disagreementTimeout, false: silenceTimeout} {
		clock := &manualClock{}
		tracker, shard, _, results := startDisputedConfirmation(t, clock)
		clock.elapsed += timeout
		if !isSilent {
			tracker.RecordMessage(3)
		}
		tracker.Tick(time.Millisecond)
		require.Equal(t, []bool{true}, *results)
		_, latest, _ := tracker.BoundTime(shard)
		require.Equal(t, clock.Now().Add(time.Hour), latest)
	}
}

func TestCombinedClocksAreBoundedByCorrectOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawMillis := func(low, high int, label string) time.Duration {
			return time.Duration(rapid.IntRange(low, high).Draw(t, label)) * time.Millisecond
		}
		voterCount := rapid.IntRange(1, 5).Draw(t, "voter count")
		var clocks []voterClock
		for index := range voterCount {
			maxOffset := 100
			if index > voterCount/2 {
				maxOffset = 5000
			}
			wall := trueEpoch.Add(drawMillis(-maxOffset, maxOffset, "offset"))
			low, high := wall.Add(-drawMillis(0, 2000, "reply")), wall.Add(drawMillis(0, 2000, "request"))
			clocks = append(clocks, voterClock{interval: interval{low, high}})
		}
		knownCount := rapid.IntRange(voterCount/2+1, voterCount).Draw(t, "known count")
		earliest, latest := combineClocks(rapid.Permutation(clocks).Draw(t, "order")[:knownCount], voterCount/2)
		require.LessOrEqual(t, earliest.Sub(trueEpoch), maxClockOffset/2)
		require.LessOrEqual(t, trueEpoch.Sub(latest), maxClockOffset/2)
	})
}
