package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

// learnerTimeout is how long a move waits for a learner whose node is down.
const learnerTimeout = 30 * time.Second

// mover changes a shard's members: add a learner, let it catch up, swap it for
// a voter in joint consensus, and leave joint consensus. The descriptor alone
// says which step is next, so a new leader continues the move.
type mover struct {
	leader           *leader
	learnerDownTicks int
}

func (m *mover) start(move *peerpb.Move, done func(error)) {
	applied := &m.leader.replica.applied
	shard := applied.Shard
	from, to := shard.FindReplicaOnNode(ids.NodeID(move.FromNodeId)), ids.NodeID(move.ToNodeId)
	learner := findRole(shard, pb.Replica_ROLE_LEARNER)
	refuse := func(format string, arguments ...any) {
		done(status.Errorf(codes.FailedPrecondition, format, arguments...))
	}
	switch {
	case move.Cancel && learner != nil:
		m.removeLearner(learner, done)
	case move.Cancel && raftgroup.IsJoint(shard):
		refuse("shard %d is in joint consensus, so its move can only complete", shard.Id)
	case move.Cancel, learner != nil && learner.NodeID() == to && learner.ReplacesReplicaId == from.GetReplicaId():
		done(nil)
	case reshard.IsRunning(applied.Split):
		refuse("shard %d is in split %d", shard.Id, applied.Split.Id)
	case shard.IsMoving():
		refuse("shard %d is already moving a replica", shard.Id)
	case move.Generation != 0 && move.Generation != shard.Generation:
		refuse("shard %d changed while the move was starting", shard.Id)
	case from == nil && (move.FromNodeId != 0 || to == 0):
		refuse("shard %d has no replica on node %d", shard.Id, move.FromNodeId)
	case shard.FindReplicaOnNode(to) != nil:
		refuse("shard %d already has a replica on node %d", shard.Id, to)
	case to != 0:
		m.addLearner(to, from, done)
	case !m.enterJoint(nil, from, done):
		refuse("shard %d would have no live majority without its replica on node %d", shard.Id, move.FromNodeId)
	}
}

func (m *mover) tick() {
	l := m.leader
	shard := l.replica.applied.Shard
	if !shard.IsMoving() || len(l.controls) > 0 || !l.canPropose() {
		return
	}
	ignore := func(error) {}
	switch learner := findRole(shard, pb.Replica_ROLE_LEARNER); {
	case learner == nil && shard.FindReplica(l.replica.id).Role == pb.Replica_ROLE_OUTGOING:
		l.transfer.handOver()
	case learner == nil:
		m.leaveJoint()
	case l.followers.isCurrent(learner.ReplicaID()):
		m.enterJoint(learner, shard.FindReplica(ids.ReplicaID(learner.ReplacesReplicaId)), ignore)
	case l.shared.Peers.IsLive(learner.NodeID()):
		m.learnerDownTicks = 0
	default:
		if m.learnerDownTicks++; m.learnerDownTicks >= int(learnerTimeout/TickInterval) {
			m.removeLearner(learner, ignore)
		}
	}
}

func (m *mover) cloneShard() *pb.Shard {
	next := m.leader.replica.applied.Shard.CloneVT()
	next.Generation++
	return next
}

func (m *mover) addLearner(node ids.NodeID, replaced *pb.Replica, done func(error)) {
	next := m.cloneShard()
	learner := &pb.Replica{
		ReplicaId: next.NextReplicaId, NodeId: uint64(node), Role: pb.Replica_ROLE_LEARNER,
		ReplacesReplicaId: replaced.GetReplicaId(),
	}
	next.Replicas, next.NextReplicaId = append(next.Replicas, learner), next.NextReplicaId+1
	m.learnerDownTicks = 0
	m.propose(next, &raftpb.ConfChangeV2{Changes: describeChange(raftpb.ConfChangeAddLearnerNode, learner)}, done)
}

func (m *mover) removeLearner(learner *pb.Replica, done func(error)) {
	next := m.cloneShard()
	next.Replicas = slices.DeleteFunc(next.Replicas, func(member *pb.Replica) bool {
		return member.ReplicaId == learner.ReplicaId
	})
	m.propose(next, &raftpb.ConfChangeV2{Changes: describeChange(raftpb.ConfChangeRemoveNode, learner)}, done)
}

// enterJoint promotes incoming and demotes outgoing; either may be nil. It does
// nothing, and returns false, unless the new voters have a live majority.
func (m *mover) enterJoint(incoming, outgoing *pb.Replica, done func(error)) bool {
	next := m.cloneShard()
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	if incoming != nil {
		member := next.FindReplica(incoming.ReplicaID())
		member.Role, member.ReplacesReplicaId = pb.Replica_ROLE_INCOMING, 0
		change.Changes = describeChange(raftpb.ConfChangeAddNode, incoming)
	}
	if outgoing != nil {
		next.FindReplica(outgoing.ReplicaID()).Role = pb.Replica_ROLE_OUTGOING
		change.Changes = append(change.Changes, describeChange(raftpb.ConfChangeRemoveNode, outgoing)...)
	}
	voters, liveCount := raftgroup.DescribeConfiguration(next).Voters, 0
	for _, voter := range voters {
		// A node that has just started takes every peer for live.
		id := ids.ReplicaID(voter)
		hasResponded := id == m.leader.replica.id || m.leader.followers.get(id).hasResponded
		if hasResponded && m.leader.shared.Peers.IsLive(next.FindReplica(id).NodeID()) {
			liveCount++
		}
	}
	if liveCount <= len(voters)/2 {
		return false
	}
	m.propose(next, change, done)
	return true
}

func (m *mover) leaveJoint() {
	next := m.cloneShard()
	next.Replicas = slices.DeleteFunc(next.Replicas, func(member *pb.Replica) bool {
		return member.Role == pb.Replica_ROLE_OUTGOING
	})
	for _, member := range next.Replicas {
		member.Role = pb.Replica_ROLE_VOTER
	}
	m.propose(next, &raftpb.ConfChangeV2{}, func(error) {})
}

func describeChange(changeType raftpb.ConfChangeType, member *pb.Replica) []*raftpb.ConfChangeSingle {
	return []*raftpb.ConfChangeSingle{{Type: &changeType, NodeId: new(member.ReplicaId)}}
}

// propose logs a change that takes effect only on the generation before next,
// and only outside a split.
func (m *mover) propose(next *pb.Shard, change *raftpb.ConfChangeV2, done func(error)) {
	r := m.leader.replica
	m.leader.submitControl(&statepb.Control{Command: &statepb.Control_Membership{Membership: next}}, change, func(applied bool) {
		switch {
		case r.applied.Shard.EqualVT(next):
			r.logger.Info("changed members", "generation", next.Generation, "replicas", next.Replicas)
			done(nil)
		case applied:
			done(status.Errorf(codes.FailedPrecondition, "shard %d changed while the move was starting", r.shardID))
		default:
			done(errNotLeader)
		}
	})
}
