package raftlog

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/rounds"
)

const (
	defaultSegmentBytes = 16 << 20
	defaultCacheBytes   = 64 << 20
	// lazySyncDelay bounds how long a record without a callback waits for a sync.
	lazySyncDelay = 100 * time.Millisecond
)

var (
	// ErrCorrupt is matched by every error that reports a damaged log.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrClosed is returned by a read from disk after Close.
	ErrClosed = errors.New("raft log is closed")
)

// Options configures a Log. FS, Directory and Runtime are required.
type Options struct {
	FS        vfs.FS
	Directory string
	Runtime   env.Runtime
	Logger    *slog.Logger
	// Cork, if set, lets the groups that are at work share a sync, and the frames that follow it.
	Cork *rounds.Cork
	// SegmentBytes is the size at which a segment ends. 0 means 16 MiB.
	SegmentBytes int64
	// CacheBytes bounds the synced entries kept in memory. 0 means 64 MiB.
	CacheBytes int64
	// OnSynced is called after each sync, before any done callback.
	OnSynced func(Position)
	// OnFailure is called once, from any task, after a failed write or sync, or
	// a failed read that shows no damage. No later sync is acknowledged.
	OnFailure func(error)
}

func (o *Options) setDefaults() {
	o.SegmentBytes = cmp.Or(o.SegmentBytes, defaultSegmentBytes)
	o.CacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.OnSynced == nil {
		o.OnSynced = func(Position) {}
	}
	if o.OnFailure == nil {
		o.OnFailure = func(error) {}
	}
}

// Position counts calls to Append, across restarts.
type Position uint64

// HardState is the part of a Raft group's state that is stored beside its entries.
type HardState struct {
	Term   ids.Term
	Vote   ids.ReplicaID
	Commit ids.Index
}

// Write changes one group. Its fields apply in order.
type Write struct {
	// Shard names the group. Shard 0 holds node-level metadata.
	Shard ids.ShardID
	// MoveTo, unless zero, names a new group that takes over all entries. It must be above every
	// group so far, because a replay applies a segment in the order of the groups. Entries move only once.
	MoveTo ids.ShardID
	// Clear forgets the entries and the hard state. Metadata stays, as a tombstone.
	Clear bool
	// DeleteMetadata forgets the metadata. With Clear, nothing of the group remains.
	DeleteMetadata bool
	// Metadata, unless nil, replaces the group's opaque catalog record.
	Metadata []byte
	// Reset drops all entries. The log continues after this ID.
	Reset *ids.EntryID
	// Entries replace any suffix from Entries[0].Index, which must be in
	// [FirstIndex, LastIndex+1]. The log retains them, so they must not change.
	Entries []*raftpb.Entry
	// HardState, unless nil, replaces the hard state.
	HardState *HardState
	// TruncateThrough, at most LastIndex, drops the entries up to and including
	// this index. Its term stays known.
	TruncateThrough ids.Index
}

// record is one Append, or a checkpoint, that waits for its sync.
type record struct {
	position     Position
	mutations    []mutation
	byteCount    int64
	done         func()
	firstSegment segmentNumber // in a checkpoint, the oldest segment that stays
}

// Log is a node's Raft log. Its methods are safe for concurrent use.
type Log struct {
	options   Options
	id        uint64
	segments  *segmentSet
	writer    *writer
	stats     syncStats
	syncTimer syncTimer

	syncedPosition atomic.Uint64
	pendingBytes   atomic.Int64
	failure        atomic.Pointer[error]

	mu             sync.Mutex
	groups         []*Group // sorted by shard
	position       Position
	pending        []record
	isFlushPosted  bool
	cancelLazySync func() // nil unless the timer is set
	mayFreeSegment bool   // a truncation or a new segment may allow a checkpoint
	isClosed       bool
}

// Append adds writes to the log as one atomic record, without waiting for I/O.
// Groups show the writes at once, and records become durable in call order.
//
// done runs after the sync, in order, on the log's task, and must be cheap. If
// it is nil, the record joins the next sync, within about 100 ms.
func (l *Log) Append(done func(), writes ...Write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.appendLocked(done, writes)
}

func (l *Log) appendLocked(done func(), writes []Write) {
	if l.isClosed {
		return
	}
	l.position++
	r := record{position: l.position, done: done, mutations: make([]mutation, len(writes))}
	for i := range writes {
		m := l.getGroup(writes[i].Shard).applyWrite(&writes[i])
		r.mutations[i] = m
		r.byteCount += entryOverheadBytes + int64(len(m.metadata))
		for _, entry := range m.entries {
			r.byteCount += getEntryBytes(entry)
		}
		l.mayFreeSegment = l.mayFreeSegment || m.clear || m.reset != nil || m.truncate != nil
	}
	l.pending = append(l.pending, r)
	l.pendingBytes.Add(r.byteCount)
	if done != nil {
		l.postFlush()
	} else {
		l.scheduleLazySync()
	}
}

// postFlush requires l.mu.
func (l *Log) postFlush() {
	if !l.isFlushPosted {
		l.isFlushPosted = true
		l.options.Cork.DeferFlush(func() { l.writer.queue.Post(l.writer.flushTask) })
	}
}

// scheduleLazySync requires l.mu.
func (l *Log) scheduleLazySync() {
	if l.cancelLazySync != nil || l.isClosed {
		return
	}
	l.cancelLazySync = l.options.Runtime.After(lazySyncDelay, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.cancelLazySync = nil
		l.postFlush()
	})
}

