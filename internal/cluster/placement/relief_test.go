package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func countActions(actions []Action, kind Kind) (count int) {
	for _, action := range actions {
		if action.Kind == kind {
			count++
		}
	}
	return count
}

func TestOverloadEndsAndNothingOscillates(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount       int
		writesPerSecond float64
		limit           func(*model)
		reliefDuration  time.Duration
	}{
		"CPU, no spare node": {3, 150_000, func(*model) {}, time.Second},
		"CPU":                {12, 150_000, func(*model) {}, time.Second},
		"CPU, ten times":     {40, 1_000_000, func(*model) {}, 25 * time.Second},
		"network":            {12, 60_000, func(m *model) { m.networkBytesPerSecond = 2 * 256 * 15_000 }, 10 * time.Second},
		"disk":               {12, 50_000, func(m *model) { m.diskBytesPerSecond, m.snapshotBytesPerSecond = 256*33_000, 16<<20 }, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(test.nodeCount)
			random := rand.New(rand.NewPCG(1, 2))
			m.noise, m.snapshotBytesPerSecond = func() float64 { return 0.95 + random.Float64()/10 }, 128<<20
			m.addShard(test.writesPerSecond, 1, 2, 3)
			m.Shards[0].Load.DiskBytes = 2 << 30
			test.limit(m)
			initialDemand := m.getPeakDemand()
			for m.getPeakDemand() > 1 {
				m.run(t, roundInterval)
				require.LessOrEqual(t, m.getPeakDemand(), 1.001*initialDemand, "relief lowered the goodput")
				require.LessOrEqual(t, m.now, test.reliefDuration)
			}
			m.run(t, 3*time.Minute)
			require.Less(t, m.getPeakDemand(), 0.9)
			require.Empty(t, m.run(t, 10*time.Minute))
			require.LessOrEqual(t, len(m.Shards), 2*test.nodeCount)
		})
	}
}

func TestShardThatNoSplitHelpsStaysWhole(t *testing.T) {
	for name, prepare := range map[string]func() *model{
		"every disk writes all of it": func() *model {
			m := newModel(3)
			m.diskBytesPerSecond = 1 << 20
			return m
		},
		"its node is slow": func() *model {
			m := newModel(6)
			m.Nodes[0].Load = &pb.NodeLoad{UnhealthyReason: "slow disk", SaturatedResource: pb.Resource_RESOURCE_DISK}
			return m
		},
	} {
		m := prepare()
		m.addShard(30_000, 1, 2, 3)
		require.Empty(t, m.run(t, time.Minute), name)
	}
}

func TestHotShardWhoseSplitIsDeclinedIsNotPassedAround(t *testing.T) {
	m := newModel(6)
	m.addShard(150_000, 1, 2, 3)
	for m.now < time.Minute {
		for _, action := range m.decide() {
			require.Equal(t, SplitShard, action.Kind)
			m.controller.Fail(m.now, action)
		}
	}
}

// countSplitsOfMovingLoad gives all load to the newest shard each period, for ten minutes.
func countSplitsOfMovingLoad(t *testing.T, period time.Duration) (splitCount int) {
	m := newModel(6)
	m.addShard(0, 1, 2, 3)
	for m.now < 10*time.Minute {
		for index := range m.Shards {
			m.Shards[index].Load = &pb.ShardLoad{}
		}
		m.Shards[len(m.Shards)-1].Load = &pb.ShardLoad{WritesPerSecond: 120_000, WriteBytesPerSecond: 256 * 120_000}
		splitCount += countActions(m.run(t, period), SplitShard)
	}
	return splitCount
}

func TestMovingLoadSplitsAgainOnlyWhileSplitsLast(t *testing.T) {
	require.Equal(t, 40, countSplitsOfMovingLoad(t, 15*time.Second))
	require.LessOrEqual(t, countSplitsOfMovingLoad(t, time.Second), 10)
}

