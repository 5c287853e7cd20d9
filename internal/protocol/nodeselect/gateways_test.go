package nodeselect

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const testMinDirectRate = 100

// newHomeFixture returns a client whose endpoint is node 9, whose gateways are 4 to 7, and whose only shard is on 1 to 3.
func newHomeFixture(t *testing.T) (f *fixture, first, second *Node) {
	f = newFixture(1, 9)
	var gateways []*peerpb.Gateway
	for id := uint64(4); id <= 7; id++ {
		gateways = append(gateways, &peerpb.Gateway{NodeId: id, Address: fmt.Sprint(id)})
	}
	f.learnGateways(gateways, f.now)
	require.Equal(t, homeCount, f.completeDials(homeDialSpread))
	f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
	f.RecordAdvice(f.getNode(4), testMinDirectRate, 0, f.now)
	return f, f.getNode(4), f.getNode(5)
}

func (f *fixture) serve(node *Node) {
	f.RecordResponse(node, nil, &pb.Response{Id: 1, Outcome: pb.Outcome_OUTCOME_APPLIED}, f.now)
}

// runLoad returns the number of dials, and the last call.
func (f *fixture) runLoad(rate int, duration time.Duration) (dialCount int, call *Call) {
	for end := f.now + duration; f.now < end; {
		call = f.send("a")
		f.serve(call.Node)
		dialCount += f.completeDials(time.Second / time.Duration(rate))
	}
	return dialCount, call
}

func TestOnlyBusyClientDialsLeader(t *testing.T) {
	f, first, _ := newHomeFixture(t)
	dialCount, call := f.runLoad(testMinDirectRate/2, time.Minute)
	require.Zero(t, dialCount)
	require.Same(t, first, call.Node)
	require.True(t, call.Request.ViaGateway)

	dialCount, call = f.runLoad(2*testMinDirectRate, time.Second)
	require.Equal(t, 1, dialCount)
	require.EqualValues(t, 1, parseID(call.Node))
	require.False(t, call.Request.ViaGateway)

	f.RecordAdvice(call.Node, 10*testMinDirectRate, 0, f.now)
	require.Same(t, first, f.send("a").Node)
}

func TestNodeOfPreviousReleaseGetsNoNewField(t *testing.T) {
	f, first, _ := newHomeFixture(t)
	first.release = 0
	require.False(t, f.send("a").Request.ViaGateway)
}

func TestClientLeavesOnlyAHomeThatLeadsFarMore(t *testing.T) {
	f, first, second := newHomeFixture(t)
	f.RecordAdvice(second, testMinDirectRate, 10_000, f.now)
	f.RecordAdvice(first, testMinDirectRate, 15_000, f.now)
	require.Same(t, first, f.send("a").Node, "in an evenly busy cluster")
	f.RecordAdvice(first, testMinDirectRate, 60_000, f.now)
	require.Same(t, second, f.send("a").Node)
	f.now += adviceLifetime
	require.Same(t, first, f.send("a").Node)
}

func TestLostHomeIsReplacedAfterTheFailover(t *testing.T) {
	f, first, second := newHomeFixture(t)
	f.MarkFailed(first, f.now)
	dialCount, call := f.runLoad(10, homeRepairDelay)
	require.Zero(t, dialCount)
	require.Same(t, second, call.Node)
	dialCount, call = f.runLoad(10, 2*homeRepairDelay)
	require.Equal(t, 2, dialCount, "the lost home, and its replacement")
	require.Same(t, first, call.Node)
}

func TestBriefOutageOfShardCausesNoDial(t *testing.T) {
	f, _, _ := newHomeFixture(t)
	for range 5 {
		for range 10 {
			f.RecordUnavailable(f.send("a"), f.now)
			require.Zero(t, f.completeDials(100*time.Millisecond))
		}
		call := f.send("a")
		f.RecordResponse(call.Node, call, &pb.Response{Id: 1, Outcome: pb.Outcome_OUTCOME_APPLIED}, f.now)
		require.Zero(t, f.completeDials(2*time.Second))
	}
}

// Each node that gets a request has to dial the shard's members.
func TestUnavailableShardReachesFewNodes(t *testing.T) {
	f, _, _ := newHomeFixture(t)
	for id := ids.NodeID(10); id < 900; id++ {
		f.MarkReady(f.AddNode(fmt.Sprint(id)), Greeting{NodeID: id}, f.now)
	}
	used := map[ids.NodeID]bool{}
	for range 1000 {
		if call := f.send("a"); call.Node != nil {
			used[parseID(call.Node)] = true
			f.RecordUnavailable(call, f.now)
		}
		f.completeDials(50 * time.Millisecond)
	}
	require.True(t, used[1] && used[2] && used[3], "the replicas are tried")
	require.LessOrEqual(t, len(used), 7)
}

func TestLargeWritesOfBusyClientHaveTheirOwnConnection(t *testing.T) {
	f := newFixture(1, 1)
	f.LearnRoute(newRoute(2, 1, "", "", 1))
	sendWrite := func(byteCount int) *Node {
		txn := &pb.TxnRequest{Mutations: []*pb.Mutation{{Key: []byte("a")}}}
		return f.attempt(&Call{Request: &pb.Request{Txn: txn}, RequestBytes: byteCount}).Node
	}
	sendWrite(100_000)
	primary := sendWrite(100_000)
	require.Zero(t, f.completeDials(time.Millisecond))
	require.Same(t, primary, sendWrite(100_000), "no write waits for the dial")
	require.Equal(t, 1, f.completeDials(time.Millisecond))
	require.Same(t, primary, sendWrite(100_000).primary)
	require.Same(t, primary, sendWrite(100))
}

func TestHomeThatStaysDownIsRedialedLessAndLessOften(t *testing.T) {
	f, first, _ := newHomeFixture(t)
	f.MarkFailed(first, f.now)
	redialCount := 0
	for end := f.now + 5*time.Minute; f.now < end; f.now += 100 * time.Millisecond {
		f.serve(f.send("a").Node)
		for _, node := range f.TakeDials(f.now) {
			if node == first {
				redialCount++
				f.MarkFailed(node, f.now)
			} else {
				f.MarkReady(node, Greeting{NodeID: parseID(node), Release: ids.CurrentRelease}, f.now)
			}
		}
	}
	require.InDelta(t, 9, redialCount, 1)
	_, call := f.runLoad(10, time.Minute)
	require.Same(t, first, call.Node, "after its return")
}
