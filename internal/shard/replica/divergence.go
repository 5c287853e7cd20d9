package replica

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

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

// computeStoredChecksum returns the Applied.EntryChecksum of entry.
func (s *Shared) computeStoredChecksum(entry *raftpb.Entry) uint32 {
	if !s.Host.GetClusterVersion().Allows(ids.FeatureEntryChecksums) {
		return 0
	}
	return raftlog.ComputeEntryChecksum(entry.Data)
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
	case recovery.RequestEntries:
		g.send(ids.ReplicaID(message.FromReplicaId), &peerpb.ReplicaMessage{Raft: &peerpb.Raft{
			Type: int32(raftpb.MsgAppResp), Term: message.Raft.Term, Index: message.Raft.Index, Reject: true, RejectHint: uint64(g.commit),
			Applied: uint64(r.applied.Entry.Index), Recovering: r.recovery.isActive(),
		}})
	case recovery.RecoverNode, recovery.DiscardEntries:
		if action == recovery.RecoverNode {
			r.shared.Host.ReportRestore(from)
		}
		r.discardAndRecover(ids.Term(local.Term))
	}
	return false
}

func (r *Replica) discardAndRecover(term ids.Term) {
	r.returnToFollower()
	r.recovery.restart()
	r.processBatch()
	r.group.stopAndDiscard(term)
}

// checkSnapshotMatches is checkLogsMatch for a snapshot. If the log has its entry's ID, Raft would commit the log instead.
func (r *Replica) checkSnapshotMatches(installation *Installation) bool {
	state, offer := installation.State, installation.Offer
	if g := r.group; state.EntryChecksum == 0 && ids.Term(offer.LeaderTerm) > state.Entry.Term && g.matcher.IsUncheckedSnapshot(state.Entry, g.commit) {
		r.discardAndRecover(state.Entry.Term)
		return false
	}
	return state.EntryChecksum == 0 || r.checkLogsMatch(installation.From, &peerpb.ReplicaMessage{
		FromReplicaId: offer.FromReplicaId, Raft: &peerpb.Raft{Type: int32(raftpb.MsgSnap), Term: offer.LeaderTerm},
		EntryChecksum: &peerpb.EntryChecksum{Term: uint64(state.Entry.Term), Index: uint64(state.Entry.Index), Checksum: state.EntryChecksum},
	})
}

// discardUncheckedProposals follows the proof that the node is an old copy. While a peer may compare no checksums,
// any uncommitted proposal may have replaced a forgotten one. Deleting them only makes the old copy older.
func (r *Replica) discardUncheckedProposals() {
	g := r.group
	if last := g.log.LastEntry(); last.Term == g.matcher.LedTerm && last.Index > g.commit && !recovery.IsSoleVoter(r.applied.Shard, r.id) &&
		!r.shared.Host.GetClusterVersion().Allows(ids.FeatureEntryChecksums) {
		g.stopAndDiscard(last.Term)
	}
}

// stopAndDiscard closes the replica, because Raft cannot shorten the log of a running member. It returns as a damaged one does.
func (g *group) stopAndDiscard(term ids.Term) {
	g.discardedTerm = term
	g.replica.shared.LifeCycle.MarkCorrupt(g.replica, errDivergentEntries)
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