func TestNodeThatServesAlmostNothingSplitsNoSmallShard(t *testing.T) {
	m := newModel(7)
	m.addShard(2_000_000, 1, 2, 3)
	m.splitShard(m.Shards[0], 12)
	require.Zero(t, countActions(m.decide(), SplitShard))
}

func TestSlowVoterAllowsOnlyTheSplitOfASoleShard(t *testing.T) {
	for shardCount, expected := range map[int]Action{1: {Kind: SplitShard, PartCount: pb.DefaultReplicaCount}, 2: {Kind: TransferLeader}} {
		m := newModel(7)
		m.Nodes[1].Load.UnhealthyReason = "slow link"
		for range shardCount {
			m.addShard(150_000/float64(shardCount), 1, 2, 3)
		}
		action := m.decide()[0]
		require.Equal(t, expected, Action{Kind: action.Kind, PartCount: action.PartCount})
	}
}

func TestChildrenDoNotSplitWhileTheirReliefFails(t *testing.T) {
	m := newModel(7)
	m.addShard(200_000, 1, 2, 3)
	require.Equal(t, 1, countActions(m.run(t, roundInterval), SplitShard))
	m.Shards[0].Load.WritesPerSecond *= 3
	for m.now < time.Minute {
		for _, action := range m.decide() {
			require.NotEqual(t, SplitShard, action.Kind)
			m.controller.Fail(m.now, action)
		}
	}
}

func TestFollowerThatLagsCountsAsSlow(t *testing.T) {
	m := newModel(7)
	m.addShard(2000, 1, 2, 3)
	m.Shards[0].Progress = []*pb.ReplicaStatus{{NodeId: 2}, {NodeId: 3, Current: true}}
	m.run(t, maxLagDuration)
	m.Shards[0].Load.WritesPerSecond = 150_000
	require.Equal(t, pb.DefaultReplicaCount, m.decide()[0].PartCount)
}

func TestSplitThatHasNotHelpedIsHardlyRepeated(t *testing.T) {
	m := newModel(9)
	m.addShard(60_000, 1, 2, 3)
	var splitTimes []time.Duration
	for m.now < 5*time.Minute {
		// Whatever placement does, the newest shard has the load, and its node is saturated.
		for index := range m.Shards {
			m.Shards[index].Load = &pb.ShardLoad{}
		}
		m.Shards[len(m.Shards)-1].Load = &pb.ShardLoad{WritesPerSecond: 60_000, SaturatedResource: pb.Resource_RESOURCE_CPU}
		if countActions(m.run(t, roundInterval), SplitShard) > 0 {
			splitTimes = append(splitTimes, m.now)
		}
	}
	require.LessOrEqual(t, len(splitTimes), 4)
	require.GreaterOrEqual(t, splitTimes[1]-splitTimes[0], unprovenSplitDelay)
}

func TestChildrenMoveWithTheirLeadersBeforeTheirLoadsAreMeasured(t *testing.T) {
	m := newModel(9)
	m.addShard(250_000, 1, 2, 3)
	m.run(t, roundInterval)
	record := &pb.Split{ParentId: 2}
	for index, s := range m.Shards {
		record.Children = append(record.Children, &pb.Split_Child{Id: s.Id, LoadShare: 1 / float64(len(m.Shards))})
		m.Shards[index].LastSplit, m.Shards[index].Load = record, &pb.ShardLoad{}
	}
	actions := m.decide()
	require.GreaterOrEqual(t, len(actions), pb.DefaultReplicaCount)
	for _, action := range actions {
		require.Equal(t, MoveReplica, action.Kind)
		require.Equal(t, m.findShard(action.Shard).Leader, action.From)
	}
}

