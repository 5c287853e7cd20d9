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

func listLearners(shard *pb.Shard) []*pb.Replica {
	return slices.DeleteFunc(slices.Clone(shard.Replicas), (*pb.Replica).IsVoter)
}

func newChange(shard *pb.Shard) *Change {
	next := shard.CloneVT()
	next.Generation++
	return &Change{Next: next, Raft: &raftpb.ConfChangeV2{}}
}

func (c *Change) addStep(changeType raftpb.ConfChangeType, member *pb.Replica) {
	c.Raft.Changes = append(c.Raft.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(member.ReplicaId)})
}

// addLearner takes the IDs of the voter that the learner replaces, and of its source. Either may be zero.
func addLearner(shard *pb.Shard, node ids.NodeID, replaced, source ids.ReplicaID) *Change {
	change := newChange(shard)
	learner := &pb.Replica{
		ReplicaId: shard.NextReplicaId, NodeId: uint64(node), Role: pb.Replica_ROLE_LEARNER,
		ReplacesReplicaId: uint64(replaced), SourceReplicaId: uint64(source),
	}
	change.Next.Replicas = append(change.Next.Replicas, learner)
	change.Next.NextReplicaId++
	change.addStep(raftpb.ConfChangeAddLearnerNode, learner)
	return change
}

func removeLearner(shard *pb.Shard, learner *pb.Replica) *Change {
	change := newChange(shard)
	change.Next.Replicas = slices.DeleteFunc(change.Next.Replicas, func(member *pb.Replica) bool { return member.ReplicaId == learner.ReplicaId })
	change.addStep(raftpb.ConfChangeRemoveNode, learner)
	return change
}

// RemoveLearners returns the successive changes that cancel the moves of shard, which must not be in joint consensus.
func RemoveLearners(shard *pb.Shard) (changes []*Change) {
	for _, learner := range listLearners(shard) {
		change := removeLearner(shard, learner)
		changes, shard = append(changes, change), change.Next
	}
	return changes
}

// enterJoint promotes incoming and demotes outgoing; either may be nil. It
// returns nil unless the new voters can commit, because joint consensus cannot be canceled.
func enterJoint(view View, incoming, outgoing *pb.Replica) *Change {
	change := newChange(view.Shard)
	change.Raft.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	if incoming != nil {
		member := change.Next.FindReplica(incoming.ReplicaID())
		member.Role, member.ReplacesReplicaId, member.SourceReplicaId, member.Urgent = pb.Replica_ROLE_INCOMING, 0, 0, false
		change.addStep(raftpb.ConfChangeAddNode, incoming)
	}
	if outgoing != nil {
		change.Next.FindReplica(outgoing.ReplicaID()).Role = pb.Replica_ROLE_OUTGOING
		change.addStep(raftpb.ConfChangeRemoveNode, outgoing)
	}
	if !canCommit(view, leaveJoint(change.Next).Next) {
		return nil
	}
	return change
}

// canCommit reports whether a majority of next's voters appends the leader's recent entries, and has as much disk space as a
// majority of the present voters. More space cannot be required, because a move is also how a shard leaves full disks.
func canCommit(view View, next *pb.Shard) bool {
	hasQuorum := func(shard *pb.Shard, worst DiskState) bool {
		return raftgroup.HasQuorum(shard, func(voter *pb.Replica) bool {
			// A node that has just started takes every peer for live.
			progress := view.GetProgress(voter)
			return progress.HasResponded && progress.IsLive && !progress.IsMissing && !progress.IsBehind && progress.Disk <= worst
		})
	}
	worst := DiskHasSpace
	for worst < DiskExhausted && !hasQuorum(view.Shard, worst) {
		worst++
	}
	return hasQuorum(next, worst)
}

func leaveJoint(shard *pb.Shard) *Change {
	change := newChange(shard)
	change.Next.Replicas = slices.DeleteFunc(change.Next.Replicas, func(member *pb.Replica) bool { return member.Role == pb.Replica_ROLE_OUTGOING })
	if incoming := FindRole(change.Next, pb.Replica_ROLE_INCOMING); incoming != nil {
		incoming.Role = pb.Replica_ROLE_VOTER
	}
	return change
}
