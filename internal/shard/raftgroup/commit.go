package raftgroup

import (
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

// inferCommit raises a stored commit index to the log's last configuration change but one.
//
// A leader proposes a change only after it has applied the one before, so that is committed.
// Raft relies on the commit index to say so: a member that is two changes behind could
// otherwise be elected by voters that have been replaced. The stored index may not, if only
// a store that is now lost was ahead of it, or if an earlier release lowered it.
func (s *storage) inferCommit(stored ids.Index) ids.Index {
	if changes := s.listChanges(stored, s.LastEntry().Index); len(changes) > 1 {
		return changes[len(changes)-2]
	}
	return stored
}

// FindCommittedEntry returns the last committed entry of maxTerm or an earlier term. ok is false if that is truncated.
func (g *Group) FindCommittedEntry(maxTerm ids.Term) (_ ids.EntryID, ok bool) {
	first, _ := g.storage.FirstIndex()
	index := first - 1 + uint64(sort.Search(int(uint64(g.output.Commit)+1-first), func(offset int) bool {
		term, _ := g.storage.Term(first + uint64(offset))
		return ids.Term(term) > maxTerm
	}))
	term, err := g.storage.Term(index)
	return ids.EntryID{Term: ids.Term(term), Index: ids.Index(index)}, err == nil && ids.Term(term) <= maxTerm
}

// LearnCommit takes an entry that another member knows to be committed. If that shows a
// configuration change to be committed, the member ends any campaign, and applies the change.
// It requires that the Group has no leader and no Output.
func (g *Group) LearnCommit(committed ids.EntryID) {
	// One leader wrote all entries of a term, so an earlier one of them is committed too.
	index := min(committed.Index, g.storage.LastEntry().Index)
	if term, err := g.storage.Term(uint64(index)); err == nil && ids.Term(term) == committed.Term &&
		len(g.storage.listChanges(g.output.Commit, index)) > 0 {
		// A heartbeat without a sender names no leader, and its response goes nowhere.
		g.step(&raftpb.Message{Type: new(raftpb.MsgHeartbeat), Term: new(uint64(g.output.Term)), Commit: new(uint64(index))})
	}
}

// AdvanceCommit takes an entry that a leader has committed, and has no effect unless
// the log holds that entry. It requires that the Group has no Output.
func (g *Group) AdvanceCommit(committed ids.EntryID) {
	leaderID := g.output.LeaderID
	if term, err := g.storage.Term(uint64(committed.Index)); err == nil && ids.Term(term) == committed.Term &&
		committed.Index > g.output.Commit && leaderID != 0 && leaderID != g.id {
		g.step(&raftpb.Message{
			Type: new(raftpb.MsgHeartbeat), From: new(uint64(leaderID)), Term: new(uint64(g.output.Term)), Commit: new(uint64(committed.Index)),
		})
	}
}

// listChanges returns the indexes of the configuration changes in (after, through].
func (s *storage) listChanges(after, through ids.Index) (indexes []ids.Index) {
	for after < through {
		entries, err := s.Entries(uint64(after)+1, uint64(through)+1, MaxApplyingBytes)
		if err != nil { // The log has closed, or has stopped the node.
			return indexes
		}
		for _, entry := range entries {
			if after++; entry.GetType() == raftpb.EntryConfChangeV2 {
				indexes = append(indexes, after)
			}
		}
	}
	return indexes
}