func TestDenseShardLeavesAllItsNodesSideBySideWithinItsZones(t *testing.T) {
	m := newModel(15)
	for index, n := range m.Nodes {
		n.Zone = fmt.Sprint(index % pb.DefaultReplicaCount)
	}
	m.diskBytesPerSecond, m.snapshotBytesPerSecond = 256*30_000, 1<<20
	m.addShard(15_000, 1, 2, 3)
	m.Shards[0].Load.DiskBytes = 8 << 20
	for range 5 {
		m.addShard(3000, 1, 2, 3)
	}
	actions := m.run(t, time.Second)
	require.Len(t, actions, pb.DefaultReplicaCount)
	for index, action := range actions {
		require.EqualValues(t, 2, action.Shard)
		require.Equal(t, action.From, action.Source)
		require.Equal(t, m.Nodes[action.From-1].Zone, m.Nodes[action.To-1].Zone)
		require.Len(t, action.Command().GetMove().ConcurrentNodeIds, index)
	}
}

func TestVoterThatIsNotOverloadedLeadsAndSendsTheSnapshot(t *testing.T) {
	m := newModel(8)
	m.diskBytesPerSecond = 256 * 90_000
	for index := range 4 {
		m.addShard(40_000, 1, 2, ids.NodeID(4+index))
		m.Shards[index].Load.DiskBytes = childBytes
	}
	require.Equal(t, 4, countActions(m.run(t, roundInterval), TransferLeader))
	m.controller = NewController()
	actions := m.decide()
	require.NotEmpty(t, actions)
	for _, action := range actions {
		require.Greater(t, action.Source, ids.NodeID(2), action)
	}
}

func TestOrderedStepSplitsWithoutSaturatedNode(t *testing.T) {
	m := newModel(3)
	m.addShard(30_000, 1, 2, 3)
	m.Shards[0].Load.SaturatedResource = pb.Resource_RESOURCE_ORDERED_STEP
	require.Equal(t, []Action{{Kind: SplitShard, Shard: 2, Reason: ReasonOrderedStep, PartCount: 3}}, m.run(t, time.Minute))
}

func TestReliefMovesToOtherMachines(t *testing.T) {
	m := newModel(10)
	for index, n := range m.Nodes {
		n.Machine = fmt.Sprint(index % 5)
	}
	m.diskBytesPerSecond = 256 * 40_000
	m.addShard(50_000, 1, 2, 3)
	actions := m.run(t, 3*time.Second)
	require.Positive(t, countActions(actions, MoveReplica))
	for _, action := range actions {
		if action.Kind == MoveReplica && action.Reason == ReasonDisk {
			require.Contains(t, []string{"3", "4"}, m.Nodes[action.To-1].Machine, action)
		}
	}
}

func TestDiskReliefSendsEachTargetOneLargeSnapshot(t *testing.T) {
	m := newModel(6)
	m.diskBytesPerSecond = 256 * 30_000
	m.addShard(50_000, 1, 2, 3)
	m.splitShard(m.Shards[0], 9)
	require.Equal(t, 3, countActions(m.decide(), MoveReplica))
}

// newLargeModel has 1,950 nodes, whose 10,000 shards take about the given fraction of their CPU.
func newLargeModel(utilization float64) *model {
	m := newModel(1950)
	var records []*pb.Node
	for index, n := range m.Nodes {
		n.Machine, records = fmt.Sprint(index/2), append(records, n.Node)
	}
	for _, voters := range AssignNodes(records, 10_000, 3) {
		m.addShard(utilization*300_000*1950/10_000/5, voters...)
	}
	random := rand.New(rand.NewPCG(1, 2))
	m.noise = func() float64 { return 0.9 + random.Float64()/5 }
	return m
}

func TestEvenLoadOnALargeClusterCausesHardlyAnyCommand(t *testing.T) {
	for _, utilization := range []float64{0.001, 0.5, 0.9, 2} {
		actions := newLargeModel(utilization).run(t, 5*time.Second)
		require.Zero(t, countActions(actions, SplitShard), utilization)
		require.Less(t, len(actions), 50, utilization)
	}
}

