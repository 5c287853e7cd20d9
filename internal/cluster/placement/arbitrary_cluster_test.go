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

// arbitraryCluster changes at random. Unlike in model, each report is valid by itself, but need not follow from any action.
type arbitraryCluster struct {
	Cluster
	*rand.Rand
	// One in faultPeriod of the values is that of a fault.
	faultPeriod int
}

func pickValue[T any](c *arbitraryCluster, values ...T) T { return values[c.IntN(len(values))] }

func (c *arbitraryCluster) drawFault() bool { return c.IntN(c.faultPeriod) == 0 }

func (c *arbitraryCluster) drawResource() pb.Resource { return pb.Resource(max(c.IntN(9)-4, 0)) }

func (c *arbitraryCluster) changeNode(n *Node) {
	n.Health, n.State, n.LiveDuration = Live, pb.Node_STATE_ACTIVE, pickValue(c, 0, time.Hour, time.Hour)
	n.Load = &pb.NodeLoad{
		CpuUtilization: pickValue(c, 0, 0.1, 0.5, 1), CoreCount: pickValue(c, 0.0, 1, 8), DiskUtilization: pickValue(c, 0, 0.1, 1),
		DiskTotalBytes: 1 << 40, DiskFreeBytes: pickValue[uint64](c, 0, 1<<34, 1<<39, 1<<39, 1<<40), Unreachable: c.drawFault(),
	}
	n.Load.AvailableCoreCount = n.Load.CoreCount * pickValue(c, 0, 0.1, 0.5, 1, 1, 1)
	if n.Load.CoreUtilization = n.Load.CpuUtilization; c.IntN(2) == 0 {
		n.Load.SaturatedResource, n.Load.QueueingDelaySeconds = c.drawResource(), c.Float64()
		n.Load.CpuWaitSeconds, n.Load.DiskWaitSeconds = c.Float64(), c.Float64()
	}
	if c.drawFault() {
		n.Health, n.State = pickValue(c, Live, Suspect, Dead), pickValue(c, n.State, n.State, pb.Node_STATE_DRAINING, pb.Node_STATE_REMOVED)
		n.Load = pickValue(c, n.Load, n.Load, nil, &pb.NodeLoad{UnhealthyReason: "slow disk"})
	}
}

func (c *arbitraryCluster) changeReplicas(s *Shard) {
	s.Generation, s.Replicas = s.Generation+1, nil
	voterCount := pickValue(c, 1, 2, 3, 3, 3, 3, 3, 3, 4, 5)
	for _, index := range c.Perm(len(c.Nodes))[:min(voterCount, len(c.Nodes))] {
		s.NextReplicaId++
		s.Replicas = append(s.Replicas, &pb.Replica{ReplicaId: s.NextReplicaId, NodeId: uint64(index + 1), Role: pb.Replica_ROLE_VOTER})
	}
	for c.drawFault() && c.IntN(4) > 0 {
		c.addLearner(s, pickValue(c, 0, pickValue(c, s.Replicas...).NodeID()), ids.NodeID(1+c.IntN(len(c.Nodes))))
	}
	if last := s.Replicas[len(s.Replicas)-1]; !last.IsVoter() && c.IntN(3) == 0 {
		last.Role = pb.Replica_ROLE_INCOMING
		for _, replica := range s.Replicas {
			if replica.ReplicaId == last.ReplacesReplicaId {
				replica.Role = pb.Replica_ROLE_OUTGOING
			}
		}
	}
}

func (c *arbitraryCluster) addLearner(s *Shard, from, to ids.NodeID) {
	if to != 0 && s.FindReplicaOnNode(to) == nil {
		s.Generation, s.NextReplicaId = s.Generation+1, s.NextReplicaId+1
		learner := &pb.Replica{ReplicaId: s.NextReplicaId, NodeId: uint64(to), Role: pb.Replica_ROLE_LEARNER, Urgent: c.IntN(2) == 0}
		if replaced := s.FindReplicaOnNode(from); replaced.IsVoter() {
			learner.ReplacesReplicaId = replaced.ReplicaId
		}
		s.Replicas = append(s.Replicas, learner)
	}
}

func (c *arbitraryCluster) changeStatus(s *Shard) {
	rate := pickValue(c, 0.0, 0, 50, 2000, 20_000, 170_000)
	s.Load = &pb.ShardLoad{
		WritesPerSecond: rate, ArrivalsPerSecond: rate * pickValue(c, 0.0, 1, 1, 3), WriteBytesPerSecond: rate * pickValue(c, 0.0, 256, 4096),
		ReadsPerSecond: pickValue(c, 0.0, 0, 100_000), ReadBytesPerSecond: pickValue(c, 0.0, 0, 1e8), RejectionsPerSecond: pickValue(c, 0, rate),
		DiskBytes: pickValue[uint64](c, 0, 1<<20, 1<<30, 60<<30), SaturatedResource: c.drawResource(), Unmeasured: c.drawFault(),
		OrderedStepWaitSeconds: pickValue(c, 0, 0.5),
	}
	s.Load.Saturated, s.Splitting, s.Progress = s.Load.SaturatedResource != 0, c.drawFault(), nil
	s.Leader = pickValue(c, slices.DeleteFunc(slices.Clone(s.Replicas), func(r *pb.Replica) bool { return !r.IsVoter() })...).NodeID()
	for _, replica := range s.Replicas {
		s.Progress = append(s.Progress, &pb.ReplicaStatus{NodeId: replica.NodeId, Current: !c.drawFault(), Disconnected: c.drawFault()})
	}
	if c.drawFault() {
		s.Leader, s.Load, s.Progress = pickValue(c, 0, s.Leader), pickValue(c, nil, s.Load), pickValue(c, nil, s.Progress)
	}
}

