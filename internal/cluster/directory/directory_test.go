package directory

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/reportpath"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

var seedCount = flag.Uint64("seeds", 20, "the number of seeds of TestRandomFaults")

func TestNewPlanSeparatesAndBalancesReplicas(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 12, shardCount: 128, nodesPerMachine: 2, zoneCount: 3})
	for _, s := range c.shards.values {
		zones := map[string]bool{}
		for _, n := range s.listVoters() {
			zones[n.record.Zone] = true
		}
		require.Len(t, zones, 3)
	}
	for _, n := range c.nodes {
		require.InDelta(t, 32.25, c.countReplicas(n), 1)
	}
	c.scheduler.RunFor(5 * time.Minute)
	require.Zero(t, c.commandCount, "a new cluster needs no placement action")
}

func TestNewPlanRefusesBadInput(t *testing.T) {
	nodes := []*pb.Node{{Address: "a:1"}}
	for expected, input := range map[string]struct {
		nodes []*pb.Node
		keys  []string
	}{
		"at least one node": {},
		"repeated address":  {nodes: append(nodes, nodes...)},
		"key is empty":      {nodes, []string{""}},
		"inside partition":  {nodes, []string{"a#b"}},
		"must ascend":       {nodes, []string{"b", "b"}},
	} {
		var splitKeys [][]byte
		for _, key := range input.keys {
			splitKeys = append(splitKeys, []byte(key))
		}
		_, err := NewPlan(input.nodes, splitKeys, 0)
		require.ErrorContains(t, err, expected)
	}
}

func TestNewerFormatsAreRefused(t *testing.T) {
	_, err := New(Options{State: encode(&directorypb.State{Format: format + 1})})
	require.ErrorContains(t, err, "has format 2")

	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 1})
	c.nodes[0].service.Receive(2, encode(&directorypb.Message{Format: format + 1}))
	headKey, newerHead := string(recordID{kind: headRecord}.encodeKey()), encode(&directorypb.Head{Format: format + 1})
	c.system.values[headKey] = newerHead
	c.shards.get(ids.SystemShard).setLeader(c.nodes[0])
	c.scheduler.RunFor(time.Second)
	require.Contains(t, c.nodes[0].logs.String(), "message of a newer format")
	require.Contains(t, c.nodes[0].logs.String(), "the system shard has format 2")
	require.Equal(t, newerHead, c.system.values[headKey])
}

func TestSplitReachesEveryNodeAndTheHistory(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 6, shardCount: 2})
	parent, observer := c.shards.get(2), c.nodes[5]
	split := c.beginSplit(parent, false)
	c.scheduler.RunFor(100 * time.Millisecond)
	parent.commitSplit()
	c.waitUntilCurrent(time.Second)

	splits, err := await(c, observer.service.ListSplits)
	require.NoError(t, err)
	require.Len(t, splits, 1)
	require.Equal(t, pb.Split_STATE_COMPLETED, splits[0].State)
	var indexedIDs []uint64
	for _, shard := range c.listIndexedShards() {
		indexedIDs = append(indexedIDs, shard.Id)
	}
	require.Equal(t, []uint64{3, split.LeftId, split.RightId}, indexedIDs)
	require.EqualValues(t, 3, c.getCluster(observer).ShardCount)
	require.NotContains(t, c.system.values, string(recordID{routeRecord, 2}.encodeKey()))
}

func TestSplitHistoryIsBounded(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 2})
	running := c.beginSplit(c.shards.get(2), false)
	for range maxSplitHistory + 10 {
		_, err := c.allocateSplit(c.nodes[0], c.shards.get(3), false)
		require.NoError(t, err)
	}
	require.Less(t, len(c.system.values), maxSplitHistory+10)
	getSplit := func(id uint64) error {
		_, err := await(c, func(done func(*pb.Split, error)) { c.nodes[0].service.GetSplit(ids.SplitID(id), done) })
		return err
	}
	require.NoError(t, getSplit(running.Id))
	require.Equal(t, codes.NotFound, status.Code(getSplit(running.Id+1)))
}