// Under overload, the rate that a shard serves varies far more than its demand.
func TestEvenOverloadWithUnsteadyRatesCausesNoRelief(t *testing.T) {
	m := newModel(24)
	var records []*pb.Node
	for _, n := range m.Nodes {
		records = append(records, n.Node)
	}
	for _, voters := range AssignNodes(records, 48, 3) {
		m.addShard(60_000, voters...)
	}
	random := rand.New(rand.NewPCG(1, 2))
	m.noise = func() float64 { return 0.4 + 1.2*random.Float64() }
	require.Empty(t, m.run(t, 3*time.Minute))
}

func TestSmallShardsOfUnequalSizesStayInPlace(t *testing.T) {
	m := newLargeModel(0)
	random := rand.New(rand.NewPCG(1, 2))
	for _, s := range m.Shards {
		s.Load.DiskBytes = random.Uint64N(16 << 20)
	}
	require.Zero(t, countActions(m.run(t, 2*stableDuration), MoveReplica))
}

func TestCommandsHaveABudgetForTheWholeCluster(t *testing.T) {
	m := newLargeModel(2)
	for index := range 600 {
		m.Nodes[index].State = pb.Node_STATE_DRAINING
	}
	var actions []Action
	for m.now < 2*time.Second {
		actions = append(actions, m.decide()...)
	}
	require.InEpsilon(t, minCommandsPerSecond*(m.now+burstDuration).Seconds(), len(actions), 0.1)
	require.LessOrEqual(t, actions[0].From, ids.NodeID(600))
}

func TestOtherLeadershipsLeaveWithoutWaitingForTheSplit(t *testing.T) {
	m := newModel(6)
	m.addShard(120_000, 1, 2, 3)
	m.addShard(2000, 1, 2, 4)
	m.addShard(2000, 1, 2, 3) // Its other voters are about to lead children.
	actions := m.decide()
	require.Equal(t, SplitShard, actions[0].Kind)
	require.Equal(t, []Action{{Kind: TransferLeader, Shard: 3, From: 1, To: 4, Reason: ReasonCPU}}, actions[1:])
}

func TestMovesWaitForTheBacklogIfTheSplitSuffices(t *testing.T) {
	m := newModel(9)
	m.addShard(150_000, 1, 2, 3)
	require.Equal(t, 1, countActions(m.run(t, roundInterval), SplitShard))
	require.Empty(t, m.run(t, drainDuration-roundInterval))
	require.Positive(t, countActions(m.run(t, time.Second), MoveReplica))
}

func TestBalanceWaitsForTheBacklog(t *testing.T) {
	m := newModel(9)
	m.addShard(150_000, 1, 2, 3)
	m.run(t, roundInterval)
	clear(m.controller.overloads)
	for _, s := range m.Shards {
		s.Load.WritesPerSecond /= 10
	}
	require.Empty(t, m.run(t, drainDuration-roundInterval))
	require.Equal(t, ReasonBalance, m.run(t, time.Second)[0].Reason)
}

func TestNodeWhoseChildrenHaveNotReportedGetsNoWork(t *testing.T) {
	m := newModel(6)
	m.addShard(150_000, 1, 2, 3)
	m.addShard(0, 4, 1, 2)
	m.addShard(0, 4, 1, 2)
	require.Equal(t, 1, countActions(m.decide(), SplitShard))
	m.Shards[1].Load.WritesPerSecond, m.Shards[2].Load.WritesPerSecond = 50_000, 50_000
	m.Shards[1].Load.DiskBytes, m.Shards[2].Load.DiskBytes = 0, 0
	cluster := m.observe()
	cluster.Shards[0].Leader = 0
	actions := m.controller.Decide(m.now+roundInterval, cluster)
	require.NotEmpty(t, actions)
	for _, action := range actions {
		require.Greater(t, action.To, ids.NodeID(4), action)
	}
}

