package directory

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/reportpath"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// packetCost models machines that handle 4,000 packets a second, on a network
// that delays the first packet between two of them.
type packetCost struct {
	busyUntil time.Duration
	// connectTimes holds when each peer's connection is established.
	connectTimes map[*packetCost]time.Duration
	// deliveryTimes holds when each peer gets the last message that was sent to it.
	deliveryTimes map[*packetCost]time.Duration
}

// orderDelivery postpones deliveryTime as far as one TCP connection would, to keep its messages in order.
func (p *packetCost) orderDelivery(receiver *packetCost, deliveryTime time.Duration) time.Duration {
	p.deliveryTimes[receiver] = max(deliveryTime, p.deliveryTimes[receiver]+1)
	return p.deliveryTimes[receiver]
}

// chargeMessage returns the time at which receiver has handled a message sent now.
func (c *testCluster) chargeMessage(sender, receiver *packetCost) time.Duration {
	const messageDuration, connectionDuration, maxConnectDelay = 500 * time.Microsecond, 3 * time.Millisecond, 2 * time.Second
	now, duration := c.scheduler.Elapsed(), messageDuration
	if _, isConnected := sender.connectTimes[receiver]; !isConnected && sender != receiver {
		duration += connectionDuration
		sender.connectTimes[receiver] = now + c.scheduler.DrawDuration(0, maxConnectDelay)
		receiver.connectTimes[sender] = sender.connectTimes[receiver]
	}
	sender.busyUntil = max(sender.busyUntil, now) + duration
	receiver.busyUntil = max(receiver.busyUntil, now) + duration
	return max(sender.busyUntil, receiver.busyUntil, sender.connectTimes[receiver])
}

func (c *testCluster) countSynchronizedNodes() (count int) {
	service := c.getSystemLeader().service
	for _, m := range service.leader.registry.members {
		if m.isSynchronized && m.isLive(service.getElapsed()) {
			count++
		}
	}
	return count
}

// getMaxContactCount returns the most nodes that any one has ever exchanged a message with.
func (c *testCluster) getMaxContactCount() (count int) {
	for _, n := range c.nodes {
		count = max(count, len(n.cost.connectTimes))
	}
	return count
}

func TestNoNodeIsContactedByAllOnCostlyNetwork(t *testing.T) {
	const nodeCount = 900
	c := newTestCluster(t, clusterOptions{
		nodeCount: nodeCount, shardCount: 100, nodesPerMachine: 3, zoneCount: 3, sharesMemory: true, hasPacketCost: true,
	})
	isSynchronized := func() bool { return c.countSynchronizedNodes() == nodeCount }
	duration := c.waitUntil("every node reports after a cold start", 15*time.Second, isSynchronized)
	t.Logf("cold start: %v, at most %d contacts", duration, c.getMaxContactCount())

	members := c.shards.get(ids.SystemShard).listVoters()
	c.partition(members...)
	c.scheduler.RunFor(40 * time.Second)
	c.partition()
	duration = c.waitUntil("every node reports after an outage", 15*time.Second, isSynchronized)
	t.Logf("after an outage of the system shard: %v, at most %d contacts", duration, c.getMaxContactCount())
	require.Less(t, c.getMaxContactCount(), nodeCount/6)
}

func TestRepairOfSystemLeadersZoneContactsFewNodes(t *testing.T) {
	nodeCount := max(*maxNodeCount, 390)
	c := newTestCluster(t, clusterOptions{
		nodeCount: nodeCount, shardCount: 2 * nodeCount, nodesPerMachine: 2, zoneCount: 3, sharesMemory: true, hasPacketCost: true,
	})
	isSynchronized := func() bool { return c.countSynchronizedNodes() == len(c.listUpNodes()) }
	c.waitUntil("every node reports after a cold start", 15*time.Second, isSynchronized)
	zone := c.getSystemLeader().record.Zone
	c.kill(slices.DeleteFunc(c.listUpNodes(), func(n *testNode) bool { return n.record.Zone != zone })...)
	c.scheduler.RunFor(2 * modelElectionTimeout)
	c.waitUntil("every node reports to the new leader", 10*time.Second, isSynchronized)
	minCount := nodeCount
	duration := c.waitUntil("the shards are repaired", 5*time.Minute, func() bool {
		minCount = min(minCount, c.countSynchronizedNodes())
		return c.isRepaired()
	})
	t.Logf("repaired after %v, with at least %d of %d nodes live and at most %d contacts",
		duration, minCount, len(c.listUpNodes()), c.getMaxContactCount())
	require.Equal(t, len(c.listUpNodes()), minCount)
	require.Less(t, c.getMaxContactCount(), nodeCount/6)

	// Shards that grow alike all ask for a split at about the same time.
	answerCount := 0
	for _, n := range c.listUpNodes() {
		n.service.AllocateSplit(2, 1, 2, true, func(_ ids.SplitID, _ ids.ShardID, err error) {
			require.NoError(t, err)
			answerCount++
		})
	}
	c.waitUntil("every call is answered", callTimeout, func() bool { return answerCount == minCount })
	require.Less(t, c.getMaxContactCount(), nodeCount/6)
}

