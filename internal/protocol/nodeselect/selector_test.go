package nodeselect

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// fixture is one client. The address of a node is its ID.
type fixture struct {
	*Selector
	now time.Duration
}

func newFixture(seed uint64, connected ...ids.NodeID) *fixture {
	var endpoints []string
	for _, id := range connected {
		endpoints = append(endpoints, fmt.Sprint(id))
	}
	f := &fixture{New(Options{Endpoints: endpoints, AttemptTimeout: time.Second, Budget: &retry.Budget{}, Seed: seed}), time.Hour}
	for _, node := range f.nodes {
		f.MarkReady(node, Greeting{NodeID: parseID(node), Release: ids.CurrentRelease}, f.now)
	}
	return f
}

func parseID(node *Node) ids.NodeID {
	id, _ := strconv.Atoi(node.Address)
	return ids.NodeID(id)
}

// newRoute returns a route that the first of nodeIDs leads.
func newRoute(shardID, generation uint64, start, end string, nodeIDs ...uint64) *pb.Route {
	route := &pb.Route{
		Shard: &pb.Shard{Id: shardID, Generation: generation, Start: []byte(start), End: []byte(end)}, LeaderNodeId: nodeIDs[0], Term: 1,
	}
	for _, id := range nodeIDs {
		route.Shard.Replicas, route.Addresses = append(route.Shard.Replicas, &pb.Replica{NodeId: id}), append(route.Addresses, fmt.Sprint(id))
	}
	return route
}

// send returns a call whose Node is nil if it must wait.
func (f *fixture) send(key string) *Call {
	return f.attempt(&Call{Request: &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte(key)}}}})
}

func (f *fixture) attempt(call *Call) *Call {
	if node := f.Choose(call, f.now); node.IsReady() {
		f.BeginAttempt(call, node, f.now)
	}
	return call
}

// completeDials lets duration pass, and returns how many dials then succeed.
func (f *fixture) completeDials(duration time.Duration) int {
	f.now += duration
	nodes := f.TakeDials(f.now)
	for _, node := range nodes {
		f.MarkReady(node, Greeting{NodeID: parseID(node), Release: ids.CurrentRelease}, f.now)
	}
	return len(nodes)
}

func TestConnectionCountsForNodeThatItReached(t *testing.T) {
	f := newFixture(1, 3)
	f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
	f.MarkReady(f.AddNode("1"), Greeting{NodeID: 2, Release: ids.CurrentRelease}, f.now)
	require.EqualValues(t, uint64(UnknownGeneration), f.send("a").Request.Generation, "the leader's address answers as a follower")
	alias := f.AddNode("balancer")
	f.MarkReady(alias, Greeting{NodeID: 1, Release: ids.CurrentRelease}, f.now)
	require.Same(t, alias, f.send("a").Node)
}

const largeNodeCount, largeShardCount = 900, 3000

func newLargeFixture() *fixture {
	f := newFixture(1, largeNodeCount+1)
	for index := range uint64(largeShardCount) {
		f.LearnRoute(newRoute(index+2, 1, fmt.Sprintf("%04d", index), fmt.Sprintf("%04d", index+1),
			1+index%largeNodeCount, 1+(index+300)%largeNodeCount, 1+(index+600)%largeNodeCount))
	}
	return f
}

func TestIdleClientRestoresItsLastConnection(t *testing.T) {
	f := newFixture(1, 1, 2)
	f.MarkFailed(f.nodes[0], f.now)
	require.Zero(t, f.completeDials(time.Minute))
	f.MarkFailed(f.nodes[1], f.now)
	require.Equal(t, 1, f.completeDials(time.Minute))
}

// sendToAllShards returns how many requests do not go to their leaders. None may wait.
func (f *fixture) sendToAllShards(t *testing.T) (forwardedCount int) {
	for index := range largeShardCount {
		call := f.send(fmt.Sprintf("%04d", index))
		if require.NotNil(t, call.Node); uint64(parseID(call.Node)) != call.route.LeaderNodeId {
			forwardedCount++
		}
	}
	return forwardedCount
}

func TestColdClientPacesSlowDialsAndWaitsForNone(t *testing.T) {
	const dialDuration = 1500 * time.Millisecond
	f := newLargeFixture()
	var running []*Node
	for start := f.now; f.sendToAllShards(t) > 0; f.now += recentDialDuration {
		require.Less(t, f.now-start, 6*time.Second)
		for ; len(running) > 0 && f.now >= running[0].dialTime+dialDuration; running = running[1:] {
			f.MarkReady(running[0], Greeting{NodeID: parseID(running[0])}, f.now)
		}
		due := f.TakeDials(f.now)
		require.LessOrEqual(t, len(due), maxRecentDialCount)
		running = append(running, due...)
	}
}

func TestLearnedRouteDoesNotAliasItsFrame(t *testing.T) {
	frame, err := newRoute(2, 1, "a", "m", 1, 2, 3).MarshalVT()
	require.NoError(t, err)
	route, f := &pb.Route{}, newFixture(1, 1)
	require.NoError(t, route.UnmarshalVTUnsafe(frame))
	f.LearnRoute(route)
	clear(frame)
	require.True(t, newRoute(2, 1, "a", "m", 1, 2, 3).EqualVT(f.Routes.Get(2)))
}
