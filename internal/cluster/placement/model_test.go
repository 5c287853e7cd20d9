package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const roundInterval = 250 * time.Millisecond

// model is a cluster whose nodes serve only what their CPU, disk and network allow, so
// that placement's actions feed back into its readings. Its CPU costs
// differ from the planner's estimates, as real ones do.
type model struct {
	Cluster
	controller *Controller
	now        time.Duration
	// leaderCost is the CPU cost of a write on the leader, relative to a follower.
	leaderCost float64
	// A node can write diskBytesPerSecond to its log, and send networkBytesPerSecond.
	diskBytesPerSecond, networkBytesPerSecond float64
	// A move copies snapshotBytesPerSecond. Other actions succeed at once.
	snapshotBytesPerSecond float64
	moves                  []runningMove
	// servesAll makes saturated nodes serve every request, so that the readings show the whole demand.
	servesAll bool
	// cpuShares holds the part of its one core that each starved node gets.
	cpuShares map[ids.NodeID]float64
	// noise multiplies each reading.
	noise func() float64
}

type runningMove struct {
	Action
	endTime time.Duration
}

func newModel(nodeCount int) *model {
	m := &model{controller: NewController(), leaderCost: 3, noise: func() float64 { return 1 }}
	m.diskBytesPerSecond, m.networkBytesPerSecond, m.snapshotBytesPerSecond = math.Inf(1), math.Inf(1), math.Inf(1)
	for index := range nodeCount {
		record := &pb.Node{Id: uint64(index + 1), Machine: fmt.Sprint(index), State: pb.Node_STATE_ACTIVE}
		m.Nodes = append(m.Nodes, Node{Node: record, LiveDuration: time.Hour, Load: &pb.NodeLoad{}})
	}
	return m
}

// addShard adds a shard of 256-byte writes that the first of voters leads.
func (m *model) addShard(writesPerSecond float64, voters ...ids.NodeID) {
	id := uint64(2)
	if len(m.Shards) > 0 {
		id = m.Shards[len(m.Shards)-1].Id + 1
	}
	descriptor := &pb.Shard{Id: id, Start: fmt.Appendf(nil, "%04d", id), End: fmt.Appendf(nil, "%04d", id+1)}
	for _, voter := range voters {
		descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{NodeId: uint64(voter), Role: pb.Replica_ROLE_VOTER})
	}
	load := &pb.ShardLoad{WritesPerSecond: writesPerSecond, WriteBytesPerSecond: 256 * writesPerSecond, DiskBytes: 1 << 30}
	m.Shards = append(m.Shards, Shard{Shard: descriptor, Leader: voters[0], Load: load})
}

// demand is what a node's shards ask of each resource, as a fraction of its capacity.
type demand struct{ cpu, disk, network float64 }

func (d demand) getHighest() float64 { return max(d.cpu, d.disk, d.network) }

// listDemands models a node that can follow 300,000 writes/s.
func (m *model) listDemands() []demand {
	demands := make([]demand, len(m.Nodes))
	for _, s := range m.Shards {
		for _, replica := range s.Replicas {
			demands[replica.NodeId-1].cpu += s.Load.WritesPerSecond / 300_000
			demands[replica.NodeId-1].disk += s.Load.WriteBytesPerSecond / m.diskBytesPerSecond
		}
		demands[s.Leader-1].cpu += (m.leaderCost - 1) * s.Load.WritesPerSecond / 300_000
		demands[s.Leader-1].network += 2 * s.Load.WriteBytesPerSecond / m.networkBytesPerSecond
	}
	for id, share := range m.cpuShares {
		demands[id-1].cpu /= share
	}
	return demands
}

func (m *model) getPeakDemand() (peak float64) {
	for _, next := range m.listDemands() {
		peak = max(peak, next.getHighest())
	}
	return peak
}

// observe returns the cluster with fresh readings.
func (m *model) observe() *Cluster {
	view := &Cluster{Nodes: slices.Clone(m.Nodes), Shards: slices.Clone(m.Shards), Frozen: m.Frozen, Replication: m.Replication, Merge: m.Merge}
	demands := m.listDemands()
	for index := range view.Nodes {
		view.Nodes[index].Load = view.Nodes[index].Load.CloneVT()
	}
	for index, s := range m.Shards {
		load, leader := s.Load.CloneVT(), demands[s.Leader-1]
		load.ArrivalsPerSecond = s.Load.WritesPerSecond * m.noise()
		if load.WritesPerSecond = load.ArrivalsPerSecond; !m.servesAll {
			load.WritesPerSecond /= max(leader.getHighest(), 1)
		}
		load.WriteBytesPerSecond = 256 * load.WritesPerSecond
		if leader.network >= 1 {
			load.SaturatedResource = pb.Resource_RESOURCE_NETWORK
		}
		view.Shards[index].Load = load
		for _, replica := range s.Replicas {
			view.Nodes[replica.NodeId-1].Load.DiskUtilization += load.WriteBytesPerSecond / m.diskBytesPerSecond
		}
	}
	for index, n := range view.Nodes {
		n.Load.CpuUtilization = min(demands[index].cpu*m.noise(), 1)
		if n.Load.CoreUtilization = n.Load.CpuUtilization; n.Load.DiskUtilization >= 0.9 {
			n.Load.SaturatedResource = pb.Resource_RESOURCE_DISK
		} else if n.Load.CpuUtilization >= 0.9 {
			n.Load.SaturatedResource = pb.Resource_RESOURCE_CPU
		}
		if share := cmp.Or(m.cpuShares[ids.NodeID(n.Id)], 1); m.cpuShares != nil {
			n.Load.CoreCount, n.Load.AvailableCoreCount, n.Load.CpuUtilization = 1, share*m.noise(), share*n.Load.CpuUtilization
			n.Load.CoreUtilization = n.Load.CpuUtilization + 1 - share
		}
	}
	return view
}

