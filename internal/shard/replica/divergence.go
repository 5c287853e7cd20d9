package replica

import (
	"errors"
	"fmt"
	"math"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/recovery"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// This file carries out the decisions of recovery.LogMatcher.

var errDivergentEntries = errors.New("the log had uncommitted entries from an outdated copy of a node, and has discarded them")

// recordLedTerm precedes the term's first entry in the node's log.
func (g *group) recordLedTerm() {
	g.matcher.LedTerm = g.term
	g.replica.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		batch.Edit(g.replica.shardID, func(record *statepb.Catalog) { record.LedTerm = uint64(g.term) })
	})
}

// checkLogsMatch reports whether the replica may handle message.
func (r *Replica) checkLogsMatch(from ids.NodeID, message *peerpb.ReplicaMessage) bool {
	g := r.group
	if g.discardedTerm != 0 {
		return false
	}
	action, local := g.matcher.CheckMessage(message, g.commit)
	switch action {
	case recovery.AcceptMessage:
		return true
	case recovery.DropMessage:
	case recovery.ReportConflict:
		g.send(ids.ReplicaID(message.FromReplicaId), &peerpb.ReplicaMessage{EntryChecksum: local, IsConflict: true})
	case recovery.RecoverNode, recovery.DiscardEntries:
		if action == recovery.RecoverNode {
			r.shared.Host.ReportRestore(from)
		}
		r.returnToFollower()
		r.recovery.restart()
		r.processBatch()
		// Raft cannot shorten the log of a running member, so the replica closes, and returns as a damaged one does.
		g.discardedTerm = ids.Term(local.Term)
		r.shared.LifeCycle.MarkCorrupt(r, errDivergentEntries)
	}
	return false
}

// discardEntries deletes the uncommitted entries from discardedTerm on, once the replica is closed.
func (g *group) discardEntries() {
	if g.discardedTerm == 0 {
		return
	}
	retained := g.matcher.FindLastRetainedEntry(g.discardedTerm, g.commit)
	write := raftlog.Write{Shard: g.replica.shardID}
	var err error
	if first, _ := g.log.FirstIndex(); uint64(retained.Index) < first {
		write.Reset = &retained
	} else { // An entry replaces the suffix from its index.
		write.Entries, err = g.log.Entries(uint64(retained.Index), uint64(retained.Index)+1, math.MaxUint64)
	}
	if err != nil {
		g.replica.shared.Host.Fail(fmt.Errorf("discard the entries of shard %d after index %d: %w", g.replica.shardID, retained.Index, err))
		return
	}
	g.replica.shared.Log.Append(nil, write)
}
