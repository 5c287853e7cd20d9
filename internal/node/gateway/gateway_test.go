package gateway

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/node/fanin"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// fixture is the gateway of a node that holds no replica. Node 1 leads the only shard.
type fixture struct {
	*Gateway
	*sim.Scheduler
	t               *testing.T
	unreachable     []ids.NodeID
	sent, probes    []sentMessage
	responses       []*pb.Response
	routeQueryCount int
}

type sentMessage struct {
	to ids.NodeID
	*peerpb.Message
}

func newRoute(shardID, generation, leader, term uint64, start, end string) *pb.Route {
	shard := &pb.Shard{Id: shardID, Generation: generation, Start: []byte(start), End: []byte(end)}
	for id := uint64(1); id <= 3; id++ {
		shard.Replicas = append(shard.Replicas, &pb.Replica{ReplicaId: id, NodeId: id, Role: pb.Replica_ROLE_VOTER})
	}
	return &pb.Route{Shard: shard, LeaderNodeId: leader, Term: term}
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Scheduler: sim.NewScheduler(1), t: t}
	process := f.NewProcess("node")
	f.Gateway = New(Options{
		FanIn:   fanin.NewMeter(fanin.Config{}, 9, func() []*pb.Node { return nil }),
		Latency: latency.NewRecorder(0, process.Now),
		Runtime: process, Self: 9, Rejections: new(atomic.Int64), Routes: routing.NewTable(), Queues: budget.NewPool(1 << 20),
		GetReplica:    func(ids.ShardID) *replica.Replica { return nil },
		HasSplit:      func(ids.ShardID) bool { return false },
		WithAddresses: func(route *pb.Route) *pb.Route { return route },
		Send: func(to ids.NodeID, message *peerpb.Message) bool {
			if slices.Contains(f.unreachable, to) {
				return false
			}
			if len(message.Forward.GetRequests()) > 0 && message.Forward.Id == routeQueryID {
				f.routeQueryCount++
			} else if message.Forward.GetProbe() != nil {
				f.probes = append(f.probes, sentMessage{to, message})
			} else {
				f.sent = append(f.sent, sentMessage{to, message})
			}
			return true
		},
	})
	f.Routes.Update(newRoute(2, 1, 1, 1, "", ""))
	return f
}

func newPut(id uint64, key string) *pb.Request {
	return &pb.Request{
		Id: id, Generation: 1,
		Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte(key)}}},
	}
}

// newUnroutedPut is from a caller that keeps no routes, and so has no other gateway.
func newUnroutedPut(id uint64, key string) *pb.Request {
	return &pb.Request{Id: id, Txn: newPut(id, key).Txn}
}

func (f *fixture) submit(requests ...*pb.Request) {
	f.Execute(requests, ResponderFunc(func(response *pb.Response) { f.responses = append(f.responses, response) }))
}

// takeMessage waits for the next message, which must be for node.
func (f *fixture) takeMessage(node ids.NodeID) *peerpb.Message {
	f.t.Helper()
	require.True(f.t, f.RunUntil(func() bool { return len(f.sent) > 0 }, time.Second), "no message for node %d", node)
	message := f.sent[0]
	f.sent = f.sent[1:]
	require.Equal(f.t, node, message.to)
	return message.Message
}

// answer gives every request of message the same response.
func (f *fixture) answer(message *peerpb.Message, response *pb.Response) {
	reply := &peerpb.ForwardReply{Id: message.Forward.Id}
	for _, request := range listRequests(message.Forward) {
		reply.Responses = append(reply.Responses, response.CloneVT())
		reply.Responses[len(reply.Responses)-1].Id = request.Id
	}
	f.ReceiveReply(reply)
}

// requireOutcomes checks that, in the end, exactly the expected request IDs were answered, once each.
func (f *fixture) requireOutcomes(expected map[uint64]pb.Outcome) {
	f.t.Helper()
	f.RunFor(2 * forwardTimeout)
	f.Tick()
	actual := map[uint64]pb.Outcome{}
	for _, response := range f.responses {
		actual[response.Id] = response.Outcome
	}
	require.Equal(f.t, expected, actual)
	require.Len(f.t, f.responses, len(expected))
	require.Empty(f.t, f.sent)
}

var applied = &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}

