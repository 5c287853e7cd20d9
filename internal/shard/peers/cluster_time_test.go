package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// readTimeAmong returns the error of the cluster time of node 1, whose shards' other voters are the pairs.
// Only the nodes in skews answer.
func readTimeAmong(skews map[ids.NodeID]time.Duration, pairs ...[2]uint64) (timeError time.Duration, isConfirmed bool) {
	clock := &manualClock{elapsed: time.Second, skew: skews[1]}
	tracker := NewTracker(Options{Runtime: clock, Self: 1, Send: func(ids.NodeID, *peerpb.Ping) {}, OnChange: func(ids.NodeID) {}})
	for _, pair := range pairs {
		shard := &pb.Shard{}
		for _, node := range []uint64{1, pair[0], pair[1]} {
			shard.Replicas = append(shard.Replicas, &pb.Replica{NodeId: node, Role: pb.Replica_ROLE_VOTER})
		}
		tracker.Replace(nil, shard)
	}
	for node, skew := range skews {
		tracker.Receive(node, &peerpb.Ping{
			BootId: 1, IsReply: true, RequesterBootId: 1, SentNanos: int64(clock.elapsed), WallMicros: int64(trueEpoch.Add(clock.elapsed + skew)),
		})
	}
	tracker.Tick(0)
	now, isConfirmed := tracker.ReadClusterTime()
	return now.Sub(trueEpoch.Add(clock.elapsed)).Abs(), isConfirmed
}

func TestManyPeersOnOneWrongClockDoNotMoveClusterTime(t *testing.T) {
	skews := map[ids.NodeID]time.Duration{2: 0, 3: time.Hour, 4: time.Hour, 5: time.Hour}
	timeError, isConfirmed := readTimeAmong(skews, [2]uint64{2, 3}, [2]uint64{2, 4}, [2]uint64{2, 5})
	require.True(t, isConfirmed)
	require.Less(t, timeError, time.Millisecond)
}

func TestOneClockConfirmsNoClusterTime(t *testing.T) {
	_, isConfirmed := readTimeAmong(nil)
	require.False(t, isConfirmed, "without a replica")
	_, isConfirmed = readTimeAmong(nil, [2]uint64{2, 3})
	require.False(t, isConfirmed, "before any reply")
	_, isConfirmed = readTimeAmong(map[ids.NodeID]time.Duration{2: time.Hour}, [2]uint64{2, 3})
	require.False(t, isConfirmed, "against one other clock")
}

func TestClocksThatAreWrongInTurnDoNotMoveClusterTime(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		n := newDelayedNetwork()
		n.peerBootID = 1
		n.runFor(time.Second)
		for _, node := range []int{2, 1, 3, 1, 2, 3, 2, 1, 3, 1} {
			*n.getSkew(node) = skew
			for range 113 { // shifts the change against the pings and summaryInterval
				n.runFor(networkStep)
				now, isConfirmed := n.ReadClusterTime()
				require.True(t, isConfirmed)
				require.Less(t, now.Sub(n.getTrueTime()).Abs(), maxClockOffset)
			}
			*n.getSkew(node) = 0
			n.runFor(3 * networkStep) // longer than a round trip
		}
	}
}

func TestClusterTimeCatchesUpAfterFreezeOfIdleNode(t *testing.T) {
	n := newDelayedNetwork()
	n.peerBootID = 1
	n.runFor(time.Second)
	n.freeze(time.Minute)
	for range 2 * pingInterval / networkStep {
		n.clock.elapsed += networkStep
		n.deliverNext()
		n.Tick(networkStep)
	}
	require.Less(t, n.ClusterTime().Sub(n.getTrueTime()).Abs(), maxClockOffset)
}

func TestPeerSetsClusterTimeBackOnlyIfOwnClockAgreesOrConfirmationHasLapsed(t *testing.T) {
	for name, variant := range map[string]struct {
		firstError, secondError, ownError, interval, expectedError time.Duration
	}{
		"peer was frozen":          {0, -time.Minute, 0, clusterTimeLifetime, 0},
		"this node was frozen":     {-time.Minute, 0, -time.Minute, clusterTimeLifetime, 0},
		"first peer was ahead":     {time.Hour, 0, 0, clusterTimeLifetime, 0},
		"own clock is ahead too":   {time.Hour, 0, time.Hour, 2 * time.Minute, 0},
		"peer lags within the 2 s": {0, -150 * time.Millisecond, 0, clusterTimeLifetime, -50 * time.Millisecond},
	} {
		clock := &manualClock{elapsed: time.Second, skew: variant.ownError}
		tracker := NewTracker(Options{Runtime: clock, Self: 1, Send: func(ids.NodeID, *peerpb.Ping) {}})
		for _, timeError := range []time.Duration{variant.firstError, variant.secondError} {
			clock.elapsed += variant.interval
			micros := int64(trueEpoch.Add(clock.elapsed + timeError))
			tracker.Receive(2, &peerpb.Ping{
				IsReply: true, RequesterBootId: 1, SentNanos: int64(clock.elapsed), EarliestClusterMicros: micros, LatestClusterMicros: micros,
			})
		}
		require.InDelta(t, variant.expectedError, tracker.ClusterTime().Sub(trueEpoch.Add(clock.elapsed)), float64(time.Millisecond), name)
	}
}