// takeRecords moves the next batch's records into records. The writer, which
// is in activeSegment, calls it.
func (l *Log) takeRecords(records []record, activeSegment, firstSegment segmentNumber) []record {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isFlushPosted = false
	if l.mayFreeSegment {
		l.mayFreeSegment = false
		l.appendCheckpoint(activeSegment, firstSegment)
	}
	var byteCount int64
	for _, r := range l.pending {
		if byteCount += r.byteCount; byteCount > min(maxBatchBytes, l.options.SegmentBytes) && len(records) > 0 {
			l.postFlush()
			break
		}
		records = append(records, r)
	}
	l.pending = slices.Delete(l.pending, 0, len(records))
	return records
}

// appendCheckpoint requires l.mu. If the oldest segments hold no live entry, it
// appends the record that frees them. That record follows every write that the
// groups show, so it is durable no earlier than the truncations it relies on.
func (l *Log) appendCheckpoint(activeSegment, firstSegment segmentNumber) {
	checkpoint := record{position: l.position, firstSegment: activeSegment}
	for _, group := range l.groups {
		checkpoint.firstSegment = group.getFirstSegment(checkpoint.firstSegment)
	}
	if checkpoint.firstSegment <= firstSegment {
		return
	}
	for _, group := range l.groups {
		checkpoint.mutations = group.appendCheckpoint(checkpoint.mutations)
	}
	l.pending = append(l.pending, checkpoint)
}

// scheduleCheckpoint makes the log look for segments to free, even if it is idle.
func (l *Log) scheduleCheckpoint() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mayFreeSegment = true
	l.scheduleLazySync()
}

// Group returns the shard's group, which is empty if nothing was written to it.
// The pointer stays valid until a Write with Clear and DeleteMetadata.
func (l *Log) Group(shard ids.ShardID) *Group {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.getGroup(shard)
}

func (l *Log) getGroup(shard ids.ShardID) *Group {
	i, found := searchGroups(l.groups, shard)
	if !found {
		l.groups = slices.Insert(l.groups, i, &Group{log: l, shard: shard})
	}
	return l.groups[i]
}

func searchGroups(groups []*Group, shard ids.ShardID) (index int, found bool) {
	return slices.BinarySearchFunc(groups, shard, func(group *Group, shard ids.ShardID) int { return cmp.Compare(group.shard, shard) })
}

// dropDeletedGroup forgets the group that the durable mutation m has deleted, unless a later one has changed it.
func (l *Log) dropDeletedGroup(m *mutation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if index, found := searchGroups(l.groups, m.shard); found && l.groups[index].sequence == m.sequence && l.groups[index].isEmpty() {
		l.groups = slices.Delete(l.groups, index, index+1)
	}
}

func (l *Log) listGroups() []*Group {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.groups)
}

// Shards returns, in order, the shards that have metadata.
func (l *Log) Shards() []ids.ShardID {
	var shards []ids.ShardID
	for _, group := range l.listGroups() {
		if group.Metadata() != nil {
			shards = append(shards, group.shard)
		}
	}
	return shards
}

// Blocker is a group that must truncate through an index to free old segments.
type Blocker struct {
	Shard   ids.ShardID
	Through ids.Index
}

// ListBlockers returns, ordered by shard, the groups whose entries pin segments
// older than the newest keepBytes of the log.
func (l *Log) ListBlockers(keepBytes int64) []Blocker {
	firstKept := l.segments.findFirstKept(keepBytes)
	var blockers []Blocker
	for _, group := range l.listGroups() {
		group.mu.Lock()
		if index, ok := group.findLastIndexBefore(firstKept); ok {
			blockers = append(blockers, Blocker{group.shard, index})
		}
		group.mu.Unlock()
	}
	return blockers
}

// FindLastBlockingIndex returns the Through of the group's element in ListBlockers, or zero.
func (g *Group) FindLastBlockingIndex(keepBytes int64) ids.Index {
	firstKept := g.log.segments.findFirstKept(keepBytes)
	g.mu.Lock()
	defer g.mu.Unlock()
	if index, ok := g.findLastIndexBefore(firstKept); ok {
		return index
	}
	return 0
}

// ID returns the random number that the log and all its copies share.
func (l *Log) ID() uint64 { return l.id }

// SyncedPosition returns the position of the last durable record.
func (l *Log) SyncedPosition() Position { return Position(l.syncedPosition.Load()) }

// PendingBytes returns the size of the records that are appended but not synced.
func (l *Log) PendingBytes() int64 { return l.pendingBytes.Load() }

// DiskBytes returns the size of all segment files, including those kept for reuse.
func (l *Log) DiskBytes() int64 { return l.segments.getDiskBytes() }

// UsedBytes returns the size of the batches in the live segments.
func (l *Log) UsedBytes() int64 { return l.segments.getUsedBytes() }

// IndexBytes returns the memory that locates the live entries. It follows their number, not their size.
func (l *Log) IndexBytes() (byteCount int64) {
	for _, group := range l.listGroups() {
		byteCount += group.getIndexBytes()
	}
	return byteCount
}

// Close syncs the pending records, closes the files and calls done with the
// log's first failure, if any. It must be called once. Later Appends are ignored.
func (l *Log) Close(done func(error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isClosed = true
	if l.cancelLazySync != nil {
		l.cancelLazySync()
	}
	l.writer.queue.Post(func() {
		err := l.writer.close()
		l.segments.close(func() { done(errors.Join(l.getFailure(), err)) })
	})
}

func (l *Log) fail(err error) {
	if l.failure.CompareAndSwap(nil, &err) {
		l.options.Logger.Error("raft log failed", "directory", l.options.Directory, "error", err)
		l.options.OnFailure(err)
	}
}

func (l *Log) getFailure() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