func TestInvalidRequestAndRepeatedReplyAffectNoOtherRequest(t *testing.T) {
	f := newFixture(t)
	f.submit(newPut(10, "a"), newPut(11, ""), newPut(12, "b"))
	message := f.takeMessage(1)
	require.Len(t, message.Forward.Requests, 2)
	f.answer(message, applied)
	f.answer(message, applied)
	f.requireOutcomes(map[uint64]pb.Outcome{
		10: pb.Outcome_OUTCOME_APPLIED, 11: pb.Outcome_OUTCOME_REJECTED, 12: pb.Outcome_OUTCOME_APPLIED,
	})
}

func TestRequestsCaughtByCutoverReachTheChildren(t *testing.T) {
	f := newFixture(t)
	f.submit(newPut(10, "a"), newPut(11, "z"))
	children := []*pb.Route{newRoute(3, 2, 2, 2, "", "m"), newRoute(4, 2, 3, 2, "m", "")}
	f.answer(f.takeMessage(1), &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: noLeader, Routes: children})
	f.answer(f.takeMessage(2), applied)
	f.answer(f.takeMessage(3), applied)
	f.requireOutcomes(map[uint64]pb.Outcome{10: pb.Outcome_OUTCOME_APPLIED, 11: pb.Outcome_OUTCOME_APPLIED})
	for index, child := range children {
		require.Equal(t, child.Shard.Id, f.responses[index].Routes[0].Shard.Id)
	}
}

func TestLostReplyRepeatsReadsButNeverWrites(t *testing.T) {
	for name, test := range map[string]struct {
		loseReply func(*fixture)
		nextNode  ids.NodeID
	}{
		"broken connection": {func(f *fixture) { f.unreachable = []ids.NodeID{1}; f.NotifyPeerDown(1) }, 2},
		"deposed leader": {func(f *fixture) {
			f.Routes.Update(newRoute(2, 1, 3, 2, "", ""))
			f.RunFor(2 * silenceTimeout)
			f.Tick()
		}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.submit(newPut(10, "a"), &pb.Request{Id: 11, Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte("a")}}})
			write, read := f.takeMessage(1), f.takeMessage(1)
			test.loseReply(f)
			second := f.takeMessage(test.nextNode)
			require.Len(t, second.Forward.Requests, 1)
			require.False(t, listRequests(second.Forward)[0].IsWrite())
			f.answer(write, applied) // too late
			f.answer(read, applied)
			f.answer(second, applied)
			f.requireOutcomes(map[uint64]pb.Outcome{10: pb.Outcome_OUTCOME_UNKNOWN, 11: pb.Outcome_OUTCOME_APPLIED})
		})
	}
}

func TestSilentLeaderLeavesWriteUnknown(t *testing.T) {
	f := newFixture(t)
	f.submit(newPut(10, "a"))
	f.takeMessage(1)
	f.requireOutcomes(map[uint64]pb.Outcome{10: pb.Outcome_OUTCOME_UNKNOWN})
}

func TestForwardToDeposedLeaderEndsEarly(t *testing.T) {
	for name, route := range map[string]*pb.Route{
		"later term":             newRoute(2, 1, 2, 2, "", ""),
		"child of the same term": newRoute(3, 2, 2, 1, "", "m"),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.submit(newPut(10, "a"))
			f.submit(&pb.Request{Id: 11, Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte("a")}}})
			f.takeMessage(1)
			f.takeMessage(1)
			f.Routes.Update(route)
			f.Tick()
			require.NotNil(t, listRequests(f.takeMessage(2).Forward)[0].Get, "the read is repeated at once")
			require.Empty(t, f.responses)

			f.RunFor(silenceTimeout)
			f.Tick()
			require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, f.responses[0].Outcome)
		})
	}
}

