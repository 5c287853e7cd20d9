package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

// listRelayedMembers returns the members whose disk epochs message must carry: those of
// the sender's descriptor, and of each descriptor in its entries. Routine replication
// among three voters needs none, because a majority with an old copy has only one other member.
func listRelayedMembers(shard *pb.Shard, message *peerpb.ReplicaMessage) (members []*pb.Replica) {
	switch raftpb.MessageType(message.Raft.GetType()) {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return shard.Replicas
	}
	if message.RecoveryReply != nil || len(shard.Replicas) > 3 || shard.IsMoving() {
		members = shard.Replicas
	}
	for _, entry := range message.Raft.GetEntries() {
		if raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2 {
			// The applier reports an entry that does not decode.
			command, _ := statemachine.DecodeCommand(&raftpb.Entry{Term: &entry.Term, Type: raftpb.EntryConfChangeV2.Enum(), Data: entry.Data})
			members = slices.Concat(members, command.Control.GetMembership().GetReplicas())
		}
	}
	return members
}

// DiscardResponses ends a leadership or a candidacy in which a response from an old
// copy of node's disk may be waiting for those of other voters to complete a majority.
func (r *Replica) DiscardResponses(node ids.NodeID) {
	r.post(func() {
		isSelfOrNode := func(member *pb.Replica) bool { return member.ReplicaID() == r.id || member.NodeID() == node }
		if shard := r.applied.Shard; shard.FindReplicaOnNode(node).IsVoter() && !raftgroup.HasQuorum(shard, isSelfOrNode) {
			r.returnToFollower()
		}
	})
}
