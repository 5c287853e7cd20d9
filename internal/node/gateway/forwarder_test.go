package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func newIdentifiedPut(id uint64, key string) *pb.Request {
	request := newPut(id, key)
	request.Txn.WriteId = &pb.WriteID{ClientLow: 1, Sequence: id, Watermark: 1, DeadlineMicros: 1}
	return request
}

func (f *fixture) tickAfter(duration time.Duration) {
	f.RunFor(duration)
	f.Tick()
}

func TestEachCallOfForwardFollowsItsOwnChild(t *testing.T) {
	f := newFixture(t)
	f.submit(newIdentifiedPut(10, "a"), newIdentifiedPut(11, "z"))
	first := f.takeMessage(1)
	f.tickAfter(2 * silenceTimeout)
	children := []*pb.Route{newRoute(3, 2, 1, 1, "", "m"), newRoute(4, 2, 2, 1, "m", "")}
	f.ReceiveReply(&peerpb.ForwardReply{Id: routeQueryID, Responses: []*pb.Response{{Routes: children}}})
	second := f.takeMessage(2)
	require.Len(t, second.Forward.Requests, 1)
	require.Equal(t, "z", string(listRequests(second.Forward)[0].FirstKey()))
	f.answer(first, applied)
	f.answer(second, applied)
	f.requireOutcomes(map[uint64]pb.Outcome{10: pb.Outcome_OUTCOME_APPLIED, 11: pb.Outcome_OUTCOME_APPLIED})
}

func TestSearchLeavesSilentMember(t *testing.T) {
	f := newFixture(t)
	f.unreachable = []ids.NodeID{1}
	f.submit(newIdentifiedPut(10, "a"))
	f.takeMessage(2)
	f.unreachable = nil
	f.tickAfter(2 * silenceTimeout)
	require.True(t, listRequests(f.takeMessage(1).Forward)[0].WriteID().InDoubt)
}

func TestReplyToProbeEndsSuspicionOfLeader(t *testing.T) {
	f := newFixture(t)
	f.submit(newPut(10, "a"))
	f.takeMessage(1)
	f.tickAfter(2 * silenceTimeout)
	f.NotifyPeerDown(1)
	for _, probe := range f.probes {
		f.ReceiveReply(&peerpb.ForwardReply{Probe: &peerpb.ForwardProbe{SentNanos: probe.Forward.Probe.SentNanos, NodeId: uint64(probe.to)}})
	}
	f.submit(newPut(11, "a"))
	f.takeMessage(1)
}

func TestNewlyIsolatedMemberRejectsClientsThatKeepRoutes(t *testing.T) {
	for _, isPeerIdle := range []bool{false, true} {
		f := newFixture(t)
		f.Self = 1
		f.RunFor(time.Minute)
		lastMessageTime := f.Runtime.Elapsed() - time.Second
		f.GetPeerSilence = func(node ids.NodeID) time.Duration {
			if isPeerIdle && node == 3 && len(f.probes) > 0 {
				return 0
			}
			return f.Runtime.Elapsed() - lastMessageTime
		}
		f.submit(newPut(10, "a"))
		f.RunFor(silenceTimeout + 1)
		f.responses = nil

		unrouted := newPut(11, "a")
		unrouted.Generation = 0
		f.submit(unrouted, newPut(12, "a"))
		if isPeerIdle {
			require.Empty(t, f.responses)
			continue
		}
		require.Len(t, f.responses, 1)
		require.EqualValues(t, 12, f.responses[0].Id)
		require.Equal(t, pb.Outcome_OUTCOME_REJECTED, f.responses[0].Outcome)

		f.RunFor(holdTimeout)
		f.responses = nil
		f.submit(newPut(13, "a"))
		require.Empty(t, f.responses, "the hold paces the retries of a lasting outage")
	}
}

func TestReplyIsDiscardedOnlyOnceItsCallHasEnded(t *testing.T) {
	gateway, leader := newFixture(t), newFixture(t)
	gateway.submit(newPut(10, "a"), newIdentifiedPut(11, "a"))
	leader.unreachable = []ids.NodeID{5}
	leader.replies.send(5, &peerpb.ForwardReply{Id: gateway.takeMessage(1).Forward.Id})
	for leader.replies.hasBacklog(5) {
		leader.RunFor(resendInterval)
		gateway.tickAfter(resendInterval)
	}
	gateway.RunFor(resendInterval)
	require.Len(t, gateway.responses, 2)
	gateway.requireOutcomes(map[uint64]pb.Outcome{10: pb.Outcome_OUTCOME_UNKNOWN, 11: pb.Outcome_OUTCOME_UNKNOWN})
}
