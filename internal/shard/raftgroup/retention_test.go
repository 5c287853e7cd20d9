package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdleGroupRetainsNoEntry(t *testing.T) {
	s := newTestShard(t, 1, voter, voter, voter)
	s.runUntilIdle()
	require.NoError(t, s.members[0].Propose([]byte("entry"), nil))
	s.runUntilIdle()
	for _, m := range s.members {
		require.Empty(t, m.output.Committed.Entries)
		require.Empty(t, m.output.Append.Entries)
		require.Empty(t, m.output.Messages)
	}
}
