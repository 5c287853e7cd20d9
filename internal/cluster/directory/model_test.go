package directory

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	modelShardBytes = 1 << 30
	// modelCopyDuration is a snapshot of modelShardBytes at 128 MiB/s.
	modelCopyDuration    = 8 * time.Second
	modelElectionTimeout = time.Second
)

var modelHotPartitions = slices.Repeat([]*pb.HotPartition{{Partition: []byte("seat/e000042/sec101#"), Share: 0.1}}, 5)

// modelShard stands in for a Raft group: it has a leader while a majority is
// connected, and performs moves, transfers and splits.
type modelShard struct {
	cluster         *testCluster
	descriptor      *pb.Shard
	leader          *testNode
	term            ids.Term
	split           *pb.Split
	cancelMove      func() // nil unless a move runs
	writesPerSecond float64
}

func (s *modelShard) getStatus() *pb.ShardStatus {
	load := &pb.ShardLoad{WritesPerSecond: s.writesPerSecond, DiskBytes: modelShardBytes}
	if rate := s.cluster.backgroundRate; rate > 0 {
		load.ReadsPerSecond, load.HotPartitions = rate*(0.7+0.6*s.cluster.scheduler.Rand().Float64()), modelHotPartitions
	}
	return &pb.ShardStatus{
		Route:  &pb.Route{Shard: s.descriptor, LeaderNodeId: s.leader.record.Id, Term: uint64(s.term)},
		Load:   load,
		Split:  s.split,
		Moving: s.cancelMove != nil,
	}
}

func (s *modelShard) listVoters() []*testNode {
	var voters []*testNode
	for _, replica := range s.descriptor.Replicas {
		if replica.IsVoter() {
			voters = append(voters, s.cluster.getNode(replica.NodeID()))
		}
	}
	return voters
}

func (s *modelShard) hasQuorum(candidate *testNode) bool {
	voters := s.listVoters()
	reachable := slices.DeleteFunc(slices.Clone(voters), func(n *testNode) bool { return !candidate.canReach(n) })
	return 2*len(reachable) > len(voters)
}

func (s *modelShard) elect() {
	if s.leader != nil && s.hasQuorum(s.leader) {
		return
	}
	if candidates := slices.DeleteFunc(s.listVoters(), func(n *testNode) bool { return !s.hasQuorum(n) }); len(candidates) > 0 {
		s.setLeader(candidates[s.cluster.scheduler.Rand().IntN(len(candidates))])
	} else {
		s.setLeader(nil)
	}
}

func (s *modelShard) setLeader(leader *testNode) {
	if s.leader != nil {
		s.leader.leaders.delete(s.descriptor.ShardID())
		s.leader.service.NotifyChange()
	}
	if s.leader = leader; leader != nil {
		s.term++
		*leader.leaders.getOrCreate(s.descriptor.ShardID()) = s
		s.announce()
	}
}

// announce updates the route caches of the reachable members, as their replicas would.
func (s *modelShard) announce() {
	route := s.getStatus().Route
	for _, n := range s.listVoters() {
		if s.leader.canReach(n) {
			n.routes.Update(route)
		}
	}
	s.leader.service.NotifyChange()
}

func (s *modelShard) changeMembers(change func(*pb.Shard)) {
	s.descriptor = s.descriptor.CloneVT()
	s.descriptor.Generation++
	change(s.descriptor)
	s.announce()
}

func (s *modelShard) execute(command *peerpb.Command) codes.Code {
	move := command.GetMove()
	switch target := s.cluster.getNode(ids.NodeID(command.GetTransferLeaderNodeId())); {
	case !s.hasQuorum(s.leader):
		return codes.Unavailable
	case move == nil && slices.Contains(s.listVoters(), target) && s.leader.canReach(target):
		s.setLeader(target)
	case move.GetCancel() && s.cancelMove != nil:
		s.cancelMove()
		s.cancelMove = nil
		s.changeMembers(func(shard *pb.Shard) {
			shard.Replicas = slices.DeleteFunc(shard.Replicas, func(r *pb.Replica) bool { return !r.IsVoter() })
		})
	case move == nil || move.Cancel || s.cancelMove != nil || s.split.GetState() == pb.Split_STATE_RUNNING,
		s.descriptor.FindReplicaOnNode(ids.NodeID(move.ToNodeId)) != nil,
		move.FromNodeId != 0 && s.descriptor.FindReplicaOnNode(ids.NodeID(move.FromNodeId)) == nil:
		return codes.FailedPrecondition
	default:
		s.startMove(move)
	}
	return codes.OK
}

func (s *modelShard) startMove(move *peerpb.Move) {
	s.cluster.moveCount++
	s.scheduleMoveEnd(move)
	if move.ToNodeId != 0 {
		s.changeMembers(func(shard *pb.Shard) {
			shard.Replicas = append(shard.Replicas, &pb.Replica{
				ReplicaId: shard.NextReplicaId, NodeId: move.ToNodeId, Role: pb.Replica_ROLE_LEARNER,
			})
			shard.NextReplicaId++
		})
	}
}

func (s *modelShard) scheduleMoveEnd(move *peerpb.Move) {
	s.cancelMove = s.cluster.scheduler.After(modelCopyDuration, func() {
		to := s.cluster.getNode(ids.NodeID(move.ToNodeId))
		if s.leader == nil || !s.hasQuorum(s.leader) || to != nil && !s.leader.canReach(to) {
			s.scheduleMoveEnd(move)
			return
		}
		s.cancelMove = nil
		s.changeMembers(func(shard *pb.Shard) {
			shard.Replicas = slices.DeleteFunc(shard.Replicas, func(r *pb.Replica) bool { return r.NodeId == move.FromNodeId })
			for _, replica := range shard.Replicas {
				replica.Role = pb.Replica_ROLE_VOTER
			}
		})
		if s.leader.record.Id == move.FromNodeId && to != nil {
			s.setLeader(to)
		} else if s.leader.record.Id == move.FromNodeId {
			s.setLeader(nil)
			s.elect()
		}
	})
}

// beginSplit reports whether the shard could begin split.
func (s *modelShard) beginSplit(split *pb.Split) bool {
	if s.leader == nil || s.cancelMove != nil || s.split.GetState() == pb.Split_STATE_RUNNING ||
		s.cluster.shards.get(s.descriptor.ShardID()) != s {
		return false
	}
	s.split = split.CloneVT()
	s.split.State, s.split.BeginIndex = pb.Split_STATE_RUNNING, uint64(s.cluster.scheduler.Elapsed())
	s.leader.service.NotifyChange()
	return true
}

// commitSplit replaces the shard by its children, which share its load and its leader.
func (s *modelShard) commitSplit() (left, right *modelShard) {
	c, leader, split := s.cluster, s.leader, s.split.CloneVT()
	split.State = pb.Split_STATE_COMPLETED
	s.setLeader(nil)
	c.shards.delete(s.descriptor.ShardID())
	newChild := func(id uint64, start, end []byte) *modelShard {
		descriptor := s.descriptor.CloneVT()
		descriptor.Id, descriptor.Start, descriptor.End, descriptor.Generation = id, start, end, descriptor.Generation+1
		child := c.shards.getOrCreate(ids.ShardID(id))
		*child = modelShard{cluster: c, descriptor: descriptor, split: split}
		child.setLeader(leader)
		child.elect()
		return child
	}
	return newChild(split.LeftId, s.descriptor.Start, split.Key), newChild(split.RightId, split.Key, s.descriptor.End)
}
