package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const roundInterval = 250 * time.Millisecond

// model is a cluster in which every action succeeds at once. Its CPU costs
// differ from the planner's estimates, as real ones do.
type model struct {
	Cluster
	controller *Controller
	now        time.Duration
	// leaderCost is the CPU cost of a write on the leader, relative to a follower.
	leaderCost float64
	// diskBytesPerSecond is the write rate above which a node has storage pressure; zero means none.
	diskBytesPerSecond float64
	// noise multiplies each reading.
	noise func() float64
}

func newModel(nodeCount int) *model {
	m := &model{controller: NewController(), leaderCost: 3, noise: func() float64 { return 1 }}
	for index := range nodeCount {
		record := &pb.Node{Id: uint64(index + 1), Machine: fmt.Sprint(index), State: pb.Node_STATE_ACTIVE}
		m.Nodes = append(m.Nodes, Node{Node: record, LiveDuration: time.Hour, Load: &pb.NodeLoad{}})
	}
	return m
}

// addShard adds a shard of 256-byte writes that the first of voters leads.
func (m *model) addShard(writesPerSecond float64, voters ...ids.NodeID) {
	id := uint64(len(m.Shards) + 2)
	descriptor := &pb.Shard{Id: id, Start: fmt.Appendf(nil, "%04d", id), End: fmt.Appendf(nil, "%04d", id+1)}
	for _, voter := range voters {
		descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{NodeId: uint64(voter), Role: pb.Replica_ROLE_VOTER})
	}
	load := &pb.ShardLoad{WritesPerSecond: writesPerSecond, WriteBytesPerSecond: 256 * writesPerSecond, DiskBytes: 1 << 30}
	m.Shards = append(m.Shards, Shard{Shard: descriptor, Leader: voters[0], Load: load})
}

// observe returns the cluster with fresh readings. A node can follow 300,000 writes/s.
func (m *model) observe() *Cluster {
	view := &Cluster{Nodes: slices.Clone(m.Nodes), Shards: slices.Clone(m.Shards), Frozen: m.Frozen}
	cpu, writeBytes := make([]float64, len(m.Nodes)), make([]float64, len(m.Nodes))
	for index, s := range m.Shards {
		for _, replica := range s.Replicas {
			cpu[replica.NodeId-1] += s.Load.WritesPerSecond / 300_000
			writeBytes[replica.NodeId-1] += s.Load.WriteBytesPerSecond
		}
		cpu[s.Leader-1] += (m.leaderCost - 1) * s.Load.WritesPerSecond / 300_000
		factor := m.noise()
		view.Shards[index].Load = &pb.ShardLoad{
			WritesPerSecond: s.Load.WritesPerSecond * factor, WriteBytesPerSecond: s.Load.WriteBytesPerSecond * factor, DiskBytes: s.Load.DiskBytes,
			RejectionsPerSecond: s.Load.RejectionsPerSecond, Saturated: s.Load.Saturated,
		}
	}
	for index := range view.Nodes {
		load := view.Nodes[index].Load.CloneVT()
		load.CpuUtilization = min(cpu[index]*m.noise(), 1)
		if m.diskBytesPerSecond > 0 && writeBytes[index] > m.diskBytesPerSecond {
			load.StoragePressure = 0.8
		}
		view.Nodes[index].Load = load
	}
	return view
}

func (m *model) decide() []Action {
	m.now += roundInterval
	return m.controller.Decide(m.now, m.observe())
}

func (m *model) apply(t require.TestingT, action Action) {
	s := m.findShard(action.Shard)
	if action.To != 0 {
		require.Equal(t, Live, m.Nodes[action.To-1].Health, action)
		require.Equal(t, pb.Node_STATE_ACTIVE, m.Nodes[action.To-1].State, action)
		require.Equal(t, action.Kind == TransferLeader, s.FindReplicaOnNode(action.To) != nil, action)
	}
	if action.From == s.Leader {
		s.Leader = action.To
	}
	if action.Kind != MoveReplica {
		return
	}
	s.Shard = s.CloneVT()
	s.Generation++
	s.Replicas = slices.DeleteFunc(s.Replicas, func(r *pb.Replica) bool { return r.NodeID() == action.From })
	if action.To != 0 {
		s.Replicas = append(s.Replicas, &pb.Replica{NodeId: uint64(action.To), Role: pb.Replica_ROLE_VOTER})
	}
}

