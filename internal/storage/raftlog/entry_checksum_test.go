package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestEntryChecksumSurvivesSyncTruncationAndReplay(t *testing.T) {
	h := newHarness(t, 1).openLog()
	entry, id := h.newRandomEntry(1, 2, 100), ids.EntryID{Term: 2, Index: 1}
	for _, step := range []func(){
		func() { h.log.Append(nil, Write{Shard: 1, Entries: []*raftpb.Entry{entry}}) },
		func() { h.appendDurably() },
		func() { h.appendDurably(Write{Shard: 1, TruncateThrough: 1}) },
		func() { require.NoError(t, h.closeLog()); h.openLog() },
	} {
		step()
		checksum, err := h.log.Group(1).GetEntryChecksum(id)
		require.NoError(t, err)
		require.Equal(t, ComputeEntryChecksum(entry.Data), checksum)
		_, err = h.log.Group(1).GetEntryChecksum(ids.EntryID{Term: 3, Index: 1})
		require.ErrorIs(t, err, raft.ErrUnavailable)
	}
	snapshot := ids.EntryID{Term: 2, Index: 9}
	h.appendDurably(Write{Shard: 1, Reset: &snapshot})
	_, err := h.log.Group(1).GetEntryChecksum(snapshot)
	require.ErrorIs(t, err, raft.ErrCompacted)
}

func TestReplayOfShrunkSegmentInventsNoChecksum(t *testing.T) {
	h := newHarness(t, 1).openLog()
	entry := h.newRandomEntry(1, 2, 100)
	h.appendEntries(2, 1, 100) // pins the segment
	h.appendDurably(Write{Shard: 1, Entries: []*raftpb.Entry{entry}})
	h.appendEntries(3, 12, blockBytes)
	h.appendDurably(Write{Shard: 1, TruncateThrough: 1}, Write{Shard: 3, TruncateThrough: 12})
	h.log.ShrinkSegments(0, false)
	h.runtime.advanceTime(0)
	require.True(t, h.log.segments.live[0].isShrunk)
	require.NoError(t, h.closeLog())

	_, err := h.openLog().log.Group(1).GetEntryChecksum(ids.EntryID{Term: 2, Index: 1})
	require.ErrorIs(t, err, raft.ErrCompacted)
}
