package nodeselect

import (
	"fmt"
	"slices"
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
		f.MarkReady(node, parseID(node), f.now)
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

func newAdvice(id uint32, weights map[uint64]uint32) *pb.RelayAdvice {
	advice := &pb.RelayAdvice{Id: id}
	for nodeID, weight := range weights {
		advice.Relays = append(advice.Relays, &pb.Relay{NodeId: nodeID, Address: fmt.Sprint(nodeID), Weight: weight})
	}
	return advice
}

var spareAdvice = newAdvice(7, map[uint64]uint32{4: 1, 5: 1, 6: 2})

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

func (f *fixture) serve(call *Call, advice *pb.RelayAdvice) (needsRecheck bool) {
	return f.RecordResponse(call.Node, call, &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, RelayAdvice: advice}, f.now)
}

// completeDials lets duration pass, and returns how many dials then succeed.
func (f *fixture) completeDials(duration time.Duration) int {
	f.now += duration
	nodes := f.TakeDials(f.now)
	for _, node := range nodes {
		f.MarkReady(node, parseID(node), f.now)
	}
	return len(nodes)
}

// newRelayedFixture returns a client of the leader, node 1, that has changed over to a relay.
func newRelayedFixture(seed uint64) (f *fixture, relay *Node) {
	f = newFixture(seed, 1)
	f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
	f.serve(f.send("a"), spareAdvice)
	f.serve(f.send("a"), nil)
	f.completeDials(relayDialSpread)
	call := f.send("a")
	f.serve(call, nil)
	return f, call.Node
}

func TestClientsSpreadOverRelaysByWeightAndOverTime(t *testing.T) {
	const clientCount = 4000
	clientCounts, dialCounts := map[ids.NodeID]int{}, make([]int, 10)
	for seed := range uint64(clientCount) {
		f := newFixture(seed, 1)
		f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
		f.serve(f.send("a"), spareAdvice)
		for index := range dialCounts {
			require.NotNil(t, f.send("a").Node, "no request waits for a relay")
			dialCounts[index] += f.completeDials(relayDialSpread / 10)
		}
		clientCounts[parseID(f.send("a").Node)]++
	}
	for _, relay := range spareAdvice.Relays {
		require.InEpsilon(t, clientCount/4*relay.Weight, clientCounts[ids.NodeID(relay.NodeId)], 0.1)
	}
	for _, count := range dialCounts {
		require.InEpsilon(t, clientCount/10, count, 0.2)
	}
}

func TestMostClientsLeaveLeaderBeforeTheyDial(t *testing.T) {
	leaderCount := 0
	for seed := range uint64(1000) {
		f := newFixture(seed, 1, 2, 6)
		f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
		if f.serve(f.send("a"), spareAdvice); parseID(f.send("a").Node) == 1 {
			leaderCount++
		}
	}
	require.Less(t, leaderCount, 250)
}

func TestDialsSpreadFurtherIfSeveralRelaysAreEndpoints(t *testing.T) {
	dialCounts := make([]int, 3)
	for seed := range uint64(1000) {
		f := newFixture(seed, 4, 5)
		f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
		f.serve(f.send("a"), spareAdvice)
		f.send("a")
		for index := range dialCounts {
			dialCounts[index] += f.completeDials(relayDialSpread)
		}
	}
	require.InEpsilonSlice(t, []int{167, 167, 167}, dialCounts, 0.2, "half of the clients prefer node 6")
}

func TestAdviceCancelsPlannedDialOfLeader(t *testing.T) {
	f := newFixture(1, 4)
	f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
	f.serve(f.send("a"), newAdvice(7, map[uint64]uint32{4: 1}))
	require.Zero(t, f.completeDials(leaderDialSpread))
}

func TestRelayOutlastsCutoverFailoverAndLossOfAnotherRelay(t *testing.T) {
	for seed := range uint64(20) {
		f, relay := newRelayedFixture(seed)
		f.LearnRoute(newRoute(4, 2, "m", "", 3, 1, 2))
		f.LearnRoute(newRoute(3, 2, "", "m", 2, 3, 1))
		for _, key := range []string{"a", "z"} {
			call := f.send(key)
			f.RecordRetry(call, true, f.now)
			require.Same(t, relay, f.attempt(call).Node)
			require.EqualValues(t, 2, call.Request.Generation)

			reduced := &pb.RelayAdvice{Id: 8, Relays: slices.Clone(spareAdvice.Relays)}
			other := slices.IndexFunc(reduced.Relays, func(r *pb.Relay) bool { return r.Address != relay.Address })
			reduced.Relays = slices.Delete(reduced.Relays, other, other+1)
			f.serve(call, reduced)
			require.Same(t, relay, f.send(key).Node)
		}
		require.Zero(t, f.completeDials(leaderDialSpread))
		require.Len(t, f.relays.shards, 2)
	}
}

func TestClientReturnsToLeader(t *testing.T) {
	for name, endAdvice := range map[string]func(*fixture){
		"withdrawn": func(f *fixture) { f.serve(f.send("a"), newAdvice(pb.DirectAdviceID, nil)) },
		"unused":    func(f *fixture) { f.now += adviceLifetime + 1 },
		"full batches": func(f *fixture) {
			for range 100 {
				f.RecordBatch(2 * fullBatchSize)
			}
		},
	} {
		f, _ := newRelayedFixture(1)
		endAdvice(f)
		call := f.send("a")
		require.EqualValues(t, 1, parseID(call.Node), name)
		require.False(t, call.Request.IsRelayed(), name)
	}
}