// run applies every action for duration, and returns them.
func (m *model) run(t require.TestingT, duration time.Duration) []Action {
	var all []Action
	for end := m.now + duration; m.now < end; {
		for _, action := range m.decide() {
			m.apply(t, action)
			all = append(all, action)
		}
	}
	return all
}

// settle runs until no action starts for longer than any of the controller's delays.
func (m *model) settle(t require.TestingT) {
	for range 20 {
		if len(m.run(t, returnDelay+moveDelay+settleDuration)) == 0 {
			return
		}
	}
	require.Fail(t, "placement never came to rest", "next actions: %v", m.run(t, time.Minute))
}

func drawModel(t *rapid.T) *model {
	m := newModel(rapid.IntRange(3, 12).Draw(t, "node_count"))
	m.leaderCost = rapid.Float64Range(1.5, 6).Draw(t, "leader_cost")
	m.diskBytesPerSecond = rapid.SampledFrom([]float64{0, 10 << 20}).Draw(t, "disk_bytes_per_second")
	zoneCount, nodesPerMachine := rapid.IntRange(0, 4).Draw(t, "zone_count"), rapid.IntRange(1, 3).Draw(t, "nodes_per_machine")
	var nodeIDs []ids.NodeID
	for index, n := range m.Nodes {
		n.Machine = fmt.Sprint(index / nodesPerMachine)
		if zoneCount > 0 {
			n.Zone = fmt.Sprint(index / nodesPerMachine % zoneCount)
		}
		nodeIDs = append(nodeIDs, ids.NodeID(n.Id))
	}
	for range rapid.IntRange(1, 30).Draw(t, "shard_count") {
		rate := rapid.SampledFrom([]float64{0, 0, 50, 2000, 20_000, 70_000}).Draw(t, "rate") * rapid.Float64Range(0.5, 1.5).Draw(t, "factor")
		m.addShard(rate, rapid.Permutation(nodeIDs).Draw(t, "voters")[:rapid.SampledFrom([]int{3, 3, 3, 1, 2}).Draw(t, "voter_count")]...)
	}
	return m
}

func TestPlacementComesToRestWithoutDefects(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		if len(m.Nodes) > 4 {
			m.Nodes[0].State = pb.Node_STATE_DRAINING
		}
		m.settle(t)
		machines, zones := map[string]bool{}, map[string]bool{}
		for _, n := range m.Nodes {
			if n.State == pb.Node_STATE_ACTIVE {
				machines[n.Machine], zones[n.Zone] = true, true
			}
		}
		for _, s := range m.Shards {
			shardMachines, shardZones := map[string]bool{}, map[string]bool{}
			for _, replica := range s.Replicas {
				n := m.Nodes[replica.NodeId-1]
				require.Equal(t, pb.Node_STATE_ACTIVE, n.State)
				shardMachines[n.Machine], shardZones[n.Zone] = true, true
			}
			require.Len(t, s.Replicas, ReplicationFactor)
			require.Len(t, shardMachines, min(ReplicationFactor, len(machines)))
			require.Len(t, shardZones, min(ReplicationFactor, len(zones)))
		}
	})
}

