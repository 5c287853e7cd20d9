package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/credit"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// offerPuts submits putsPerTick at each tick. All members answer probes after roundTrip, and nothing else.
func (f *fixture) offerPuts(putsPerTick int, roundTrip, duration time.Duration) (probeCounts map[ids.NodeID]int) {
	probeCounts = map[ids.NodeID]int{}
	for range duration / replica.TickInterval {
		for range putsPerTick {
			f.submit(newPut(0, "a"))
		}
		f.RunFor(replica.TickInterval)
		f.Tick()
		for _, probe := range f.probes {
			probeCounts[probe.to]++
			f.Runtime.After(roundTrip, func() {
				f.ReceiveReply(&peerpb.ForwardReply{Probe: &peerpb.ForwardProbe{SentNanos: probe.Forward.Probe.SentNanos, NodeId: uint64(probe.to)}})
			})
		}
		f.probes = nil
	}
	return probeCounts
}

func (f *fixture) takeRequestCount(node ids.NodeID) (count int) {
	for _, message := range f.sent {
		if message.to == node {
			count += len(message.Forward.Requests)
		}
	}
	f.sent = nil
	return count
}

func TestCallsThatTimeOutReturnNoCredit(t *testing.T) {
	const grantedCost = 200
	f := newFixture(t)
	f.submit(newPut(0, "a"))
	f.grantPuts(f.takeMessage(1), grantedCost)
	f.offerPuts(10, time.Millisecond, forwardTimeout)
	require.Equal(t, grantedCost, f.takeRequestCount(1))
	f.offerPuts(10, time.Millisecond, forwardTimeout)
	require.Less(t, f.takeRequestCount(1), grantedCost/2)
}

func TestStarvedMembersGetOneProbeAndOneQueryInEachRoundTrip(t *testing.T) {
	const roundTrip, duration = 500 * time.Millisecond, 3 * time.Second
	f := newFixture(t)
	f.offerPuts(1, roundTrip, 2*time.Second)
	f.sent, f.routeQueryCount = nil, 0
	for node, count := range f.offerPuts(1, roundTrip, duration) {
		require.LessOrEqual(t, count, int(duration/roundTrip), "node %d", node)
	}
	require.LessOrEqual(t, f.routeQueryCount, 2*int(duration/roundTrip)+2)
	require.False(t, slices.ContainsFunc(f.sent, func(message sentMessage) bool { return message.to != 1 }), "the gateway searched for a leader that answers")
}

func TestForwardsToSlowLeaderWithoutCreditAreFewer(t *testing.T) {
	f, first := newFixtureWithoutCredit(t)
	f.submit(newPut(2, "a"))
	f.RunFor(600 * time.Millisecond)
	f.ReceiveReply(&peerpb.ForwardReply{Id: first.Forward.Id, Responses: []*pb.Response{applied.CloneVT()}, Credit: credit.InitialCost})
	for range 128 {
		request := newPut(0, "a")
		request.RemainingMs = 10_000
		f.submit(request)
		f.RunFor(time.Millisecond)
	}
	require.LessOrEqual(t, len(f.sent), 4)
}
