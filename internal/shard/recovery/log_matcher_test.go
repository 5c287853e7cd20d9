package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

var localData, otherData = []byte("local"), []byte("other")

// termLog holds the term of each index. Index 0 is truncated, and every entry holds localData.
type termLog []ids.Term

func (l termLog) LastEntry() ids.EntryID {
	return ids.EntryID{Term: l[len(l)-1], Index: ids.Index(len(l) - 1)}
}

func (l termLog) Term(index uint64) (uint64, error) {
	if index >= uint64(len(l)) {
		return 0, raft.ErrUnavailable
	}
	return uint64(l[index]), nil
}

func (l termLog) GetEntryChecksum(id ids.EntryID) (uint32, error) {
	if term, err := l.Term(uint64(id.Index)); err != nil || ids.Term(term) != id.Term {
		return 0, raft.ErrUnavailable
	} else if id.Index == 0 {
		return 0, raft.ErrCompacted
	}
	return raftlog.ComputeEntryChecksum(localData), nil
}

var testLog = termLog{1, 1, 2, 2, 2}

func TestConflictIsResolvedByProposerOrLaterLeader(t *testing.T) {
	const commit = 2
	newVote := func(checksum *peerpb.EntryChecksum) *peerpb.ReplicaMessage {
		return &peerpb.ReplicaMessage{Raft: &peerpb.Raft{Type: int32(raftpb.MsgVote), Term: 3}, EntryChecksum: checksum}
	}
	newAppend := func(term uint64, previous *peerpb.EntryChecksum, data []byte) *peerpb.ReplicaMessage {
		entries := []*peerpb.Entry{{Term: 2, Index: 4, Data: data}, {Term: term, Index: 5}}
		return &peerpb.ReplicaMessage{Raft: &peerpb.Raft{Type: int32(raftpb.MsgApp), Term: term, Entries: entries}, EntryChecksum: previous}
	}
	equal, different := newEntryChecksum(2, 3, localData), newEntryChecksum(2, 3, otherData)
	truncated := &peerpb.EntryChecksum{Term: 2, Index: 3, IsTruncated: true}
	newAppendAfterTruncation := func(leaderCommit uint64) *peerpb.ReplicaMessage {
		return &peerpb.ReplicaMessage{EntryChecksum: truncated, Raft: &peerpb.Raft{
			Type: int32(raftpb.MsgApp), Term: 3, Commit: leaderCommit, Entries: []*peerpb.Entry{{Term: 3, Index: 4}},
		}}
	}
	for name, test := range map[string]struct {
		message                             *peerpb.ReplicaMessage
		expectedOfProposer, expectedOfOther Action
	}{
		"no checksum":             {newVote(nil), AcceptMessage, AcceptMessage},
		"same entry":              {newVote(equal), AcceptMessage, AcceptMessage},
		"another term":            {newVote(newEntryChecksum(3, 3, otherData)), AcceptMessage, AcceptMessage},
		"past the log":            {newVote(newEntryChecksum(2, 5, otherData)), AcceptMessage, AcceptMessage},
		"truncated locally":       {newVote(newEntryChecksum(1, 0, otherData)), AcceptMessage, AcceptMessage},
		"uncommitted":             {newVote(different), RecoverNode, ReportConflict},
		"committed":               {newVote(newEntryChecksum(2, commit, otherData)), ReportConflict, ReportConflict},
		"report":                  {&peerpb.ReplicaMessage{EntryChecksum: different, IsConflict: true}, RecoverNode, DropMessage},
		"truncated by the sender": {newVote(truncated), AcceptMessage, AcceptMessage},
		"truncated, and the next entry is uncommitted": {newAppendAfterTruncation(3), AcceptMessage, AcceptMessage},
		"truncated, and the next entry is committed":   {newAppendAfterTruncation(4), DiscardEntries, AcceptMessage},
		"entry after a truncated one":                  {newAppend(3, truncated, localData), AcceptMessage, AcceptMessage},
		"entry from the term's leader":                 {newAppend(2, equal, otherData), RecoverNode, ReportConflict},
		"entry from a later leader":                    {newAppend(3, equal, otherData), RecoverNode, DiscardEntries},
		"snapshot from a later leader": {
			&peerpb.ReplicaMessage{Raft: &peerpb.Raft{Type: int32(raftpb.MsgSnap), Term: 3}, EntryChecksum: different}, RecoverNode, DiscardEntries,
		},
		"commit hint for a truncated entry": {&peerpb.ReplicaMessage{CommitHint: &peerpb.CommitHint{}, EntryChecksum: truncated}, DropMessage, AcceptMessage},
	} {
		for ledTerm, expected := range map[ids.Term]Action{2: test.expectedOfProposer, 0: test.expectedOfOther} {
			action, _ := (&LogMatcher{Log: testLog, LedTerm: ledTerm}).CheckMessage(test.message, commit)
			require.Equal(t, expected, action, "%s, LedTerm %d", name, ledTerm)
		}
	}
}

