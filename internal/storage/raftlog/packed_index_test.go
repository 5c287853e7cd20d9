package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

// openInterleavedLog returns a log in which shardCount shards have appended entryCount entries each, in turn.
func openInterleavedLog(t *testing.T, shardCount ids.ShardID, entryCount ids.Index, dataBytes int) *harness {
	h := newHarness(t, 0)
	h.options.SegmentBytes = 512 << 10
	h.openLog()
	for index := range entryCount {
		for shard := range shardCount {
			h.log.Append(nil, Write{Shard: shard, Entries: []*raftpb.Entry{h.newRandomEntry(index+1, 1, dataBytes)}})
		}
		if index%10 == 9 {
			h.appendDurably()
		}
	}
	return h
}

func TestIndexOfEvictedEntriesIsSmall(t *testing.T) {
	const shardCount, entryCount = 2, 5000
	h := openInterleavedLog(t, shardCount, entryCount, 200)
	expected := h.readAllEntries(1)
	for range 2 {
		require.Less(t, h.log.IndexBytes(), int64(10*shardCount*entryCount))
		h.openLog()
	}

	replacement := []*raftpb.Entry{h.newRandomEntry(4001, 2, 10)}
	h.appendDurably(Write{Shard: 1, Entries: replacement, TruncateThrough: 1000})
	require.Equal(t, append(expected[1000:4000], convertEntries(replacement)...), h.readAllEntries(1))
	h.appendDurably(Write{Shard: 0, TruncateThrough: entryCount - 1}, Write{Shard: 1, TruncateThrough: 4000})
	require.Less(t, h.log.IndexBytes(), int64(2<<10))
}

func TestSortedSegmentsTakeOneReadForEachGroup(t *testing.T) {
	const entryCount = 100
	h := openInterleavedLog(t, 16, entryCount, 1000)
	readCount := 0
	h.beforeOperation = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount++
		}
		return nil
	}
	expected := h.readAllEntries(3)
	require.Greater(t, readCount, entryCount*9/10)

	h.log.ShrinkSegments(0, true)
	h.runtime.advanceTime(0)
	readCount = 0
	require.Equal(t, expected, h.readAllEntries(3))
	require.Less(t, readCount, entryCount/4)

	// The groups that release their entries later get their space back too.
	sortedBytes := h.log.UsedBytes()
	for shard := range ids.ShardID(16) {
		if shard != 3 {
			h.appendDurably(Write{Shard: shard, TruncateThrough: entryCount})
		}
	}
	h.log.ShrinkSegments(0, false)
	h.runtime.advanceTime(0)
	require.Less(t, h.log.UsedBytes(), sortedBytes/2)
	require.Equal(t, expected, h.openLog().readAllEntries(3))
}
