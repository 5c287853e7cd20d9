package recovery

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// Log is the part of a raftlog.Group that a LogMatcher reads.
type Log interface {
	LastEntry() ids.EntryID
	Term(index uint64) (uint64, error)
	GetEntryChecksum(ids.EntryID) (uint32, error)
}

// LogMatcher checks Raft's premise that a term and an index identify one entry.
//
// A leader whose machine was restored with its memory breaks it: it proposes new entries in place of
// forgotten ones. So each message from which its receiver could infer that two logs match carries the
// checksum of an entry. See journal/bug-limit-3-resumed-leader.md.
type LogMatcher struct {
	Log Log
	// LedTerm is the last term in which the replica led, in any process.
	LedTerm ids.Term
	// matched is the last proposal whose data a peer has confirmed.
	matched ids.EntryID
	// requestCount counts the results of RequestEntries since the log had requestEntry as its last entry.
	requestCount int
	requestEntry ids.EntryID
}

// maxRequestCount bounds the requests for the same entries. A leader ignores those that an earlier process has acknowledged.
const maxRequestCount = 16

// Action is what a replica does with a message.
type Action int

const (
	// AcceptMessage means that the message shows no difference between the logs.
	AcceptMessage Action = iota
	// ReportConflict drops the message, and tells its sender the local checksum.
	ReportConflict
	// DropMessage is ReportConflict for a message that is itself such a report, or that nothing confirms.
	DropMessage
	// DiscardEntries deletes the uncommitted entries of the conflict's term. The replica then recovers like an old disk.
	DiscardEntries
	// RecoverNode is DiscardEntries with proof that the local node was restored, so all its replicas recover.
	RecoverNode
	// RequestEntries rejects an append that has no checksum, as if the log ended at its commit index.
	// Its sender, of v0.4.0, then sends its own copies of the replica's uncommitted proposals, which can be compared.
	RequestEntries
)

// DescribeEntry returns the checksum that message must carry, or nil. unlogged are the entries that the log is about to get.
func (m *LogMatcher) DescribeEntry(message *peerpb.ReplicaMessage, unlogged []*raftpb.Entry) *peerpb.EntryChecksum {
	switch raftpb.MessageType(message.Raft.GetType()) {
	case raftpb.MsgApp:
		previous := ids.EntryID{Term: ids.Term(message.Raft.LogTerm), Index: ids.Index(message.Raft.Index)}
		for _, entry := range unlogged {
			if ids.Index(entry.GetIndex()) == previous.Index && ids.Term(entry.GetTerm()) == previous.Term {
				return newEntryChecksum(entry.GetTerm(), entry.GetIndex(), entry.Data)
			}
		}
		return m.readChecksum(previous)
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return m.readChecksum(m.Log.LastEntry())
	}
	if hint := message.CommitHint; hint != nil {
		return m.readChecksum(ids.EntryID{Term: ids.Term(hint.Term), Index: ids.Index(hint.Index)})
	}
	if message.RecoveryQuery != nil || message.RecoveryReply != nil {
		return m.readChecksum(m.Log.LastEntry())
	}
	return nil
}

func newEntryChecksum(term, index uint64, data []byte) *peerpb.EntryChecksum {
	return &peerpb.EntryChecksum{Term: term, Index: index, Checksum: raftlog.ComputeEntryChecksum(data)}
}

// readChecksum returns nil if the log does not have the entry id.
func (m *LogMatcher) readChecksum(id ids.EntryID) *peerpb.EntryChecksum {
	checksum, err := m.Log.GetEntryChecksum(id)
	if errors.Is(err, raft.ErrUnavailable) {
		return nil
	}
	return &peerpb.EntryChecksum{Term: uint64(id.Term), Index: uint64(id.Index), Checksum: checksum, IsTruncated: err != nil}
}