// TestEachActionLowersThePotential checks the termination argument in the
// package comment on single decisions, without the Controller's delays.
func TestEachActionLowersThePotential(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		for previous := m.getPotential(); ; {
			view := m.observe()
			for index := range view.Nodes {
				n := &view.Nodes[index]
				n.pressureDuration, n.isDiskBound = time.Hour, n.Load.StoragePressure > 0
			}
			actions := decide(view)
			if len(actions) == 0 {
				return
			}
			for _, action := range actions {
				m.apply(t, action)
				potential := m.getPotential()
				require.Negative(t, slices.Compare(potential, previous), "%v took the potential from %v to %v", action, previous, potential)
				previous = potential
			}
		}
	})
}

func (m *model) getPotential() []float64 {
	p := newPlanner(m.observe())
	var missingVoters, conflicts, work, replicas, leaders float64
	for _, s := range p.shards {
		missingVoters += float64(ReplicationFactor - len(s.voters))
		for _, n := range s.voters {
			conflicts += float64(s.countConflicts(n, n))
		}
	}
	for _, n := range p.nodes {
		work += n.work * n.work
		replicas += float64(n.replicaCount * n.replicaCount)
		leaders += float64(n.leaderCount * n.leaderCount)
	}
	return []float64{missingVoters, conflicts, work, replicas, leaders}
}

func TestNoisyReadingsDoNotCauseOscillation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		m.noise = func() float64 { return 0.95 + random.Float64()/10 }
		m.run(t, 2*time.Minute)
		counts := map[Action]int{}
		for _, action := range m.run(t, 4*time.Minute) {
			counts[action]++
			require.Less(t, counts[action], 3, "%v keeps repeating", action)
		}
	})
}

func TestSpareNodesAloneCauseNoMove(t *testing.T) {
	m := newModel(6)
	m.addShard(20_000, 1, 2, 3)
	m.addShard(20_000, 1, 2, 3)
	require.Empty(t, m.run(t, time.Minute))
}

func TestOneHotShardIsNotPassedAround(t *testing.T) {
	m := newModel(6)
	m.diskBytesPerSecond = 1 << 20
	m.addShard(150_000, 1, 2, 3)
	require.Empty(t, m.run(t, time.Minute))
}

func TestStoragePressureSeparatesTwoChildren(t *testing.T) {
	m := newModel(6)
	m.diskBytesPerSecond = 256 * 15_000
	m.addShard(10_000, 1, 2, 3)
	m.addShard(10_000, 2, 1, 3)
	require.Len(t, m.run(t, 5*time.Second), 3)
	for _, n := range m.observe().Nodes {
		require.Zero(t, n.Load.StoragePressure)
	}
}

func TestStoragePressureOutlastsACutover(t *testing.T) {
	m := newModel(6)
	m.diskBytesPerSecond = 256 * 15_000
	m.addShard(20_000, 1, 2, 3)
	require.Empty(t, m.run(t, 5*time.Second))
	m.Shards, m.diskBytesPerSecond = nil, 0
	m.addShard(10_000, 1, 2, 3)
	m.addShard(10_000, 2, 1, 3)
	require.Len(t, m.decide(), 2)
}

func TestRefusalsAloneSeparateTwoChildren(t *testing.T) {
	m := newModel(6)
	m.addShard(5000, 1, 2, 3)
	m.addShard(5000, 2, 1, 3)
	m.Shards[0].Load.RejectionsPerSecond = 1000
	require.Equal(t, []Action{{MoveReplica, 3, 1, 4, ReasonSaturation}, {MoveReplica, 2, 2, 5, ReasonSaturation}}, m.run(t, time.Minute))
}

func TestNewNodeGetsReplicasAndLeaders(t *testing.T) {
	m := newModel(4)
	for index := range 40 {
		m.addShard(500, ids.NodeID(1+index%3), ids.NodeID(1+(index+1)%3), ids.NodeID(1+(index+2)%3))
	}
	require.Len(t, slices.DeleteFunc(m.decide(), func(a Action) bool { return a.Kind != MoveReplica }), 2, "a node receives two large shards at once")
	require.Empty(t, m.decide())
	m.controller = NewController()
	m.settle(t)
	for _, n := range newPlanner(m.observe()).nodes {
		require.InDelta(t, 30, n.replicaCount, 2)
		require.InDelta(t, 10, n.leaderCount, 2)
	}
}

