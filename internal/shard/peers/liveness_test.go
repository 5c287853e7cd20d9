package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const testTick = 50 * time.Millisecond

// trackerPair holds the trackers of nodes 1 and 2, whose pings are lost unless a test carries them.
type trackerPair struct {
	clock         manualClock
	first, second *Tracker
	pingCount     int
}

func newTrackerPair() *trackerPair {
	p := &trackerPair{}
	newTracker := func(self ids.NodeID) *Tracker {
		tracker := NewTracker(Options{
			Runtime: &p.clock, Self: self, Send: func(ids.NodeID, *peerpb.Ping) { p.pingCount++ }, OnChange: func(ids.NodeID) {},
		})
		tracker.Replace(nil, &pb.Shard{Replicas: []*pb.Replica{{NodeId: 1}, {NodeId: 2}}})
		return tracker
	}
	p.first, p.second = newTracker(1), newTracker(2)
	p.tick()
	p.clock.elapsed += carriedPingInterval
	return p
}

func (p *trackerPair) tick() {
	p.clock.elapsed += testTick
	p.first.Tick(testTick)
	p.second.Tick(testTick)
}

func carryPing(from, to *Tracker) {
	if ping := from.TakeCarriedPing(to.Self); ping != nil {
		to.ReceiveCarried(from.Self, ping)
	}
}

func TestOnlyTrafficInBothDirectionsProvesLife(t *testing.T) {
	p := newTrackerPair()
	p.pingCount = 0
	for range 2 * silenceTimeout / testTick {
		carryPing(p.first, p.second)
		carryPing(p.second, p.first)
		require.Less(t, p.second.Watch(1), WatchedPingInterval)
		p.tick()
	}
	require.True(t, p.first.IsLive(2) && p.second.IsLive(1))
	require.Zero(t, p.pingCount)
	require.Zero(t, p.second.GetQueueingDelay(), "the wait for a message to carry a reply is no queueing")

	for range silenceTimeout/testTick + 1 {
		carryPing(p.first, p.second)
		p.tick()
	}
	require.False(t, p.first.IsLive(2) || p.second.IsLive(1))
}

func TestTimeoutsGrowWhileRoundTripsQueue(t *testing.T) {
	p := newTrackerPair()
	measureExtension := func(delay time.Duration) time.Duration {
		for range 8 {
			ping := p.first.TakeCarriedPing(2)
			p.clock.elapsed += delay
			p.second.ReceiveCarried(1, ping)
			carryPing(p.second, p.first)
			p.tick()
		}
		return p.first.GetTimeoutExtension(2)
	}
	require.Zero(t, measureExtension(100*time.Millisecond), "distance is no queueing")
	require.InEpsilon(t, time.Second, measureExtension(400*time.Millisecond), 0.01)
	require.Zero(t, measureExtension(100*time.Millisecond))
}

func TestNodeWhoseTimersHaveStoppedAnswersNoPing(t *testing.T) {
	p := newTrackerPair()
	p.clock.elapsed, p.pingCount = p.clock.elapsed+stoppedTimerTimeout, 0
	p.first.Receive(3, &peerpb.Ping{SentNanos: 1})
	require.Zero(t, p.pingCount)
	p.first.Tick(testTick)
	require.Equal(t, 1, p.pingCount)
}

func TestPingsOfSuspectsAndRepeatedCampaignsHaveABudget(t *testing.T) {
	const peerCount, duration = 100, 10 * time.Second
	p := newTrackerPair()
	for node := range uint64(peerCount) {
		p.first.Replace(nil, &pb.Shard{Replicas: []*pb.Replica{{NodeId: node + 2}}})
	}
	campaignCount := 0
	for range duration / testTick {
		for p.first.Tick(testTick); p.first.AllowRepeatedCampaign(); {
			campaignCount++
		}
	}
	require.LessOrEqual(t, p.pingCount, int(peerCount*duration/pingInterval+duration/testTick))
	require.InDelta(t, int(duration/campaignCost), campaignCount, 5)
}