// CheckMessage compares the last entry that message and the log both identify, and returns
// the log's checksum of it. commit is the replica's commit index.
func (m *LogMatcher) CheckMessage(message *peerpb.ReplicaMessage, commit ids.Index) (Action, *peerpb.EntryChecksum) {
	remote := message.EntryChecksum
	for _, entry := range slices.Backward(message.Raft.GetEntries()) {
		if term, err := m.Log.Term(entry.Index); err == nil && term == entry.Term {
			remote = newEntryChecksum(entry.Term, entry.Index, entry.Data)
			break
		}
	}
	if remote == nil {
		return m.checkMessageWithoutChecksum(message.Raft, commit), nil
	}
	local := m.readChecksum(ids.EntryID{Term: ids.Term(remote.Term), Index: ids.Index(remote.Index)})
	isUncommitted, isProposer := ids.Index(remote.Index) > commit, ids.Term(remote.Term) == m.LedTerm
	messageType := raftpb.MessageType(message.Raft.GetType())
	if isProposer && local != nil && local.EqualVT(remote) && !local.IsTruncated && !m.isMatched(remote.Term, remote.Index) {
		m.matched = ids.EntryID{Term: m.LedTerm, Index: ids.Index(remote.Index)}
	}
	switch {
	case local == nil || local.IsTruncated || local.Checksum == remote.Checksum: // An empty entry begins its term, and replaces none.
		return AcceptMessage, local
	case remote.IsTruncated && isUncommitted && isProposer && message.CommitHint != nil:
		return DropMessage, local
	case remote.IsTruncated && isUncommitted && isProposer && len(message.Raft.GetEntries()) > 0 && message.Raft.Commit > remote.Index:
		// Nothing confirms the proposal. A quorum of others holds it, because the next entry has committed without this replica.
		return DiscardEntries, local
	case remote.IsTruncated:
		return AcceptMessage, local
	case isUncommitted && isProposer:
		return RecoverNode, local
	case isUncommitted && (messageType == raftpb.MsgApp || messageType == raftpb.MsgSnap) && message.Raft.Term > uint64(m.Log.LastEntry().Term):
		return DiscardEntries, local // The leader of a later term has every committed entry.
	case message.IsConflict:
		return DropMessage, local
	}
	return ReportConflict, local
}

func (m *LogMatcher) isMatched(term, index uint64) bool {
	return ids.Term(term) == m.matched.Term && ids.Index(index) <= m.matched.Index
}

// isUncheckedProposal reports whether the log ends with uncommitted proposals, and has one with term and index that no peer has confirmed.
func (m *LogMatcher) isUncheckedProposal(term, index uint64, commit ids.Index) bool {
	last := m.Log.LastEntry()
	return ids.Term(term) == m.LedTerm && last.Term == m.LedTerm && commit < ids.Index(index) && ids.Index(index) <= last.Index && !m.isMatched(term, index)
}

func (m *LogMatcher) checkMessageWithoutChecksum(message *peerpb.Raft, commit ids.Index) Action {
	if raftpb.MessageType(message.GetType()) != raftpb.MsgApp || ids.Term(message.Term) <= m.LedTerm ||
		!m.isUncheckedProposal(message.LogTerm, message.Index, commit) {
		return AcceptMessage
	}
	if last := m.Log.LastEntry(); m.requestEntry != last {
		m.requestEntry, m.requestCount = last, 0
	}
	if m.requestCount++; m.requestCount > maxRequestCount {
		return AcceptMessage
	}
	return RequestEntries
}

// IsUncheckedSnapshot reports whether a snapshot at entry, without a checksum, answers RequestEntries, and would make Raft commit those proposals.
func (m *LogMatcher) IsUncheckedSnapshot(entry ids.EntryID, commit ids.Index) bool {
	return m.requestEntry == m.Log.LastEntry() && m.isUncheckedProposal(uint64(entry.Term), uint64(entry.Index), commit)
}

// FindLastRetainedEntry returns the last entry that is at most at index commit, or precedes discardedTerm.
func (m *LogMatcher) FindLastRetainedEntry(discardedTerm ids.Term, commit ids.Index) ids.EntryID {
	entry := m.Log.LastEntry()
	for entry.Index > commit && entry.Term >= discardedTerm {
		entry.Index--
		term, _ := m.Log.Term(uint64(entry.Index)) // Only committed entries are truncated.
		entry.Term = ids.Term(term)
	}
	return entry
}
