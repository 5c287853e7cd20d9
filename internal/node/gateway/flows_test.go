package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/credit"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// grantPuts answers the first request of message, with credit for putCount puts.
func (f *fixture) grantPuts(message *peerpb.Message, putCount int) {
	f.ReceiveReply(&peerpb.ForwardReply{Id: message.Forward.Id, Responses: []*pb.Response{applied.CloneVT()}, Credit: uint32(putCount)})
}

// newFixtureWithoutCredit returns the unanswered forward, of request 1, that takes all credit for small writes.
func newFixtureWithoutCredit(t *testing.T) (*fixture, *peerpb.Message) {
	f := newFixture(t)
	f.submit(newPut(0, "a"))
	f.grantPuts(f.takeMessage(1), 1)
	f.responses = nil
	f.submit(newPut(1, "a"))
	return f, f.takeMessage(1)
}

func TestCreditReleasesOldestCallsAndReportsDemand(t *testing.T) {
	f, first := newFixtureWithoutCredit(t)
	f.submit(newPut(2, "b"), newPut(3, "c"))
	f.submit(newPut(4, "d"))
	f.RunFor(5 * pollInterval)
	require.Empty(t, f.sent)

	f.grantPuts(first, 2)
	second := f.takeMessage(1).Forward
	require.Len(t, second.Requests, 2)
	require.Equal(t, "b", string(listRequests(second)[0].FirstKey()))
	require.EqualValues(t, 2, second.InFlightCost)
	require.EqualValues(t, 3, second.OfferedCount)
	f.RunFor(5 * pollInterval)
	require.Empty(t, f.sent)
}

func TestFlowWithoutCreditDelaysNoOtherClassOrShard(t *testing.T) {
	f, _ := newFixtureWithoutCredit(t)
	f.submit(newPut(2, "b"), &pb.Request{Id: 3, Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte("a")}}})
	require.NotNil(t, listRequests(f.takeMessage(1).Forward)[0].Get)
	f.Routes.Update(newRoute(uint64(ids.SystemShard), 1, 1, 1, "", ""))
	f.ExecuteSystem(newPut(4, "a"), ResponderFunc(func(*pb.Response) {}))
	require.True(t, f.takeMessage(1).Forward.System)
}

func TestCallWithoutCreditEndsRejected(t *testing.T) {
	f, _ := newFixtureWithoutCredit(t)
	request := newPut(2, "b")
	request.RemainingMs = 200
	f.submit(request, newPut(3, "c"))
	f.RunFor(101 * time.Millisecond)
	f.Tick()
	require.Len(t, f.responses, 1)
	require.Equal(t, admission.ExpiredFailure, f.responses[0].Failure)
	f.Close()
	f.requireOutcomes(map[uint64]pb.Outcome{1: pb.Outcome_OUTCOME_UNKNOWN, 2: pb.Outcome_OUTCOME_REJECTED, 3: pb.Outcome_OUTCOME_REJECTED})
	require.Empty(t, f.forwarder.flows.flows)
}

func TestCallsWithoutCreditFollowASplitAfterTheHoldTimeout(t *testing.T) {
	f, _ := newFixtureWithoutCredit(t)
	f.submit(newPut(2, "b"), newPut(3, "z"))
	f.RunFor(holdTimeout + pollInterval)
	f.Routes.Update(newRoute(3, 2, 2, 2, "", "m"))
	f.Routes.Update(newRoute(4, 2, 3, 2, "m", ""))
	f.NotifyChange()
	require.Zero(t, f.takeMessage(2).Forward.OfferedCount, "a backlog is no new demand")
	require.Equal(t, "z", string(listRequests(f.takeMessage(3).Forward)[0].FirstKey()))
}

func TestBacklogThatFollowsItsLeaderStartsWithLessCredit(t *testing.T) {
	f, _ := newFixtureWithoutCredit(t)
	for id := range uint64(credit.InitialCost) {
		f.submit(newPut(2+id, "b"))
	}
	f.RunFor(pollInterval)
	forwardedCount := f.ForwardedCount.Load()
	f.Routes.Update(newRoute(3, 2, 2, 2, "", ""))
	f.NotifyChange()
	f.RunFor(pollInterval)
	require.EqualValues(t, credit.InitialCost/4, f.ForwardedCount.Load()-forwardedCount)
}