func TestClientLeavesStalledRelayOnlyIfProbeIsServedPromptly(t *testing.T) {
	for probeDuration, expected := range map[time.Duration]Action{10 * time.Millisecond: Abandon, 200 * time.Millisecond: Wait} {
		f, relay := newRelayedFixture(1)
		stalled := f.send("a")
		f.now += f.GetCheckInterval()
		require.Equal(t, Probe, f.CheckAttempt(stalled, time.Second, f.now))
		require.Equal(t, Wait, f.CheckAttempt(stalled, time.Second, f.now))
		probe, _ := f.NewProbe(stalled)
		require.EqualValues(t, 1, parseID(f.attempt(&probe).Node))
		f.now += probeDuration
		require.True(t, f.serve(&probe, nil))
		require.Equal(t, expected, f.RecheckAttempt(stalled, f.now))
		require.Equal(t, expected == Wait, f.send("a").Node == relay)

		f.RecordResponse(relay, nil, &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}, f.now)
		require.Same(t, relay, f.send("a").Node, "a late answer shows that the relay works")
	}
}

func TestConnectionCountsForNodeThatItReached(t *testing.T) {
	f := newFixture(1, 3)
	f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
	f.MarkReady(f.AddNode("1"), 2, f.now)
	require.EqualValues(t, uint64(UnknownGeneration), f.send("a").Request.Generation, "the leader's address answers as a follower")
	alias := f.AddNode("balancer")
	f.MarkReady(alias, 1, f.now)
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

// sendToAllShards returns how many requests must wait, and for how many leaders others go to a node without a replica.
func (f *fixture) sendToAllShards() (waitingCount, forwardedLeaderCount int) {
	leaders := map[uint64]bool{}
	for index := range largeShardCount {
		if call := f.send(fmt.Sprintf("%04d", index)); call.Node == nil {
			waitingCount++
		} else if call.route.Shard.FindReplicaOnNode(parseID(call.Node)) == nil {
			leaders[call.route.LeaderNodeId] = true
		}
	}
	return waitingCount, len(leaders)
}

func TestColdClientPacesSlowDialsAndWaitsForReplicas(t *testing.T) {
	const dialDuration = 1500 * time.Millisecond
	f := newLargeFixture()
	var running []*Node
	for start, waitingCount := f.now, 1; waitingCount > 0; f.now += recentDialDuration {
		require.Less(t, f.now-start, 6*time.Second)
		for ; len(running) > 0 && f.now >= running[0].dialTime+dialDuration; running = running[1:] {
			f.MarkReady(running[0], parseID(running[0]), f.now)
		}
		var forwardedLeaderCount int
		waitingCount, forwardedLeaderCount = f.sendToAllShards()
		require.LessOrEqual(t, forwardedLeaderCount, maxForwardedLeaderCount)
		due := f.TakeDials(f.now)
		require.LessOrEqual(t, len(due), maxRecentDialCount)
		running = append(running, due...)
	}
}

func TestClientThatReachesOnlyItsEndpointSendsEverythingThere(t *testing.T) {
	f := newLargeFixture()
	f.sendToAllShards()
	f.TakeDials(f.now)
	f.now += unreachableDelay + 1
	waitingCount, _ := f.sendToAllShards()
	require.Zero(t, waitingCount)
}

func TestIdleClientRestoresItsLastConnection(t *testing.T) {
	f := newFixture(1, 1, 2)
	f.MarkFailed(f.nodes[0], f.now)
	require.Zero(t, f.completeDials(time.Minute))
	f.MarkFailed(f.nodes[1], f.now)
	require.Equal(t, 1, f.completeDials(time.Minute))
}

func TestSlowLeaderIsNotDialedByEveryNodeOfAClient(t *testing.T) {
	f := newFixture(1, 1, 2, 3, 4, 5, 6, 7, 8)
	f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
	call := f.send("a")
	for range 10 {
		f.RecordRetry(call, true, f.now)
		require.LessOrEqual(t, parseID(f.attempt(call).Node), ids.NodeID(3))
	}
}

func TestSlowNodeIsRedialedLessAndLessOften(t *testing.T) {
	f := newFixture(1, 1, 2)
	dialCount := 0
	for end := f.now + time.Minute; f.now < end; dialCount++ {
		f.now += f.GetSilenceTimeout(f.nodes[0], f.now)
		f.RecordSilence(f.nodes[0], f.now)
	}
	require.Equal(t, 10, dialCount)
	require.Equal(t, time.Second, f.GetSilenceTimeout(f.nodes[1], f.now))
	require.Equal(t, time.Second, f.GetSilenceTimeout(f.nodes[0], f.now+2*silenceMemory))
}

func TestClientKeepsRelayWhileLeadersBacklogExplainsTheStall(t *testing.T) {
	f, relay := newRelayedFixture(1)
	slow := f.send("a")
	f.now += time.Second
	f.serve(slow, nil)
	stalled := f.send("a")
	f.now += f.GetCheckInterval()
	probe, _ := f.NewProbe(stalled)
	f.attempt(&probe)
	f.serve(&probe, nil)
	require.NotEqual(t, Abandon, f.RecheckAttempt(stalled, f.now))
	require.Same(t, relay, f.send("a").Node)
}

func TestChosenConnectionReplacesUnusedInitialOne(t *testing.T) {
	f := newFixture(1, 8, 9)
	f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
	f.send("a")
	f.completeDials(leaderDialSpread)
	require.Nil(t, f.FindSurplus(f.now))
	f.serve(f.send("a"), spareAdvice)
	f.send("a")
	f.completeDials(relayDialSpread)
	surplus := f.FindSurplus(f.now)
	require.EqualValues(t, 8, parseID(surplus))
	f.MarkClosed(surplus, f.now)
	require.Nil(t, f.FindSurplus(f.now))
}