func TestWriteWithIDLeavesSlowDeposedLeaderInDoubt(t *testing.T) {
	for answer, expected := range map[pb.Outcome]pb.Outcome{
		pb.Outcome_OUTCOME_APPLIED:  pb.Outcome_OUTCOME_APPLIED,
		pb.Outcome_OUTCOME_CONFLICT: pb.Outcome_OUTCOME_CONFLICT,
		pb.Outcome_OUTCOME_REJECTED: pb.Outcome_OUTCOME_UNKNOWN,
	} {
		f := newFixture(t)
		identified := newPut(10, "a")
		identified.Txn.WriteId = &pb.WriteID{ClientLow: 1, Sequence: 1, Watermark: 1, DeadlineMicros: 1}
		f.submit(identified)
		f.submit(newPut(11, "a"))
		first := f.takeMessage(1).Forward
		f.takeMessage(1)
		f.RunFor(2 * silenceTimeout)
		f.ReceiveReply(&peerpb.ForwardReply{Probe: &peerpb.ForwardProbe{NodeId: 1}})
		f.Tick()
		require.Equal(t, 1, f.routeQueryCount)
		f.ReceiveReply(&peerpb.ForwardReply{Id: routeQueryID, Responses: []*pb.Response{{Routes: []*pb.Route{newRoute(2, 1, 2, 2, "", "")}}}})

		second := f.takeMessage(2).Forward
		require.Len(t, second.Requests, 1, "the write without an ID waits for its answer")
		require.False(t, listRequests(first)[0].WriteID().InDoubt)
		require.True(t, listRequests(second)[0].WriteID().InDoubt)
		f.ReceiveReply(&peerpb.ForwardReply{Id: first.Id, Responses: []*pb.Response{{Outcome: pb.Outcome_OUTCOME_CONFLICT}}})
		require.Empty(t, f.responses, "the first attempt's conflict was not logged")
		f.ReceiveReply(&peerpb.ForwardReply{Id: second.Id, Responses: []*pb.Response{{Outcome: answer}}})
		require.Len(t, f.responses, 1)
		require.Equal(t, expected, f.responses[0].Outcome)
	}
}

func TestWriteThatWasNeverSentIsRejected(t *testing.T) {
	f := newFixture(t)
	f.unreachable = []ids.NodeID{1, 2, 3}
	f.submit(newUnroutedPut(10, "a"))
	f.RunFor(holdTimeout - pollInterval)
	require.Empty(t, f.responses, "the request must wait for a leader")
	f.requireOutcomes(map[uint64]pb.Outcome{10: pb.Outcome_OUTCOME_REJECTED})
}

func TestForwardedRequestIsSentBackNotOnward(t *testing.T) {
	f := newFixture(t)
	f.ReceiveForward(5, &peerpb.Forward{Id: 77, Requests: [][]byte{encodeRequest(newPut(0, "a"))}})
	reply := f.takeMessage(5).ForwardReply
	require.EqualValues(t, 77, reply.Id)
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, reply.Responses[0].Outcome)
	require.EqualValues(t, 1, reply.Responses[0].Routes[0].LeaderNodeId)
	f.requireOutcomes(map[uint64]pb.Outcome{})
}

func TestFullWaitQueueRefusesAtOnce(t *testing.T) {
	f := newFixture(t)
	f.Routes = routing.NewTable()
	submittedCount := 0
	for ; len(f.responses) == 0; submittedCount++ {
		require.Less(t, submittedCount*admission.RequestOverheadBytes, 1<<20)
		f.submit(newPut(10, "a"))
	}
	require.Equal(t, admission.FullFailure, f.responses[0].Failure)
	f.Close()
	require.Len(t, f.responses, submittedCount)
}

func TestForwardsBeyondTheLimitOfTheirPeerWaitAndDelayNoOtherPeer(t *testing.T) {
	const requestCount = 9
	f := newFixture(t)
	f.Routes.Update(newRoute(3, 2, 1, 2, "", "m"))
	f.Routes.Update(newRoute(4, 2, 2, 2, "m", ""))
	expected := map[uint64]pb.Outcome{requestCount: pb.Outcome_OUTCOME_APPLIED}
	for id := range uint64(requestCount) {
		request := newPut(id, "a")
		request.Txn.Mutations[0].Value = make([]byte, 100<<10)
		f.submit(request)
		expected[id] = pb.Outcome_OUTCOME_APPLIED
	}
	f.RunFor(5 * pollInterval)
	unanswered := f.sent
	f.sent = nil
	require.Len(t, unanswered, requestCount-1)

	f.submit(newPut(requestCount, "z"))
	f.answer(f.takeMessage(2), applied)
	for _, message := range unanswered {
		f.answer(message.Message, applied)
	}
	f.answer(f.takeMessage(1), applied)
	f.requireOutcomes(expected)
	usedBytes, _ := f.Queues.GetUsage()
	require.Zero(t, usedBytes)
}

func TestForwardCarriesRemainingTime(t *testing.T) {
	f := newFixture(t)
	f.unreachable = []ids.NodeID{1, 2, 3}
	short, long := newPut(10, "a"), newPut(11, "a")
	short.RemainingMs, long.RemainingMs = 200, 1000
	f.submit(short, long)
	f.RunFor(190 * time.Millisecond)
	require.Len(t, f.responses, 1)
	require.EqualValues(t, 10, f.responses[0].Id)
	f.unreachable = nil
	forward := f.takeMessage(1).Forward
	require.InDelta(t, 800, listRequests(forward)[0].RemainingMs, 25)

	// The same forward arrives after it has waited in the network.
	forward.ClockMicros = f.Runtime.Elapsed().Microseconds()
	f.RunFor(700 * time.Millisecond)
	f.ReceiveForward(5, forward)
	require.Equal(t, admission.ExpiredFailure, f.takeMessage(5).ForwardReply.Responses[0].Failure)
}