func TestAutomaticSplitsAreLimitedAndFrozen(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 3, config: Config{MaxAutomaticSplits: 2}})
	allocate := func(automatic bool) codes.Code {
		_, err := c.allocateSplit(c.nodes[0], c.shards.get(4), automatic)
		return status.Code(err)
	}
	c.beginSplit(c.shards.get(2), true)
	c.beginSplit(c.shards.get(3), true)
	c.scheduler.RunFor(time.Second)
	c.kill(c.getSystemLeader())
	c.start(c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return !n.isUp() })])
	c.scheduler.RunFor(10 * time.Second)
	require.Equal(t, codes.ResourceExhausted, allocate(true))
	require.Equal(t, codes.OK, allocate(false))
	c.shards.get(2).commitSplit()
	c.scheduler.RunFor(time.Second)
	require.Equal(t, codes.OK, allocate(true))

	c.setFrozen(true)
	require.Equal(t, codes.FailedPrecondition, allocate(true))
	require.Equal(t, codes.OK, allocate(false))
	c.scheduler.RunFor(time.Second)
	for _, n := range c.nodes {
		require.True(t, n.service.IsAutomationFrozen())
	}
}

func TestNodeWithoutRoutesCopiesTheFeedInPages(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 12_000})
	c.setFrozen(true)
	n := c.addNode()
	c.kill(n)
	state := &directorypb.State{}
	require.NoError(t, state.UnmarshalVT(n.state))
	state.Page = nil
	n.state = encode(state)
	c.start(n)
	c.waitUntilCurrent(3 * time.Second)
}

func TestRestartServesFromSavedStateWhileSystemShardIsDown(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 6, shardCount: 1})
	c.beginSplit(c.shards.get(2), false)
	left, _ := c.shards.get(2).commitSplit()
	split := c.beginSplit(left, false)
	c.scheduler.RunFor(time.Second)
	systemNodes, n := c.shards.get(ids.SystemShard).listVoters(), c.nodes[0]
	require.NotContains(t, systemNodes, n)
	c.kill(append(systemNodes, n)...)
	c.start(n)
	require.True(t, c.isCurrent(n))
	require.Len(t, n.routes.List(keys.Range{}), 2)
	cluster := c.getCluster(n)
	require.Zero(t, cluster.SystemLeaderNodeId)
	require.Len(t, cluster.Nodes, 6)

	left.commitSplit()
	c.scheduler.RunFor(time.Minute)
	for _, n := range systemNodes {
		c.start(n)
	}
	c.waitUntilCurrent(5 * time.Second)
	recorded, err := await(c, func(done func(*pb.Split, error)) { n.service.GetSplit(ids.SplitID(split.Id), done) })
	require.NoError(t, err)
	require.Equal(t, pb.Split_STATE_COMPLETED, recorded.State)
}

func TestNodeFindsSystemShardThatMovedWhileItWasDown(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 7, shardCount: 1})
	absent := c.nodes[0]
	c.kill(absent)
	for _, n := range c.shards.get(ids.SystemShard).listVoters() {
		c.addNode()
		c.kill(n)
		c.waitUntil("the shards are repaired", 2*time.Minute, c.isRepaired)
	}
	absent.record = newNodeRecord(absent.getID(), &pb.Node{Address: "moved.test:7400"}, pb.Node_STATE_ACTIVE)
	c.start(absent)
	c.waitUntilCurrent(time.Minute)
}

func TestJoinIsIdempotentAndGrowsShards(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 1, shardCount: 4})
	first, err := c.join(c.nodes[0], c.newRecord(1), 42)
	require.NoError(t, err)
	c.shards.get(ids.SystemShard).setLeader(c.nodes[0])
	second, err := c.join(first, c.newRecord(1), 42)
	require.NoError(t, err)
	require.Same(t, first, second)
	c.addNode()
	c.waitUntil("every shard has three voters", 2*time.Minute, c.isRepaired)
}