func TestRepeatedCallPassesCallsWithoutCredit(t *testing.T) {
	f, first := newFixtureWithoutCredit(t)
	f.RunFor(time.Millisecond)
	f.submit(newPut(2, "b"), newPut(3, "c"))
	f.ReceiveReply(&peerpb.ForwardReply{
		Id: first.Forward.Id, Responses: []*pb.Response{{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: noLeader}}, Credit: 1,
	})
	second := f.takeMessage(1)
	f.RunFor(2 * pollInterval)
	f.grantPuts(second, 1)
	require.Equal(t, "a", string(listRequests(f.takeMessage(1).Forward)[0].FirstKey()))
}

func TestNewLeaderGetsOnlyTheInitialCreditOfABacklog(t *testing.T) {
	const scanCount = 600
	f, scan := newFixture(t), &pb.Request{Scan: &pb.ScanRequest{Start: []byte("a")}}
	f.unreachable = []ids.NodeID{1, 2, 3}
	for range scanCount {
		f.submit(scan)
		f.RunFor(time.Millisecond)
	}
	f.unreachable = nil
	f.RunFor(5 * pollInterval)
	require.InDelta(t, credit.InitialCost/credit.GetCost(scan, 0), f.ForwardedCount.Load(), 1)
	for len(f.responses) < scanCount {
		f.answer(f.takeMessage(1), applied)
	}
	require.EqualValues(t, scanCount, f.ForwardedCount.Load())
}

func TestChildrenOnOneNodeDivideItsInitialCredit(t *testing.T) {
	f := newFixture(t)
	f.Routes = routing.NewTable()
	for range 500 {
		for _, key := range []string{"a", "z"} {
			f.submit(&pb.Request{Get: &pb.BatchGetRequest{Keys: slices.Repeat([][]byte{[]byte(key)}, 4)}})
		}
	}
	f.Routes.Update(newRoute(3, 2, 1, 2, "", "m"))
	f.Routes.Update(newRoute(4, 2, 1, 2, "m", ""))
	f.RunFor(5 * pollInterval)
	costs := map[uint64]uint32{}
	for _, message := range f.sent {
		costs[message.Forward.ShardId] = message.Forward.InFlightCost
	}
	require.Equal(t, map[uint64]uint32{3: credit.InitialCost / 2, 4: credit.InitialCost / 2}, costs)
}

func TestSplitRepeatsNoWriteThatABusyParentStillHolds(t *testing.T) {
	f, first := newFixtureWithoutCredit(t)
	write := newPut(2, "b")
	write.Txn.WriteId = &pb.WriteID{ClientHigh: 1, ClientLow: 1, Sequence: 1, Watermark: 1, DeadlineMicros: 1}
	f.submit(write)
	f.grantPuts(first, 1)
	held := f.takeMessage(1)
	f.Routes.Update(newRoute(3, 2, 2, 2, "", "m"))
	f.RunFor(2 * silenceTimeout)
	f.ReceiveReply(&peerpb.ForwardReply{Probe: &peerpb.ForwardProbe{NodeId: 1}})
	f.Tick()
	f.RunFor(2 * pollInterval)
	f.answer(held, applied)
	f.requireOutcomes(map[uint64]pb.Outcome{1: pb.Outcome_OUTCOME_APPLIED, 2: pb.Outcome_OUTCOME_APPLIED})
}

func TestSlowLeaderGetsFewerAndLargerForwards(t *testing.T) {
	for latency, expectedCount := range map[time.Duration]int{time.Millisecond: 80, 16 * time.Millisecond: 21, time.Second / 10: 11} {
		f := newFixture(t)
		f.submit(newPut(0, "a"))
		first := f.takeMessage(1)
		f.RunFor(latency)
		f.grantPuts(first, 1000)
		for id := range uint64(80) {
			f.submit(newPut(id, "a"))
			f.RunFor(time.Millisecond)
		}
		f.RunFor(maxSpacing)
		require.EqualValues(t, 81, f.ForwardedCount.Load())
		require.InDelta(t, expectedCount, len(f.sent), 1)
	}
}