func TestShardFarBelowTheKnownCapacityOfACoreIsNotSplit(t *testing.T) {
	for writesPerSecond, expectedCount := range map[float64]int{20_000: 0, 70_000: 1} {
		m := newModel(9)
		for _, n := range m.Nodes {
			n.Load.CoreCount = 1
		}
		m.addShard(150_000, 1, 2, 3)
		m.run(t, 20*time.Second)
		m.Shards = nil
		m.addShard(writesPerSecond, 4, 5, 6)
		m.Nodes[3].Load.SaturatedResource = pb.Resource_RESOURCE_CPU
		require.Equal(t, expectedCount, countActions(m.decide(), SplitShard), writesPerSecond)
	}
}

func TestSaturatedNodeSendsOneSnapshotForEachCoreOrAllUrgentOnes(t *testing.T) {
	for _, test := range []struct {
		coreCount, writesPerSecond float64
		sendCount                  int
	}{{1, 195_000, 1}, {2, 195_000, 2}, {1, 300_000, 4}} {
		m := newModel(18)
		for _, n := range m.Nodes {
			n.Load.CoreCount = test.coreCount
		}
		m.snapshotBytesPerSecond = 1 << 20
		m.addShard(test.writesPerSecond, 1, 2, 3)
		m.splitShard(m.Shards[0], 12)
		sendCounts := map[ids.NodeID]int{}
		for _, action := range m.run(t, time.Second) {
			sendCounts[action.Source]++
		}
		require.Equal(t, map[ids.NodeID]int{1: test.sendCount, 2: test.sendCount, 3: test.sendCount}, sendCounts, test)
	}
}

func TestSplitIsAsWideAsItsLeaderNeeds(t *testing.T) {
	m := newModel(18)
	m.addShard(250_000, 3, 1, 2)
	require.Equal(t, 9, m.decide()[0].PartCount)
}

func TestQuietShardsWaitForTheMovesOfHotOnes(t *testing.T) {
	m := newModel(30)
	m.snapshotBytesPerSecond = 1 << 20
	m.addShard(300_000, 1, 2, 3)
	m.splitShard(m.Shards[0], 6)
	for leader := range ids.NodeID(3) {
		m.addShard(5000, 1+leader, 1+(leader+1)%3, 1+(leader+2)%3)
		m.Shards[len(m.Shards)-1].Load.DiskBytes = 16 << 20
	}
	actions := m.run(t, time.Second)
	require.GreaterOrEqual(t, countActions(actions, MoveReplica), 6)
	for _, action := range actions {
		require.Greater(t, m.findShard(action.Shard).Load.WritesPerSecond, 5000.0, action)
	}
}

func TestSaleOnAPeerOfASaturatedNodeSplitsBeforeQuietShardsMove(t *testing.T) {
	m := newModel(12)
	m.addShard(120_000, 1, 2, 3)
	m.addShard(80_000, 4, 5, 6)
	m.addShard(2000, 1, 4, 7)
	require.True(t, slices.ContainsFunc(m.decide(), func(action Action) bool { return action.Kind == SplitShard && action.Shard == 3 }))
}

func TestOnlyRequestsBesideABulkLoadCountAsDemand(t *testing.T) {
	for writesPerSecond, expectedSplitCount := range map[float64]int{0: 0, 2000: 0, 60_000: 1} {
		const bulkBytesPerSecond = 8 << 20
		m := newModel(6)
		m.addShard(writesPerSecond, 1, 2, 3)
		cluster := m.observe()
		cluster.Nodes[0].Load.SaturatedResource = pb.Resource_RESOURCE_CPU
		cluster.Shards[0].Load.WriteBytesPerSecond += bulkBytesPerSecond
		cluster.Shards[0].Load.BulkBytesPerSecond = bulkBytesPerSecond
		actions := m.controller.Decide(time.Second, cluster)
		require.Len(t, actions, expectedSplitCount, writesPerSecond)
		require.Equal(t, expectedSplitCount, countActions(actions, SplitShard), writesPerSecond)
	}
}