func TestDrainAndRemove(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 8})
	c.setFrozen(true)
	n := c.getSystemLeader()
	require.ErrorContains(t, c.setNodeState(n, pb.Node_STATE_DRAINING), "add a node first")
	require.ErrorContains(t, c.setNodeState(n, pb.Node_STATE_REMOVED), "drain it first")
	c.addNode()
	require.NoError(t, c.setNodeState(n, pb.Node_STATE_DRAINING))
	c.waitUntil("the node is empty", 2*time.Minute, func() bool { return c.countReplicas(n) == 0 })
	require.Equal(t, 9, c.moveCount)
	c.scheduler.RunFor(time.Second)
	require.NoError(t, c.setNodeState(n, pb.Node_STATE_REMOVED))
	require.ErrorContains(t, c.setNodeState(n, pb.Node_STATE_ACTIVE), "was removed")
	c.scheduler.RunFor(time.Second)
	require.Contains(t, n.logs.String(), "this node was removed")
	require.Len(t, c.getCluster(n).Nodes, 3)
}

func TestDeadNodeIsRepairedAfterTheTimeout(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 5, shardCount: 10})
	dead := c.getSystemLeader()
	replicaCount := c.countReplicas(dead)
	c.kill(dead)
	c.scheduler.RunFor(DefaultDeadNodeTimeout)
	require.Zero(t, c.moveCount)
	c.waitUntil("the shards are repaired", time.Minute, c.isRepaired)
	require.Equal(t, replicaCount, c.moveCount)
}

func TestFreezeStopsRepair(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 5, shardCount: 10})
	c.setFrozen(true)
	c.kill(c.getSystemLeader())
	c.scheduler.RunFor(5 * time.Minute)
	require.Zero(t, c.commandCount)
	c.setFrozen(false)
	c.waitUntil("the shards are repaired", time.Minute, c.isRepaired)
}

func TestEmptyNodeAtDeadNodesAddressIsRepairedPromptly(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 1, config: Config{DeadNodeTimeout: time.Hour}})
	wiped := c.getSystemLeader()
	c.kill(wiped)
	_, err := c.join(c.listUpNodes()[0], wiped.record, 7)
	require.NoError(t, err)
	c.waitUntil("the shards are repaired", liveTimeout+2*modelCopyDuration, c.isRepaired)
}

func TestHealedPartitionStartsNoRepair(t *testing.T) {
	for _, duration := range []time.Duration{DefaultDeadNodeTimeout - time.Second, 5 * time.Minute} {
		c := newTestCluster(t, clusterOptions{nodeCount: 12, shardCount: 64})
		// The leader keeps its quorum, so it runs throughout and sees every other node die.
		inside := slices.DeleteFunc(c.shards.get(ids.SystemShard).listVoters(), func(n *testNode) bool {
			return n == c.getSystemLeader()
		})[:1]
		inside = append(inside, c.getSystemLeader())
		c.partition(inside...)
		c.scheduler.RunFor(duration)
		for _, n := range c.nodes {
			inside = append(inside, n)
			c.partition(inside...)
			c.scheduler.RunFor(500 * time.Millisecond)
		}
		c.scheduler.RunFor(time.Minute)
		require.Zero(t, c.moveCount)
	}
}

func TestHotLeadersThenReplicasMoveToIdleNodes(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 6, shardCount: 1})
	c.beginSplit(c.shards.get(2), true)
	left, right := c.shards.get(2).commitSplit()
	left.writesPerSecond, right.writesPerSecond, c.hotShards = 60_000, 60_000, []*modelShard{left, right}
	c.waitUntil("the leaders are apart", 2*time.Second, func() bool { return left.leader != right.leader })
	c.waitUntil("no node is under pressure", 5*time.Second+modelCopyDuration, func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.GetLoad().CpuUtilization >= 0.7 })
	})
	c.scheduler.RunFor(10 * time.Minute)
	require.Equal(t, 2, c.moveCount)
	require.Equal(t, 5, c.commandCount, "two splits, which the model declines, one transfer and the moves")
}

func TestNewLeaderRelievesWithoutWaitingForItsDeadPredecessor(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 6, shardCount: 12})
	dead := c.getSystemLeader()
	hot := c.shards.values[slices.IndexFunc(c.shards.values, func(s *modelShard) bool { return s.descriptor.FindReplicaOnNode(dead.service.selfID) == nil })]
	c.kill(dead)
	hot.writesPerSecond, c.hotShards = 120_000, []*modelShard{hot}
	c.waitUntil("relief sends a command", liveTimeout-time.Second, func() bool { return c.commandCount > 0 })
}