func TestReplyWaitsForRoomInItsLane(t *testing.T) {
	f := newFixture(t)
	f.unreachable = []ids.NodeID{5}
	collector := &replyCollector{gateway: f.Gateway, to: 5, id: 77, remaining: 1}
	collector.Respond(&pb.Response{})
	f.RunFor(time.Second)
	require.False(t, collector.HasRoom(0, 0))
	f.unreachable = nil
	require.EqualValues(t, 77, f.takeMessage(5).ForwardReply.Id)
	require.True(t, collector.HasRoom(0, 0))
}

func TestGatewayPassesAdviceOnAndAttachesOnlyNewerRoutes(t *testing.T) {
	f := newFixture(t)
	current, stale := newPut(10, "a"), newPut(11, "a")
	current.RelayAdviceId, stale.RelayAdviceId, stale.Generation = 7, 7, 9
	f.submit(current, stale)
	message := f.takeMessage(1)
	require.EqualValues(t, 7, listRequests(message.Forward)[0].RelayAdviceId)
	f.answer(message, &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, RelayAdvice: &pb.RelayAdvice{Id: 8}})
	require.EqualValues(t, 8, f.responses[0].RelayAdvice.Id)
	require.Empty(t, f.responses[0].Routes)
	require.Len(t, f.responses[1].Routes, 1)
}

func TestBacklogWaitsWhileFewRequestsSearchForSuccessor(t *testing.T) {
	f := newFixture(t)
	f.submit(newPut(10, "a"))
	f.takeMessage(1)
	f.RunFor(silenceTimeout + 1)
	f.Tick()
	f.submit(slices.Repeat([]*pb.Request{newPut(11, "a")}, 100)...)
	search := f.takeMessage(2)
	require.Len(t, search.Forward.Requests, maxSearchCalls)
	f.answer(search, &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: noLeader, Routes: []*pb.Route{newRoute(2, 1, 3, 2, "", "")}})
	require.Len(t, f.takeMessage(3).Forward.Requests, 100)
}

func TestRejectedCallsDoNotDelayBacklogOnceLeaderIsKnown(t *testing.T) {
	f := newFixture(t)
	f.unreachable = []ids.NodeID{1}
	f.submit(slices.Repeat([]*pb.Request{newPut(11, "a")}, 100)...)
	for range 3 {
		f.answer(f.takeMessage(2), &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: noLeader})
	}
	f.Routes.Update(newRoute(2, 1, 3, 2, "", ""))
	require.Len(t, f.takeMessage(3).Forward.Requests, 100)
}

func TestRepeatedCallLeavesAheadOfBacklog(t *testing.T) {
	f := newFixture(t)
	f.submit(&pb.Request{Id: 10, Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte("a")}}})
	f.takeMessage(1)
	f.unreachable = []ids.NodeID{1, 2, 3}
	for range 600 {
		f.RunFor(time.Millisecond)
		f.submit(newUnroutedPut(11, "a"))
	}
	f.Routes.Update(newRoute(2, 1, 2, 2, "", ""))
	f.unreachable = []ids.NodeID{1}
	f.NotifyPeerDown(1)
	require.NotNil(t, listRequests(f.takeMessage(2).Forward)[0].Get)
	f.RunFor(300 * time.Millisecond)
	require.EqualValues(t, 602, f.ForwardedCount.Load())
}

func TestResponseDoesNotWaitForSlowRequestOfItsForward(t *testing.T) {
	f := newFixture(t)
	collector := &replyCollector{gateway: f.Gateway, to: 5, id: 77, remaining: 3}
	for range 2 {
		collector.Respond(&pb.Response{})
		require.Len(t, f.takeMessage(5).ForwardReply.Responses, 1)
	}
}

func listRequests(forward *peerpb.Forward) (requests []*pb.Request) {
	for _, encoded := range forward.GetRequests() {
		request := &pb.Request{}
		if err := request.UnmarshalVTUnsafe(encoded); err != nil {
			panic(err)
		}
		requests = append(requests, request)
	}
	return requests
}

func encodeRequest(request *pb.Request) []byte {
	encoded, _ := request.MarshalVT() // cannot fail
	return encoded
}