func TestMovesAreUrgentOnlyIfTheSplitDoesNotSuffice(t *testing.T) {
	for writesPerSecond, expected := range map[float64]bool{150_000: false, 250_000: true} {
		m := newModel(9)
		m.addShard(writesPerSecond, 1, 2, 3)
		move := m.run(t, drainDuration+time.Second)[1]
		require.Equal(t, MoveReplica, move.Kind)
		require.Equal(t, expected, move.Command().GetMove().Urgent, writesPerSecond)
	}
}

func TestSaturationReplacesASilentVoterBeforeItsTimeout(t *testing.T) {
	for writesPerSecond, expected := range map[float64]struct{ hasMoves, isUrgent bool }{110_000: {}, 140_000: {true, false}, 200_000: {true, true}} {
		m := newModel(9)
		m.Nodes[2].Health = Suspect
		for index := range ids.NodeID(8) {
			m.addShard(writesPerSecond/8, 1+index%2, 2-index%2, 3)
		}
		actions := m.run(t, 5*time.Second)
		require.Equal(t, expected.hasMoves, countActions(actions, MoveReplica) > 0, writesPerSecond)
		require.Less(t, m.getPeakDemand(), 1.0)
		if expected.hasMoves {
			require.EqualValues(t, 3, actions[0].From, "the first action does not replace the silent voter")
			require.Equal(t, expected.isUrgent, actions[0].IsUrgent, writesPerSecond)
		}
	}
}

func TestReliefMovesNothingToBusyNodesWithSimilarWork(t *testing.T) {
	for queueingDelaySeconds, expectsMoves := range map[float64]bool{0: true, 0.01: false} {
		m := newModel(9)
		for index := range ids.NodeID(90) {
			first := 1 + index/30*3
			m.addShard(map[bool]float64{true: 6200, false: 4300}[first == 1], first+index%3, first+(index+1)%3, first+(index+2)%3)
		}
		for index := range m.Nodes {
			m.Nodes[index].Load.QueueingDelaySeconds = queueingDelaySeconds
		}
		m.servesAll = true
		require.Equal(t, expectsMoves, countActions(m.run(t, 5*time.Second), MoveReplica) > 0, queueingDelaySeconds)
	}
}

func TestReliefTransfersNoLeadershipToADisconnectedVoter(t *testing.T) {
	m := newModel(6)
	for index := range 8 {
		m.addShard(15_000, 1, 2, 3)
		m.Shards[index].Progress = []*pb.ReplicaStatus{{NodeId: 3, Disconnected: true}}
	}
	actions := m.decide()
	require.Positive(t, countActions(actions, TransferLeader))
	require.False(t, slices.ContainsFunc(actions, func(action Action) bool { return action.To == 3 }))
}

func TestBalanceReturnsNoBusyShardToARelievedNode(t *testing.T) {
	m := newModel(9)
	m.addShard(130_000, 1, 2, 3)
	for index := range ids.NodeID(54) {
		m.addShard(1000, 1+index%9, 1+(index+3)%9, 1+(index+6)%9)
	}
	m.Shards[0].Load.DiskBytes = 2 << 30
	relievedNodes := map[ids.NodeID]bool{}
	actions := m.run(t, time.Minute)
	// The sale ends, and leaves the relieved nodes with the least work.
	m.Shards = slices.DeleteFunc(m.Shards, func(s Shard) bool { return s.Load.WritesPerSecond > 1000 })
	for _, action := range append(actions, m.run(t, reliefMemory/2)...) {
		relievedNodes[action.From] = relievedNodes[action.From] || action.Reason == ReasonCPU
		require.False(t, action.Reason == ReasonBalance && relievedNodes[action.To], action)
	}
	require.True(t, slices.ContainsFunc(m.run(t, reliefMemory), func(action Action) bool { return relievedNodes[action.To] }))
}