func TestRepairSkipsNodeWithoutDiskSpace(t *testing.T) {
	m := newModel(5)
	m.addShard(0, 1, 2, 3)
	m.Nodes[2].Health = Dead
	m.Nodes[3].Load = &pb.NodeLoad{DiskTotalBytes: 100 << 30, DiskFreeBytes: 5<<30 + 1<<20}
	require.Equal(t, []Action{{MoveReplica, 2, 3, 5, ReasonDeadNode}}, m.decide())
}

func TestRepairWaitsRatherThanGivesOneMachineAMajority(t *testing.T) {
	m := newModel(5)
	m.addShard(0, 1, 2, 3)
	m.Nodes[3].Machine, m.Nodes[4].Machine = m.Nodes[0].Machine, m.Nodes[2].Machine
	m.Nodes[2].Health, m.Nodes[4].Health = Dead, Dead
	require.Empty(t, m.run(t, time.Minute))
	m.Nodes[4].Health = Live
	require.Equal(t, []Action{{MoveReplica, 2, 3, 5, ReasonDeadNode}}, m.decide())
}

func TestFullDiskShedsReplicas(t *testing.T) {
	m := newModel(4)
	m.addShard(0, 1, 2, 3)
	m.Nodes[1].Load = &pb.NodeLoad{DiskTotalBytes: 100 << 30, DiskFreeBytes: 1 << 30}
	require.Equal(t, []Action{{MoveReplica, 2, 2, 4, ReasonDiskSpace}}, m.run(t, time.Minute))
}

func TestStuckMoveIsCancelled(t *testing.T) {
	for _, health := range []Health{Live, Suspect} {
		m := newModel(4)
		m.addShard(0, 1, 2, 3, 4)
		m.Shards[0].Replicas[3].Role, m.Nodes[3].Health = pb.Replica_ROLE_LEARNER, health
		if health == Live {
			require.Empty(t, m.decide())
			m.now += time.Hour
		}
		require.Equal(t, []Action{{Kind: CancelMove, Shard: 2, Reason: ReasonStuckMove}}, m.decide())
		require.Empty(t, m.decide())
	}
}

func TestRefusedActionBacksOff(t *testing.T) {
	m := newModel(4)
	m.addShard(0, 1, 2, 3)
	m.Nodes[2].Health = Dead
	attemptCount := 0
	for m.now < 2*time.Minute {
		for _, action := range m.decide() {
			attemptCount++
			m.controller.Fail(m.now, action)
		}
	}
	require.InDelta(t, 9, attemptCount, 1)
}

func TestScatterFinishesAndIsNotUndone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		m.Frozen = true
		scope := keys.Range{End: []byte("0008")}
		m.controller.Scatter(m.now, m.observe(), scope)
		m.run(t, 30*time.Second)
		require.Zero(t, m.controller.Scatter(m.now, m.observe(), scope))
		m.Frozen = false
		for _, action := range m.run(t, 30*time.Second) {
			require.True(t, action.Shard >= 8 || action.Reason == ReasonVoterCount, action)
		}
	})
}

func TestPressureExtendsToNodesWithAsMuchWork(t *testing.T) {
	m := newModel(6)
	m.addShard(10_000, 1, 2, 3)
	m.addShard(10_000, 2, 1, 3)
	var actions []Action
	for ; len(actions) == 0 && m.now < time.Minute; m.now += roundInterval {
		view := m.observe()
		view.Nodes[2].Load.StoragePressure = 1 // only the node that leads neither shard
		actions = m.controller.Decide(m.now, view)
	}
	require.Len(t, actions, 2)
	require.ElementsMatch(t, []ids.NodeID{1, 2}, []ids.NodeID{actions[0].From, actions[1].From}, "the leaders' nodes are relieved first")
}