func TestInstructionsAndCallsPassTwoRelays(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 100, shardCount: 100})
	system := c.shards.get(ids.SystemShard)
	n := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool {
		return len(n.service.upstream.relays) > 2*reportpath.DirectReporterCount && !slices.Contains(system.listVoters(), n)
	})]
	// Its last relay has a relay too.
	upstream := n.service.upstream
	upstream.relays = upstream.relays[len(upstream.relays)-1:]
	c.scheduler.RunFor(liveTimeout)
	system.setLeader(system.leader)
	c.scheduler.RunFor(liveTimeout)
	require.Equal(t, len(c.nodes), c.countSynchronizedNodes())
	require.NotZero(t, c.getCluster(n).SystemLeaderNodeId)
	require.NotEmpty(t, n.leaders.keys)
	require.NoError(t, c.setNodeState(n, pb.Node_STATE_DRAINING))
	c.waitUntil("the node leads no shard", time.Second, func() bool { return len(n.leaders.keys) == 0 })
}

func TestCaptureDialsNoNodeWhileTheSystemShardServes(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 200, shardCount: 1, hasPacketCost: true})
	c.scheduler.RunFor(2 * reportpath.RetryInterval)
	coordinator, contactCount := c.nodes[0], c.getMaxContactCount()
	var expectedIDs []ids.NodeID
	for _, n := range c.nodes[1:] {
		require.True(t, coordinator.service.RelayCapture(n.getID(), &peerpb.CaptureMessage{}))
		expectedIDs = append(expectedIDs, n.getID())
	}
	c.scheduler.RunFor(time.Second)
	require.ElementsMatch(t, expectedIDs, coordinator.captureReplyIDs)
	require.Equal(t, contactCount, c.getMaxContactCount())

	c.partition(c.shards.get(ids.SystemShard).listVoters()...)
	c.scheduler.RunFor(30 * time.Second)
	require.False(t, coordinator.service.RelayCapture(2, &peerpb.CaptureMessage{}))
}

func TestGroupStaysLiveWhenItsRelayFails(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 100, shardCount: 1})
	relay := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool {
		return len(n.service.downstream.subscribers.keys) > 0 && c.countReplicas(n) == 0
	})]
	c.kill(relay)
	for range 10 * time.Second / tickInterval {
		c.scheduler.RunFor(tickInterval)
		for _, status := range c.getCluster(c.getSystemLeader()).Nodes {
			require.True(t, status.Live || status.Node.Id == relay.record.Id)
		}
	}
	c.start(relay)
	c.waitUntil("every node is back at its first relay", 2*reportpath.RetryInterval, func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.service.upstream.path.GetSkippedCount() > 0 })
	})
}

func TestPausedNodeDeliversNoOldCall(t *testing.T) {
	for _, nodeCount := range []int{5, 60} {
		c := newTestCluster(t, clusterOptions{nodeCount: nodeCount, shardCount: 1})
		caller := slices.MaxFunc(c.nodes, func(a, b *testNode) int { return len(a.service.upstream.relays) - len(b.service.upstream.relays) })
		paused := c.getNode(cmp.Or(caller.service.upstream.getRelayID(), c.getSystemLeader().getID()))
		paused.process.Pause()
		c.scheduleElections()
		// The first call waits in the socket of the paused relay or leader.
		send := caller.service.send
		caller.service.send = func(to ids.NodeID, message *directorypb.Message) {
			if send(to, message); to == paused.getID() && message.Call.GetSetAutomation().GetFrozen() {
				paused.service.Receive(caller.getID(), encode(message))
			}
		}
		for _, frozen := range []bool{true, false} {
			_, err := await(c, func(done func(*pb.SetAutomationResponse, error)) {
				caller.service.SetAutomation(&pb.SetAutomationRequest{Frozen: frozen}, done)
			})
			require.NoError(t, err)
		}
		c.scheduler.RunFor(3 * answerRetention)
		paused.process.Resume()
		c.scheduleElections()
		c.scheduler.RunFor(callTimeout)
		require.False(t, c.getCluster(caller).AutomationFrozen, "%d nodes", nodeCount)
	}
}
