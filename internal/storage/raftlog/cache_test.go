package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPinnedGroupIsEvictedLastAndWithinTheLimit(t *testing.T) {
	h := newHarness(t, 0).openLog()
	fillCache := func() {
		for range 40 {
			h.appendEntries(2, 1, 500)
		}
	}
	h.appendEntries(1, 1, 500)
	pinned := h.log.Group(1)
	pinned.SetPinned(true)
	fillCache()
	require.False(t, pinned.IsEvicted(1))
	require.True(t, h.log.Group(2).IsEvicted(1))

	for range 39 {
		h.appendEntries(1, 1, 500)
	}
	fillCache()
	require.True(t, pinned.IsEvicted(1))
	require.False(t, pinned.IsEvicted(40))
	require.False(t, h.log.Group(2).IsEvicted(80))
	require.Len(t, h.readAllEntries(1), 40)

	pinned.SetPinned(false)
	fillCache()
	require.True(t, pinned.IsEvicted(40))
}

func TestReleasedEntriesAreReadFromDisk(t *testing.T) {
	h := newHarness(t, 0).openLog()
	h.appendEntries(1, 3, 500)
	h.log.ReleaseMemory()
	h.appendEntries(1, 1, 500)
	require.True(t, h.log.Group(1).IsEvicted(3))
	require.False(t, h.log.Group(1).IsEvicted(4))
	require.Len(t, h.readAllEntries(1), 4)
}

func TestDeletedGroupLeavesMemory(t *testing.T) {
	h := newHarness(t, 0).openLog()
	h.appendEntries(1, 3, 500)
	h.log.Append(nil, Write{Shard: 1, Clear: true, DeleteMetadata: true})
	h.appendEntries(2, 1, 500)
	require.Len(t, h.log.listGroups(), 1)
}
