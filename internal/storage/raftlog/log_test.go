package raftlog

import (
	"bytes"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
)

func (h *harness) failOperations(kind errorfs.OpKind, err error) {
	h.beforeOperation = func(operation errorfs.Op) error {
		if operation.Kind == kind {
			return err
		}
		return nil
	}
}

func TestGroupsShareOneSyncAndCallbacksRunInOrder(t *testing.T) {
	h := newHarness(t, 0)
	var events []any
	h.options.OnSynced = func(position Position) { events = append(events, position) }
	h.openLog()
	for _, shard := range []ids.ShardID{3, 0, 2} {
		h.log.Append(func() { events = append(events, shard) }, Write{Shard: shard, Metadata: []byte{}})
	}
	require.Equal(t, []ids.ShardID{0, 2, 3}, h.log.Shards())
	require.Positive(t, h.log.PendingBytes())
	h.runtime.advanceTime(time.Hour)
	require.Equal(t, []any{Position(3), ids.ShardID(3), ids.ShardID(0), ids.ShardID(2)}, events)
	stats := h.log.Stats()
	require.EqualValues(t, 1, stats.SyncDurations.Count)
	require.EqualValues(t, blockBytes, h.log.DiskBytes())
}

func TestRecordWithoutCallbackIsSyncedLazily(t *testing.T) {
	h := newHarness(t, 0).openLog()
	h.log.Append(nil, Write{Shard: 1, HardState: &HardState{Commit: 1}})
	h.runtime.advanceTime(lazySyncDelay - 1)
	require.Zero(t, h.log.SyncedPosition())
	h.runtime.advanceTime(1)
	require.Equal(t, Position(1), h.log.SyncedPosition())
}

func TestEntryReplacedDuringSyncIsNotServed(t *testing.T) {
	h := newHarness(t, 0)
	h.options.CacheBytes = 1
	h.openLog()
	replacement := []*raftpb.Entry{h.newRandomEntry(1, 2, 10)}
	h.beforeOperation = func(errorfs.Op) error {
		h.beforeOperation = nil
		h.log.Append(nil, Write{Shard: 1, Entries: replacement})
		return nil
	}
	h.appendEntries(1, 1, 10)
	require.Equal(t, Position(1), h.log.SyncedPosition())
	require.Equal(t, convertEntries(replacement), h.readAllEntries(1))
}

func TestOnlyLiveEntriesPinSegments(t *testing.T) {
	h := newHarness(t, 0).openLog()
	hardState := HardState{Term: 1, Vote: 2, Commit: 3}
	h.appendDurably(Write{Shard: 2, Metadata: []byte("idle"), HardState: &hardState})
	h.appendEntries(2, 3, 10)
	h.appendEntries(1, 1000, 10)
	require.Empty(t, h.log.ListBlockers(math.MaxInt64))

	keepBytes := 2 * h.options.SegmentBytes
	blockers := h.log.ListBlockers(keepBytes)
	require.Equal(t, []Blocker{{1, 980}, {2, 3}}, blockers)
	h.appendDurably(Write{Shard: 1, TruncateThrough: 980})
	require.Equal(t, segmentNumber(1), h.listSegments()[0])
	h.appendDurably(Write{Shard: 2, TruncateThrough: 3})
	require.Empty(t, h.log.ListBlockers(h.options.SegmentBytes+keepBytes))
	require.Len(t, h.listSegments(), 3+maxSpareCount)
	h.runtime.advanceTime(spareTimeout)
	require.Len(t, h.listSegments(), 3+1)
	require.LessOrEqual(t, h.log.DiskBytes(), 4*h.options.SegmentBytes)

	group := h.openLog().log.Group(2)
	require.Equal(t, []byte("idle"), group.Metadata())
	require.Equal(t, hardState, group.HardState())
	require.Equal(t, ids.EntryID{Term: 1, Index: 3}, group.LastEntry())
}

func TestFullDiskDelaysAcknowledgement(t *testing.T) {
	h := newHarness(t, 0).openLog()
	h.failOperations(errorfs.OpFileWriteAt, syscall.ENOSPC)
	doneCount := 0
	for range 2 {
		h.log.Append(func() { doneCount++ }, Write{Shard: 1, Metadata: []byte("catalog")})
		h.runtime.advanceTime(time.Minute)
	}
	require.Zero(t, doneCount)
	h.beforeOperation = nil
	h.runtime.advanceTime(maxRetryDelay)
	require.Equal(t, 2, doneCount)
	require.Empty(t, h.failures)

	h.failOperations(errorfs.OpFileWriteAt, syscall.ENOSPC)
	h.log.Append(func() { doneCount++ })
	h.runtime.advanceTime(time.Minute)
	require.ErrorIs(t, h.closeLog(), syscall.ENOSPC)
	require.Equal(t, 2, doneCount)
	require.Empty(t, h.runtime.tasks)
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	h := newHarness(t, 0).openLog()
	h.failOperations(errorfs.OpFileSyncData, syscall.ENOSPC)
	for range 2 {
		h.log.Append(func() { t.Error("done ran after a failed sync") })
		h.runtime.advanceTime(time.Minute)
		h.beforeOperation = nil
	}
	require.Len(t, h.failures, 1)
	require.ErrorIs(t, h.closeLog(), syscall.ENOSPC)
	require.Zero(t, h.log.SyncedPosition())
}

