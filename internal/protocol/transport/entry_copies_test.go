package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func TestOnlyLargeEntriesKeepTheirFrame(t *testing.T) {
	frame := []byte("a large entry")
	entries := []*peerpb.Entry{{Data: frame[:1]}, {Data: frame[1:]}}
	copySmallEntries([]*peerpb.Message{
		{Replica: &peerpb.ReplicaMessage{Raft: &peerpb.Raft{Entries: entries[:1]}}},
		{Replica: &peerpb.ReplicaMessage{Raft: &peerpb.Raft{Entries: entries[1:]}}},
		newPing(1),
	})
	require.Equal(t, "a", string(entries[0].Data))
	require.NotSame(t, &frame[0], &entries[0].Data[0])
	require.Same(t, &frame[1], &entries[1].Data[0])
}