// splitShard gives the children equal shares, and spreads their leaders.
func (m *model) splitShard(parent Shard, partCount int) {
	firstID := m.Shards[len(m.Shards)-1].Id + 1
	m.Shards = slices.DeleteFunc(m.Shards, func(s Shard) bool { return s.Id == parent.Id })
	m.moves = slices.DeleteFunc(m.moves, func(move runningMove) bool { return move.Shard == parent.ShardID() })
	for index := range partCount {
		child := Shard{Shard: parent.CloneVT(), Load: &pb.ShardLoad{
			WritesPerSecond:     parent.Load.WritesPerSecond / float64(partCount),
			WriteBytesPerSecond: parent.Load.WriteBytesPerSecond / float64(partCount), DiskBytes: parent.Load.DiskBytes / uint64(partCount),
		}}
		child.Replicas = slices.DeleteFunc(child.Replicas, func(r *pb.Replica) bool { return !r.IsVoter() })
		child.Id, child.Leader = firstID+uint64(index), child.Replicas[index%len(child.Replicas)].NodeID()
		child.Start, child.End = fmt.Appendf(nil, "%s/%02d", parent.Start, index), fmt.Appendf(nil, "%s/%02d", parent.Start, index+1)
		m.Shards = append(m.Shards, child)
	}
}

func (m *model) decide() []Action {
	m.now += roundInterval
	return m.controller.Decide(m.now, m.observe())
}

func (m *model) apply(t require.TestingT, action Action) {
	s := m.findShard(action.Shard)
	if action.Kind == SplitShard {
		m.splitShard(*s, action.PartCount)
		return
	}
	if action.To != 0 {
		require.Equal(t, Live, m.Nodes[action.To-1].Health, action)
		require.Equal(t, pb.Node_STATE_ACTIVE, m.Nodes[action.To-1].State, action)
		require.Equal(t, action.Kind == TransferLeader, s.FindReplicaOnNode(action.To) != nil, action)
	}
	if action.Kind == TransferLeader {
		s.Leader = action.To
		return
	}
	seconds := float64(s.Load.DiskBytes) / m.snapshotBytesPerSecond
	if seconds == 0 {
		m.finishMove(action)
		return
	}
	s.Shard = s.CloneVT()
	s.Replicas = append(s.Replicas, &pb.Replica{NodeId: uint64(action.To), Role: pb.Replica_ROLE_LEARNER})
	start := m.now // A node receives one snapshot at a time.
	for _, other := range m.moves {
		if other.To == action.To {
			start = max(start, other.endTime)
		}
	}
	m.moves = append(m.moves, runningMove{action, start + time.Duration(seconds*float64(time.Second))})
}

func (m *model) finishMove(action Action) {
	s := m.findShard(action.Shard)
	if action.From == s.Leader {
		s.Leader = action.To
	}
	s.Shard = s.CloneVT()
	s.Generation++
	s.Replicas = slices.DeleteFunc(s.Replicas, func(r *pb.Replica) bool { return r.NodeID() == action.From || r.NodeID() == action.To })
	if action.To != 0 {
		s.Replicas = append(s.Replicas, &pb.Replica{NodeId: uint64(action.To), Role: pb.Replica_ROLE_VOTER})
	}
}

// run applies every action for duration, and returns them.
func (m *model) run(t require.TestingT, duration time.Duration) []Action {
	var all []Action
	for end := m.now + duration; m.now < end; {
		m.moves = slices.DeleteFunc(m.moves, func(move runningMove) bool {
			if move.endTime <= m.now {
				m.finishMove(move.Action)
			}
			return move.endTime <= m.now
		})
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
		if len(m.run(t, returnDelay+maxSaturationGap+settleDuration)) == 0 {
			return
		}
	}
	require.Fail(t, "placement never came to rest", "next actions: %v", m.run(t, time.Minute))
}

func drawModel(t *rapid.T) *model {
	m := newModel(rapid.IntRange(3, 12).Draw(t, "node_count"))
	m.leaderCost = rapid.Float64Range(1.5, 6).Draw(t, "leader_cost")
	m.diskBytesPerSecond = rapid.SampledFrom([]float64{math.Inf(1), 10 << 20}).Draw(t, "disk_bytes_per_second")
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