// replaceShards adds a child with the replicas of parent between each two of bounds, and deletes the shards that they overlap.
func (c *arbitraryCluster) replaceShards(parent Shard, bounds ...[]byte) {
	nextID := c.Shards[len(c.Shards)-1].Id + 1
	scope := keys.Range{Start: bounds[0], End: bounds[len(bounds)-1]}
	c.Shards = slices.DeleteFunc(c.Shards, func(s Shard) bool { return scope.Overlaps(keys.Range{Start: s.Start, End: s.End}) })
	split := &pb.Split{Id: nextID, ParentId: parent.Id, Automatic: true, State: pb.Split_STATE_COMPLETED}
	for index, start := range bounds[:len(bounds)-1] {
		child := Shard{Shard: parent.CloneVT(), LastSplit: split, StartIsAutomatic: true}
		child.Id, child.Start, child.End = nextID+uint64(index), start, bounds[index+1]
		split.Children = append(split.Children, &pb.Split_Child{Id: child.Id, Start: start})
		if c.changeStatus(&child); index == 0 || !c.drawFault() { // A child may not have reported.
			c.Shards = append(c.Shards, child)
		}
	}
}

// applyAction starts or completes action.
func (c *arbitraryCluster) applyAction(action Action) {
	s, next := c.findShard(action.Shard), c.findShard(action.Next)
	switch {
	case s == nil:
	case action.Kind == SplitShard:
		c.replaceShards(*s, s.Start, fmt.Appendf(nil, "%s/%03d", s.Start, 999-s.Id), s.End)
	case action.Kind == MergeShards && next != nil:
		c.replaceShards(*s, s.Start, next.End)
	case action.Kind == TransferLeader:
		s.Leader = action.To
	case action.Kind == CancelMove:
		s.Generation, s.Replicas = s.Generation+1, slices.DeleteFunc(s.Replicas, func(r *pb.Replica) bool { return !r.IsVoter() })
	case action.Kind == MoveReplica:
		if c.addLearner(s, action.From, action.To); c.IntN(2) == 0 && action.To != 0 {
			s.FindReplicaOnNode(action.To).Role = pb.Replica_ROLE_VOTER
			s.Replicas = slices.DeleteFunc(s.Replicas, func(r *pb.Replica) bool { return r.NodeID() == action.From })
		}
	}
}

func (c *arbitraryCluster) getView() *Cluster {
	view := c.Cluster
	view.Nodes, view.Shards = slices.Clone(c.Nodes), slices.Clone(c.Shards)
	for index, s := range view.Shards {
		view.Shards[index].Shard = s.CloneVT()
		if s.Leader != 0 && (c.findNode(s.Leader).Health != Live || s.FindReplicaOnNode(s.Leader) == nil) {
			view.Shards[index].Leader = 0
		}
	}
	return &view
}

// A panic in Decide would end the system shard's leader, and then each of its successors.
func TestDecideAcceptsArbitraryClusters(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &arbitraryCluster{Rand: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
		c.faultPeriod, c.Merge = pickValue(c, 2, 5, 20, 200), MergePolicy{Delay: time.Second, SplitBytes: 50 << 30}
		c.Replication = &pb.ReplicationPolicy{AllHaveFive: c.IntN(4) == 0}
		c.Nodes, c.Shards = make([]Node, rapid.IntRange(1, 18).Draw(t, "node_count")), make([]Shard, rapid.IntRange(1, 12).Draw(t, "shard_count"))
		zoneCount, changePeriod := 1+c.IntN(4), pickValue(c, 3, 30, 300)
		for index := range c.Nodes {
			machine := pickValue(c, index, index, index/2)
			c.Nodes[index].Node = &pb.Node{Id: uint64(index + 1), Machine: fmt.Sprint(machine), Zone: fmt.Sprint(machine % zoneCount)}
			c.changeNode(&c.Nodes[index])
		}
		for index := range c.Shards {
			s := &c.Shards[index]
			s.Shard = &pb.Shard{Id: uint64(index + 1), Start: fmt.Appendf(nil, "%02d", index), End: fmt.Appendf(nil, "%02d", index+1)}
			s.StartIsAutomatic = index > 1
			c.changeReplicas(s)
			c.changeStatus(s)
		}
		controller, now := NewController(), time.Duration(0)
		for range 100 {
			now += pickValue(c, roundInterval, roundInterval, roundInterval, time.Second, pickValue(c, time.Second, 6*time.Second, time.Minute))
			if c.Frozen = c.IntN(50) == 0; c.IntN(300) == 0 {
				controller.Scatter(now, c.getView(), keys.Range{})
			}
			for _, action := range controller.Decide(now, c.getView()) {
				if action.To != 0 {
					require.Equal(t, Live, c.findNode(action.To).Health, action)
				}
				switch c.IntN(4) {
				case 0:
					controller.Fail(now, action)
				case 1: // The action hangs.
				default:
					c.applyAction(action)
				}
			}
			for index := range c.Nodes {
				if c.IntN(changePeriod) == 0 {
					c.changeNode(&c.Nodes[index])
				}
			}
			for index := range c.Shards {
				if c.IntN(changePeriod) == 0 {
					if c.IntN(3) == 0 {
						c.changeReplicas(&c.Shards[index])
					}
					c.changeStatus(&c.Shards[index])
				}
			}
		}
	})
}