func TestPinnedShardKeepsItsLeaderAcrossSystemLeaders(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 6})
	for _, s := range c.shards.values[1:] {
		c.nodes[1].service.PinShard(s.descriptor.ShardID())
		s.execute(&peerpb.Command{Action: &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: 1}})
	}
	c.scheduler.RunFor(time.Minute)
	system := c.shards.get(ids.SystemShard)
	nextLeaderID := system.leader.service.selfID%3 + 1
	system.execute(&peerpb.Command{Action: &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: uint64(nextLeaderID)}})
	c.scheduler.RunFor(8 * time.Minute)
	require.Equal(t, nextLeaderID, system.leader.service.selfID)
	require.Zero(t, c.commandCount)
	c.scheduler.RunFor(2 * time.Minute)
	require.NotZero(t, c.commandCount)
}

func TestScatterSpreadsARangeWhileFrozen(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 9, shardCount: 9})
	c.setFrozen(true)
	parent := c.shards.get(5)
	span, children := parent.descriptor.Range(), []*modelShard{}
	for range 5 {
		c.beginSplit(parent, false)
		left, right := parent.commitSplit()
		parent, children = left, append(children, right)
	}
	c.waitUntil("the scatter has finished", 3*time.Minute, func() bool {
		response, err := await(c, func(done func(*pb.ScatterResponse, error)) {
			c.nodes[0].service.Scatter(&pb.ScatterRequest{Start: span.Start, End: span.End}, done)
		})
		require.NoError(t, err)
		return response.PendingCount == 0
	})
	replicaCounts, leaderCounts := map[*testNode]int{}, map[*testNode]int{}
	for _, s := range append(children, parent) {
		leaderCounts[s.leader]++
		for _, n := range s.listVoters() {
			replicaCounts[n]++
		}
	}
	for _, n := range c.nodes {
		require.Equal(t, 2, replicaCounts[n])
		require.LessOrEqual(t, leaderCounts[n], 1)
	}
}

func TestRelayThatBecomesLeaderGetsFullReports(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: reportpath.DirectReporterCount + 8, shardCount: 4})
	c.setFrozen(true)
	system := c.shards.get(ids.SystemShard)
	relay := c.getNode(c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool {
		return n.service.upstream.getRelayID() != 0
	})].service.upstream.getRelayID())
	system.execute(&peerpb.Command{Action: &peerpb.Command_Move{Move: &peerpb.Move{ToNodeId: relay.record.Id}}})
	c.scheduler.RunFor(modelCopyDuration + time.Second)
	system.setLeader(relay)
	c.scheduler.RunFor(liveTimeout)
	require.Len(t, slices.DeleteFunc(c.listUpNodes(), func(n *testNode) bool {
		return n.service.upstream.getRelayID() != 0
	}), reportpath.DirectReporterCount, "no further node reports directly")
	for _, m := range relay.service.leader.registry.members {
		require.True(t, m.isSynchronized)
	}
}

func TestCloseFailsCalls(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 1})
	c.nodes[0].service.Close()
	_, err := await(c, c.nodes[0].service.ListSplits)
	require.Equal(t, codes.Unavailable, status.Code(err))
}

// TestRandomFaults races joins, splits and drains with crashes, pauses,
// partitions, message faults and unknown outcomes. No ID may repeat, and after
// healing every cache must converge and placement must come to rest.
func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestSeedReplays(t *testing.T) {
	require.Equal(t, runRandomFaults(t, 1), runRandomFaults(t, 1))
}

