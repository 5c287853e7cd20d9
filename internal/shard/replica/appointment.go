package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
)

// canAcceptAppointment reports whether the parent applies its commit entry, at
// index, for the first time ever. An entry is applied only once it is durable,
// so an earlier process would have left it in the log. A disk that may have
// lost it creates recovering children, which Start never appoints.
func (g *group) canAcceptAppointment(index ids.Index) bool { return index > g.initialLastIndex }

// isProvisional reports whether the shard is a child with no entry known to be
// committed. Its route then has no term, because nodes delete a stale parent
// once the routes of its children have one.
func (r *Replica) isProvisional() bool {
	record := r.applied.Split
	return record != nil && ids.ShardID(record.ParentId) != r.shardID && r.group.commit == ids.Index(record.EndIndex)
}

// mayRepeatAppointment reports whether message may deliver the commit entry to a node that has applied and
// forgotten it, and does not recover. That node would lead a child's first term again, and append entries
// that Raft cannot tell from the forgotten ones. It gets the children by snapshot instead, which it
// accepts only while the parent has no leader, so heartbeats below the commit entry count too.
func (g *group) mayRepeatAppointment(message *raftpb.Message) bool {
	applied, isAppend := &g.replica.applied, message.GetType() == raftpb.MsgApp
	mayHaveForgotten := func(id ids.ReplicaID, index uint64) bool {
		return g.replica.shared.Host.MayHaveForgottenEntry(g.findNode(id), g.replica.shardID, ids.Index(index))
	}
	to := ids.ReplicaID(message.GetTo())
	mayHaveForgottenChild := func() bool {
		return g.replica.shared.Host.MayHaveForgottenChild(g.findNode(to), applied.Shard, g.replica.id)
	}
	if applied.isFrozen() {
		index := applied.Split.EndIndex
		return (isAppend && message.GetIndex() < index || message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() < index) &&
			(mayHaveForgotten(to, index) || mayHaveForgottenChild())
	}
	// A child proves that an earlier leader has committed the entry, so this one freezes before it applies any of its own term.
	if (isAppend || message.GetType() == raftpb.MsgHeartbeat) && applied.Entry.Term < ids.Term(message.GetTerm()) && mayHaveForgottenChild() {
		return true
	}
	if !isAppend || !mayHaveForgotten(to, message.GetIndex()+1) {
		return false
	}
	return slices.ContainsFunc(message.Entries, func(entry *raftpb.Entry) bool {
		index := entry.GetIndex()
		if ids.Index(index) <= applied.Entry.Index || !mayBeCommitEntry(entry) || !mayHaveForgotten(to, index) {
			return false
		}
		// The leader of an earlier term may have committed it. If every majority includes such a node, the entry
		// must be sent: then no child can commit without this node, or several voters run an earlier release (LOSS-9).
		return index <= message.GetCommit() || entry.GetTerm() < message.GetTerm() &&
			raftgroup.HasQuorum(applied.Shard, func(member *pb.Replica) bool { return !mayHaveForgotten(member.ReplicaID(), index) })
	})
}

// mayBeCommitEntry reports whether entry holds a SplitCommit, which has no effect after an abort, or does not decode.
func mayBeCommitEntry(entry *raftpb.Entry) bool {
	_, control, _, err := decodeLoggedEntry(entry)
	return err != nil || control.GetSplitCommit() != nil
}
