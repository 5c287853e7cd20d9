package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/statemachine"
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
	return record != nil && !record.HasParent(r.shardID) && r.group.commit == ids.Index(record.EndIndex)
}

// mayBeCommitEntry reports whether entry holds a SplitCommit, which has no effect after an abort, or does not decode.
func mayBeCommitEntry(entry *raftpb.Entry) bool {
	command, err := statemachine.DecodeCommand(entry)
	return err != nil || command.Control.GetSplitCommit() != nil
}
