package membership

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
)

// Change is one log entry's change of members. It takes effect only on the
// generation before Next, and only outside a split.
type Change struct {
	Next *pb.Shard
	Raft *raftpb.ConfChangeV2
}

// FindRole returns the first member of shard with role, or nil.
func FindRole(shard *pb.Shard, role pb.Replica_Role) *pb.Replica {
	for _, replica := range shard.Replicas {
		if replica.Role == role {
			return replica
		}
	}
	return nil
}

func newChange(shard *pb.Shard) *Change {
	next := shard.CloneVT()
	next.Generation++
	return &Change{Next: next, Raft: &raftpb.ConfChangeV2{}}
}

func (c *Change) addStep(changeType raftpb.ConfChangeType, member *pb.Replica) {
	c.Raft.Changes = append(c.Raft.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(member.ReplicaId)})
}

func (c *Change) removeRole(role pb.Replica_Role) {
	c.Next.Replicas = slices.DeleteFunc(c.Next.Replicas, func(member *pb.Replica) bool { return member.Role == role })
}

func addLearner(shard *pb.Shard, node ids.NodeID, replaced *pb.Replica) *Change {
	change := newChange(shard)
	learner := &pb.Replica{
		ReplicaId: shard.NextReplicaId, NodeId: uint64(node), Role: pb.Replica_ROLE_LEARNER, ReplacesReplicaId: replaced.GetReplicaId(),
	}
	change.Next.Replicas = append(change.Next.Replicas, learner)
	change.Next.NextReplicaId++
	change.addStep(raftpb.ConfChangeAddLearnerNode, learner)
	return change
}

// RemoveLearner returns the change that cancels the move of shard, which must have a learner.
func RemoveLearner(shard *pb.Shard) *Change {
	change := newChange(shard)
	change.removeRole(pb.Replica_ROLE_LEARNER)
	change.addStep(raftpb.ConfChangeRemoveNode, FindRole(shard, pb.Replica_ROLE_LEARNER))
	return change
}

// enterJoint promotes incoming and demotes outgoing; either may be nil. It
// returns nil unless the new voters have a live majority.
func enterJoint(view View, incoming, outgoing *pb.Replica) *Change {
	change := newChange(view.Shard)
	change.Raft.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	if incoming != nil {
		member := change.Next.FindReplica(incoming.ReplicaID())
		member.Role, member.ReplacesReplicaId = pb.Replica_ROLE_INCOMING, 0
		change.addStep(raftpb.ConfChangeAddNode, incoming)
	}
	if outgoing != nil {
		change.Next.FindReplica(outgoing.ReplicaID()).Role = pb.Replica_ROLE_OUTGOING
		change.addStep(raftpb.ConfChangeRemoveNode, outgoing)
	}
	if !raftgroup.HasQuorum(leaveJoint(change.Next).Next, func(voter *pb.Replica) bool {
		// A node that has just started takes every peer for live.
		progress := view.GetProgress(voter)
		return progress.HasResponded && progress.IsLive
	}) {
		return nil
	}
	return change
}

func leaveJoint(shard *pb.Shard) *Change {
	change := newChange(shard)
	change.removeRole(pb.Replica_ROLE_OUTGOING)
	for _, member := range change.Next.Replicas {
		member.Role = pb.Replica_ROLE_VOTER
	}
	return change
}