func TestDamagedEntryIsNeverServed(t *testing.T) {
	h := newHarness(t, 0)
	h.options.CacheBytes = 1
	h.openLog().appendEntries(1, 1, 1000)
	_, err := h.log.writer.file.WriteAt([]byte("damage"), 500)
	require.NoError(t, err)
	_, err = h.log.Group(1).Entries(1, 2, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = h.log.Group(1).Entries(1, 2, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)

	h.runtime.advanceTime(time.Second)
	require.Equal(t, []Blocker{{Shard: 1, Through: 1}}, h.log.ListBlockers(math.MaxInt64))
	h.appendDurably(Write{Shard: 1, TruncateThrough: 1})
	h.runtime.advanceTime(time.Second)
	require.False(t, h.log.HasDamagedSegment())
	require.Empty(t, h.failures)
	require.EqualValues(t, 1, h.openLog().log.Group(1).LastEntry().Index)
}

func TestFailedReadWithoutDamageFailsTheLog(t *testing.T) {
	h := newHarness(t, 0)
	h.options.CacheBytes = 1
	h.openLog().appendEntries(1, 1, 1000)
	h.failOperations(errorfs.OpFileReadAt, syscall.EBADF)
	_, err := h.log.Group(1).Entries(1, 2, math.MaxUint64)
	require.ErrorIs(t, err, syscall.EBADF)
	require.False(t, h.log.HasDamagedSegment())
	require.Equal(t, []error{err}, h.failures)
	h.log.Append(func() { t.Error("done ran after a failed read") })
	require.ErrorIs(t, h.closeLog(), syscall.EBADF)
}

func TestAppendPanicsOnGap(t *testing.T) {
	h := newHarness(t, 0).openLog()
	require.Panics(t, func() { h.log.Append(nil, Write{Shard: 1, Entries: []*raftpb.Entry{h.newRandomEntry(2, 1, 0)}}) })
	require.Panics(t, func() { h.log.Append(nil, Write{Shard: 2, TruncateThrough: 1}) })
}

func TestAppendAfterCloseIsIgnored(t *testing.T) {
	h := newHarness(t, 0).openLog()
	require.NoError(t, h.closeLog())
	h.log.Append(func() { t.Error("done ran after Close") }, Write{Shard: 1, Metadata: []byte("late")})
	require.Empty(t, h.runtime.tasks)
	require.Empty(t, h.log.Shards())
}

// Reads from a real disk race with direct writes, truncation and recycling.
func TestConcurrentReadsSeeAppendedData(t *testing.T) {
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	const shardCount, entryCount, keptCount = 4, 200, 20
	runtime := env.NewSystem()
	defer runtime.Close()
	options := Options{FS: vfs.Default, Directory: t.TempDir(), Runtime: runtime, SegmentBytes: 64 << 10, CacheBytes: 1}
	log, err := Open(options)
	require.NoError(t, err)

	newData := func(shard ids.ShardID, index uint64) []byte {
		return bytes.Repeat([]byte{byte(shard), byte(index)}, int(index*37%2000)+1)
	}
	checkEntries := func(shard ids.ShardID) (count int) {
		group := log.Group(shard)
		first, _ := group.FirstIndex()
		entries, err := group.Entries(first, uint64(group.LastEntry().Index)+1, math.MaxUint64)
		assert.True(t, err == nil || errors.Is(err, raft.ErrCompacted), "Entries returned %v", err)
		for i, entry := range entries {
			assert.Equal(t, newData(shard, first+uint64(i)), entry.Data)
		}
		return len(entries)
	}
	var tasks sync.WaitGroup
	for shard := range ids.ShardID(shardCount) {
		var isFinished atomic.Bool
		tasks.Go(func() {
			defer isFinished.Store(true)
			synced := make(chan struct{}, 1)
			for index := uint64(1); index <= entryCount; index++ {
				log.Append(func() { synced <- struct{}{} }, Write{
					Shard:           shard,
					Entries:         []*raftpb.Entry{newEntry(index, 1, raftpb.EntryNormal, newData(shard, index))},
					TruncateThrough: ids.Index(index - min(index, keptCount)),
				})
				<-synced
			}
		})
		tasks.Go(func() {
			for ; !isFinished.Load(); time.Sleep(time.Microsecond) {
				checkEntries(shard)
			}
		})
	}
	tasks.Wait()
	require.NoError(t, closeAndWait(log))

	log, err = Open(options)
	require.NoError(t, err)
	for shard := range ids.ShardID(shardCount) {
		require.Equal(t, keptCount, checkEntries(shard))
	}
	require.NoError(t, closeAndWait(log))
}

func closeAndWait(log *Log) error {
	closed := make(chan error)
	log.Close(func(err error) { closed <- err })
	return <-closed
}
