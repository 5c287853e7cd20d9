package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestReleasedRunsAreJoinedAndAcknowledgeTheirWholeSize(t *testing.T) {
	const entryCount = 3000
	var runs []Committed
	var expectedBytes, acknowledgedBytes int
	for index := range uint64(entryCount) {
		entries := []*raftpb.Entry{{Index: new(index + 1), Term: new(uint64(1)), Data: make([]byte, 1000)}}
		expectedBytes += proto.Size(entries[0])
		next := newCommitted(&raftpb.Message{Entries: entries, Responses: []*raftpb.Message{{Entries: entries}}})
		if next.ReleaseEntries(); len(runs) == 0 || !runs[len(runs)-1].TryExtend(next) {
			runs = append(runs, next)
		}
	}
	require.Len(t, runs, 3)
	require.EqualValues(t, entryCount, runs[2].Last)
	require.False(t, runs[0].TryExtend(runs[2]))
	for _, run := range runs {
		entries := run.restoreResponses()[0].Entries
		require.EqualValues(t, run.Last, entries[len(entries)-1].GetIndex())
		for _, entry := range entries {
			acknowledgedBytes += proto.Size(entry)
		}
	}
	require.GreaterOrEqual(t, acknowledgedBytes, expectedBytes)
	require.InEpsilon(t, expectedBytes, acknowledgedBytes, 0.001)
}