func runRandomFaults(t *testing.T, seed uint64) (traceHash uint64) {
	// Every fourth cluster is large enough for relays.
	c := newTestCluster(t, clusterOptions{
		seed: seed, nodeCount: []int{3, 5, 9, reportpath.DirectReporterCount + 4}[seed%4], shardCount: 8, zoneCount: int(seed % 3 * 2),
	})
	c.faultRate = 0.05
	random := c.scheduler.Rand()
	splitIDs, shardIDs := map[uint64]bool{}, map[uint64]bool{}
	for range 150 {
		nodes := c.listUpNodes()
		n, s := nodes[random.IntN(len(nodes))], c.shards.values[1+random.IntN(len(c.shards.values)-1)]
		target := n
		if leader := c.getSystemLeader(); leader != nil && leader.isUp() && c.draw(0.5) {
			target = leader
		}
		switch choice := random.IntN(12); {
		case choice == 0 && len(nodes) > 2:
			c.kill(target)
			c.scheduler.RunFor(c.scheduler.DrawDuration(0, 2*DefaultDeadNodeTimeout))
			if !slices.Contains(c.shards.get(ids.SystemShard).listVoters(), target) {
				target.record = target.record.CloneVT()
				target.record.Address += "0"
			}
			c.start(target)
		case choice == 1:
			target.process.Pause()
			c.scheduleElections()
			c.scheduler.RunFor(c.scheduler.DrawDuration(0, 2*DefaultDeadNodeTimeout))
			target.process.Resume()
			c.scheduleElections()
		case choice == 2:
			c.partition([]*testNode{target, n}[:random.IntN(3)]...)
		case choice == 3 && c.draw(0.3):
			record := c.newRecord(1000 + random.IntN(1<<20))
			if joined, err := c.join(n, record, random.Uint64()); err == nil {
				require.Equal(t, record.Address, joined.record.Address, "node ID reused")
			}
		case choice == 4 && c.draw(0.3):
			_ = c.setNodeState(n, []pb.Node_State{pb.Node_STATE_DRAINING, pb.Node_STATE_ACTIVE}[random.IntN(2)]) // A refusal or a timeout is allowed.
		case s.split.GetState() == pb.Split_STATE_RUNNING:
			if s.leader != nil && s.hasQuorum(s.leader) {
				s.commitSplit()
			}
		default:
			if split, err := c.allocateSplit(n, s, c.draw(0.5)); err == nil {
				require.False(t, splitIDs[split.Id] || shardIDs[split.LeftId] || shardIDs[split.RightId],
					"ID reused in %v", split)
				require.Greater(t, split.LeftId, uint64(9))
				splitIDs[split.Id], shardIDs[split.LeftId], shardIDs[split.RightId] = true, true, true
				s.beginSplit(split)
			}
		}
		c.scheduler.RunFor(c.scheduler.DrawDuration(0, time.Second))
	}
	require.NotEmpty(t, splitIDs)

	c.faultRate = 0
	c.partition()
	c.scheduler.RunFor(2 * modelElectionTimeout)
	for _, s := range slices.Clone(c.shards.values) {
		if s.split.GetState() == pb.Split_STATE_RUNNING {
			s.commitSplit()
		}
	}
	c.waitUntilQuiet(20 * time.Minute)
	require.True(t, c.isRepaired())
	c.waitUntilCurrent(time.Second)
	observer := c.nodes[0]
	require.Len(t, observer.routes.List(keys.Range{}), len(c.shards.keys)-1)
	for _, shard := range c.listIndexedShards() {
		require.Equal(t, c.shards.get(shard.ShardID()).leader.getID(), shard.Leader)
	}
	splits, err := await(c, observer.service.ListSplits)
	require.NoError(t, err)
	for _, split := range splits {
		require.Equal(t, pb.Split_STATE_COMPLETED, split.State)
	}
	return c.scheduler.TraceHash()
}

// FuzzReceive checks that no payload makes the leader or another node panic.
func FuzzReceive(f *testing.F) {
	shard := newShard(9, []ids.NodeID{1, 2, 77})
	for _, message := range []*directorypb.Message{
		{Reports: &directorypb.ReportBatch{
			Reports: []*directorypb.Report{{NodeId: 1, Sequence: 99, Shards: []*pb.ShardStatus{{Route: &pb.Route{Shard: shard}}}}},
		}},
		{Update: &directorypb.Update{
			Page: &directorypb.Page{Through: 99, Entries: []*directorypb.Entry{{Revision: 99, Route: &pb.Route{Shard: shard}}}},
		}},
		{Call: &directorypb.Call{Request: &directorypb.Call_Scatter{Scatter: &pb.ScatterRequest{}}}},
	} {
		f.Add(encode(message))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 2})
		for _, n := range c.nodes {
			n.service.Receive(1, payload)
		}
		c.scheduler.RunFor(2 * time.Second)
		require.Len(t, c.getCluster(c.nodes[0]).ClusterId, len("test"))
	})
}