func TestBalanceWaitsForTheMovesOfRelief(t *testing.T) {
	m := newModel(12)
	m.snapshotBytesPerSecond = 256 << 20
	m.addShard(250_000, 1, 2, 3)
	m.splitShard(m.Shards[0], 6)
	for range 12 {
		m.addShard(0, 4, 5, 6)
	}
	isBalance := func(action Action) bool { return action.Reason == ReasonBalance }
	require.False(t, slices.ContainsFunc(m.run(t, 2*roundInterval), isBalance))
	require.True(t, slices.ContainsFunc(m.run(t, time.Minute), isBalance))
}

func TestFollowersStayUntilTheLeadersHaveLeft(t *testing.T) {
	m := newModel(18)
	m.snapshotBytesPerSecond = 64 << 20
	m.addShard(170_000, 1, 2, 3)
	for range time.Minute / roundInterval {
		before := m.observe()
		for _, action := range m.run(t, roundInterval) {
			leads := func(s Shard) bool { return s.Leader == action.From }
			if action.Kind == MoveReplica && action.Reason == ReasonCPU && slices.ContainsFunc(m.Shards, leads) {
				require.True(t, leads(*before.findShard(action.Shard)), action)
			}
		}
	}
	require.Less(t, m.getPeakDemand(), 0.5)
}

func TestReplacementOfASilentVoterLeadsAlthoughItsSnapshotKeptItBusy(t *testing.T) {
	m := newModel(9)
	m.Nodes[2].Health = Suspect
	for index := range ids.NodeID(8) {
		m.addShard(25_000, 1+index%2, 2-index%2, 3)
	}
	move := m.run(t, roundInterval)[0]
	m.Nodes[move.To-1].Load.SaturatedResource = pb.Resource_RESOURCE_CPU
	require.Contains(t, m.decide(), Action{Kind: TransferLeader, Shard: move.Shard, From: m.findShard(move.Shard).Leader, To: move.To, Reason: ReasonCPU})
}

func TestDisconnectedVoterIsReplacedBeforeItsReportsAreMissed(t *testing.T) {
	for name, test := range map[string]struct {
		leaderCount, disconnectedLeaderCount ids.NodeID
		expectsReplacement                   bool
	}{
		"both leaders": {2, 2, true}, "one of two leaders": {2, 1, false}, "the only leader": {1, 1, false},
	} {
		m := newModel(9)
		for index := range ids.NodeID(8) {
			leader := 1 + index%test.leaderCount
			m.addShard(25_000, leader, 3-leader, 3)
			m.Shards[index].Progress = []*pb.ReplicaStatus{{NodeId: 3, Disconnected: leader <= test.disconnectedLeaderCount}}
		}
		actions := m.decide()
		usesNode := slices.ContainsFunc(actions, func(action Action) bool { return action.To == 3 || action.Source == 3 })
		require.False(t, test.expectsReplacement && usesNode, name)
		require.Equal(t, test.expectsReplacement, actions[0].From == 3, name)
	}
}

// A cancellation, a split and a merge are running actions that no node leaves.
func TestReliefPlansBesideActionThatNoNodeLeaves(t *testing.T) {
	m := newModel(18)
	m.snapshotBytesPerSecond = 64 << 20
	m.addShard(170_000, 1, 2, 3)
	for range 20 * time.Second / roundInterval {
		for _, kind := range []Kind{CancelMove, SplitShard, MergeShards} {
			view := m.observe()
			m.controller.observeCluster(m.now, view)
			for index := range view.Shards {
				view.Shards[index].inFlight = []Action{{Kind: kind, Shard: view.Shards[index].ShardID()}}
			}
			for _, action := range decide(view, 100) {
				require.NotEqual(t, MoveReplica, action.Kind, action)
			}
		}
		m.run(t, roundInterval)
	}
}