func TestAppendDescribesPreviousEntryBeforeItIsLogged(t *testing.T) {
	matcher := LogMatcher{Log: testLog}
	unlogged := []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(5)), Data: otherData}}
	for index, data := range map[uint64][]byte{4: localData, 5: otherData} {
		message := &peerpb.ReplicaMessage{Raft: &peerpb.Raft{Type: int32(raftpb.MsgApp), LogTerm: 2, Index: index}}
		require.True(t, newEntryChecksum(2, index, data).EqualVT(matcher.DescribeEntry(message, unlogged)))
	}
}

func TestCommitHintDescribesItsEntry(t *testing.T) {
	hint := &peerpb.ReplicaMessage{CommitHint: &peerpb.CommitHint{Term: 2, Index: 3}}
	require.True(t, newEntryChecksum(2, 3, localData).EqualVT((&LogMatcher{Log: testLog}).DescribeEntry(hint, nil)))
}

func TestDiscardRetainsCommittedEntriesAndEarlierTerms(t *testing.T) {
	matcher := LogMatcher{Log: testLog}
	require.Equal(t, ids.EntryID{Term: 2, Index: 3}, matcher.FindLastRetainedEntry(2, 3))
	require.Equal(t, ids.EntryID{Term: 1, Index: 1}, matcher.FindLastRetainedEntry(2, 0))
}

func TestProposalsAreRequestedFromLeaderThatSendsNoChecksum(t *testing.T) {
	const commit = 2
	newAppend := func(previousIndex uint64, entries ...*peerpb.Entry) *peerpb.ReplicaMessage {
		return &peerpb.ReplicaMessage{Raft: &peerpb.Raft{Type: int32(raftpb.MsgApp), Term: 3, LogTerm: 2, Index: previousIndex, Entries: entries}}
	}
	requireAction := func(m *LogMatcher, expected Action, message *peerpb.ReplicaMessage) {
		t.Helper()
		action, _ := m.CheckMessage(message, commit)
		require.Equal(t, expected, action)
	}
	requireAction(&LogMatcher{Log: testLog, LedTerm: 1}, AcceptMessage, newAppend(4))

	m := &LogMatcher{Log: testLog, LedTerm: 2}
	require.False(t, m.IsUncheckedSnapshot(testLog.LastEntry(), commit))
	requireAction(m, RequestEntries, newAppend(4))
	require.True(t, m.IsUncheckedSnapshot(testLog.LastEntry(), commit))
	requireAction(m, RecoverNode, newAppend(commit, &peerpb.Entry{Term: 2, Index: 3, Data: otherData}))
	requireAction(m, AcceptMessage, newAppend(commit, &peerpb.Entry{Term: 2, Index: 3, Data: localData}))
	requireAction(m, AcceptMessage, newAppend(3))
	for range maxRequestCount - 1 {
		requireAction(m, RequestEntries, newAppend(4))
	}
	requireAction(m, AcceptMessage, newAppend(4))
}
