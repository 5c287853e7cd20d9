package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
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
	var index ids.Index // the lowest that the commit entry may have
	switch {
	case applied.isFrozen():
		endIndex := applied.Split.EndIndex
		if isAppend && message.GetIndex() < endIndex || message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() < endIndex {
			index = ids.Index(endIndex)
		}
	case isAppend: // Any committed entry that is not applied yet may be the commit entry.
		first := max(applied.Entry.Index, ids.Index(message.GetIndex())) + 1
		if first <= ids.Index(min(message.GetCommit(), message.GetIndex()+uint64(len(message.Entries)))) {
			index = first
		}
	}
	return index != 0 && g.replica.shared.Host.MayHaveForgottenEntry(g.findNode(ids.ReplicaID(message.GetTo())), g.replica.shardID, index)
}