func TestOnlyOverloadedFlowShedsUndecodedWrites(t *testing.T) {
	f, _ := newFixtureWithoutCredit(t)
	write := admission.EncodedWrite{Key: []byte("a"), Generation: 1, RemainingMs: 100, Size: 50}
	require.Nil(t, f.ShedWrite(write))
	for id := range uint64(15) {
		request := newPut(id, "a")
		request.RemainingMs = write.RemainingMs
		f.RunFor(10 * time.Millisecond)
		f.submit(request)
	}
	f.Tick()
	arrivedBytes := f.forwarder.retention.arrivedBytes.Load()
	require.Equal(t, admission.OverloadedFailure, f.ShedWrite(write))
	require.Equal(t, arrivedBytes+int64(write.Size), f.forwarder.retention.arrivedBytes.Load(), "the calls of its frame retain it")
	for name, change := range map[string]func(*admission.EncodedWrite){
		"another class":      func(w *admission.EncodedWrite) { w.Size = admission.MinLargeWriteBytes },
		"a write in doubt":   func(w *admission.EncodedWrite) { w.IsInDoubt = true },
		"a longer timeout":   func(w *admission.EncodedWrite) { w.RemainingMs = 10_000 },
		"a stale generation": func(w *admission.EncodedWrite) { w.Generation = 2 },
	} {
		changed := write
		change(&changed)
		require.Nil(t, f.ShedWrite(changed), name)
	}
	f.RunFor(20 * time.Millisecond)
	f.Tick()
	require.Nil(t, f.ShedWrite(write), "the empty queue could not fill the window")
	write.Transit = 30 * time.Millisecond
	require.Equal(t, admission.OverloadedFailure, f.ShedWrite(write))
	write.Transit, write.IsLate = 0, true
	require.Equal(t, admission.OverloadedFailure, f.ShedWrite(write))
}

func TestOnlyQueueExtendsOverload(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		f, _ := newFixtureWithoutCredit(t)
		write := admission.EncodedWrite{Key: []byte("a"), Generation: 1, RemainingMs: 100, Transit: 30 * time.Millisecond, IsLate: isLate}
		for id := range uint64(15) {
			request := newPut(id, "a")
			request.RemainingMs = write.RemainingMs
			f.RunFor(10 * time.Millisecond)
			f.submit(request)
		}
		f.Tick()
		require.NotNil(t, f.ShedWrite(write))
		for range 30 {
			f.ShedWrite(write)
			f.RunFor(50 * time.Millisecond)
			f.Tick()
		}
		require.Equal(t, isLate, f.ShedWrite(write) != nil)
	}
}

func TestWriteInDoubtWaitsBehindNoBacklog(t *testing.T) {
	f, _ := newFixtureWithoutCredit(t)
	fresh, inDoubt := newPut(2, "b"), newPut(3, "c")
	fresh.Txn.WriteId = &pb.WriteID{ClientLow: 1, Sequence: 2, Watermark: 1, DeadlineMicros: 1}
	inDoubt.Txn.WriteId = &pb.WriteID{ClientLow: 1, Sequence: 1, Watermark: 1, DeadlineMicros: 1, InDoubt: true}
	f.submit(fresh, inDoubt)
	forward := f.takeMessage(1).Forward
	require.Len(t, forward.Requests, 1)
	require.Equal(t, "c", string(listRequests(forward)[0].FirstKey()))
	require.Positive(t, forward.InFlightCost, "it still takes credit")
	require.Empty(t, f.sent)
}

func TestLargeWriteInDoubtWaitsBehindNoBacklog(t *testing.T) {
	f, _ := newFixtureWithoutCredit(t)
	newLargePut := func(id uint64, isInDoubt bool) *pb.Request {
		request := newPut(id, "b")
		request.Txn.Mutations[0].Value = make([]byte, admission.MinLargeWriteBytes)
		request.Txn.WriteId = &pb.WriteID{ClientLow: 1, Sequence: id, Watermark: 1, DeadlineMicros: 1, InDoubt: isInDoubt}
		return request
	}
	f.submit(newLargePut(2, false))
	f.grantPuts(f.takeMessage(1), 1)
	f.submit(newLargePut(3, false))
	f.takeMessage(1)
	f.submit(newLargePut(4, false), newLargePut(5, true))
	requests := listRequests(f.takeMessage(1).Forward)
	require.Len(t, requests, 1)
	require.True(t, requests[0].WriteID().InDoubt)
}
