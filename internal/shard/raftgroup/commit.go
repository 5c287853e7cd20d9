package raftgroup

import (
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

// listChanges returns the indexes of the configuration changes in (after, through].
func (s *storage) listChanges(after, through ids.Index) (indexes []ids.Index) {
	for after < through {
		entries, err := s.Entries(uint64(after)+1, uint64(through)+1, maxApplyingBytes)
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
