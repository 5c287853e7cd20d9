package raftlog

import (
	"bytes"
	"fmt"
	"math"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

// entryOverheadBytes bounds what an entry's protobuf encoding adds to its data.
const entryOverheadBytes = 32

func getEntryBytes(entry *raftpb.Entry) int64 { return int64(len(entry.Data)) + entryOverheadBytes }

// slot describes one live entry. At least one of cached and segment is set.
type slot struct {
	term        ids.Term
	entryType   raftpb.EntryType
	sequence    uint64 // of the mutation that appended it; tells it from a replacement
	bytesBefore int64  // the group's endBytes when it was appended
	cached      *raftpb.Entry
	segment     *segment // nil until the entry is synced
	extent      extent
}

// Group is one shard's part of the log, including writes that are not yet
// durable. Its methods are safe for concurrent use.
type Group struct {
	log      *Log
	shard    ids.ShardID
	isPinned atomic.Bool

	mu        sync.Mutex // acquired after Log.mu
	metadata  []byte
	hardState HardState
	truncated ids.EntryID // the entry before slots[0]
	slots     []slot
	sequence  uint64 // of the last mutation
	endBytes  int64  // running total of entry sizes, from an arbitrary origin
}

// HardState returns the last appended hard state.
func (g *Group) HardState() HardState {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.hardState
}

// Metadata returns the last appended metadata, or nil. It must not be modified.
func (g *Group) Metadata() []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.metadata
}

// LastEntry returns the ID of the last entry, which may have been truncated.
func (g *Group) LastEntry() ids.EntryID {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.getEntryID(g.lastIndex())
}

// BytesAfter returns the size of the live entries with an index above index.
func (g *Group) BytesAfter(index ids.Index) int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	index = max(index, g.truncated.Index)
	if index >= g.lastIndex() {
		return 0
	}
	return g.endBytes - g.getSlot(index+1).bytesBefore
}

// getIndexBytes includes the quarter by which append grows an array.
func (g *Group) getIndexBytes() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return int64(len(g.slots)) * int64(unsafe.Sizeof(slot{})) * 5 / 4
}

// The next three methods require g.mu.

func (g *Group) lastIndex() ids.Index { return g.truncated.Index + ids.Index(len(g.slots)) }

// getSlot returns nil if the entry at index is not live.
func (g *Group) getSlot(index ids.Index) *slot {
	if index <= g.truncated.Index || index > g.lastIndex() {
		return nil
	}
	return &g.slots[index-g.truncated.Index-1]
}

// getEntryID requires an index in [g.truncated.Index, g.lastIndex()].
func (g *Group) getEntryID(index ids.Index) ids.EntryID {
	if index == g.truncated.Index {
		return g.truncated
	}
	return ids.EntryID{Term: g.getSlot(index).term, Index: index}
}

// applyWrite applies write and returns its stored form. It panics if write
// would leave a gap in the log, which is a bug in the caller.
func (g *Group) applyWrite(write *Write) mutation {
	m := mutation{
		shard:     write.Shard,
		clear:     write.Clear,
		metadata:  bytes.Clone(write.Metadata),
		reset:     clonePointer(write.Reset),
		entries:   append([]*raftpb.Entry(nil), write.Entries...),
		hardState: clonePointer(write.HardState),
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.applyMutation(&m) {
		panic(fmt.Sprintf("raftlog: shard %d: %d entries from index %d are not contiguous with the log",
			g.shard, len(m.entries), m.entries[0].GetIndex()))
	}
	if write.TruncateThrough > g.lastIndex() {
		panic(fmt.Sprintf("raftlog: shard %d: TruncateThrough %d is above last index %d",
			g.shard, write.TruncateThrough, g.lastIndex()))
	}
	if write.TruncateThrough > g.truncated.Index {
		m.truncate = new(g.getEntryID(write.TruncateThrough))
		g.truncateThrough(*m.truncate)
	}
	return m
}

func clonePointer[T any](value *T) *T {
	if value == nil {
		return nil
	}
	return new(*value)
}

// applyMutation requires g.mu, and reports whether m's entries were contiguous
// with the log. In a replay they need not be, because their predecessors may
// have been in a freed segment. A later checkpoint then supplies the term of
// the truncation point.
func (g *Group) applyMutation(m *mutation) (isContiguous bool) {
	g.sequence++
	m.sequence = g.sequence
	if m.clear {
		g.hardState, g.truncated, g.slots = HardState{}, ids.EntryID{}, nil
	}
	if m.metadata != nil {
		g.metadata = m.metadata
	}
	if m.reset != nil {
		g.truncated, g.slots = *m.reset, nil
	}
	isContiguous = true
	for i, entry := range m.entries {
		index := ids.Index(entry.GetIndex())
		if replaced := g.getSlot(index); replaced != nil && i == 0 {
			keptCount := index - g.truncated.Index - 1
			g.endBytes = replaced.bytesBefore
			clear(g.slots[keptCount:])
			g.slots = g.slots[:keptCount]
		} else if index != g.lastIndex()+1 {
			g.truncated, g.slots, isContiguous = ids.EntryID{Index: index - 1}, nil, false
		}
		g.slots = append(g.slots, slot{
			term: ids.Term(entry.GetTerm()), entryType: entry.GetType(),
			sequence: m.sequence, bytesBefore: g.endBytes, cached: entry,
		})
		g.endBytes += getEntryBytes(entry)
	}
	if m.hardState != nil {
		g.hardState = *m.hardState
	}
	if m.truncate != nil && m.truncate.Index >= g.truncated.Index {
		g.truncateThrough(*m.truncate)
	}
	return isContiguous
}

func (g *Group) truncateThrough(last ids.EntryID) {
	if last.Index >= g.lastIndex() {
		g.slots = nil
	} else {
		droppedCount := last.Index - g.truncated.Index
		clear(g.slots[:droppedCount])
		g.slots = g.slots[droppedCount:]
	}
	g.truncated = last
}

// entryRun names the entries of one mutation.
type entryRun struct {
	group      *Group
	sequence   uint64
	firstIndex ids.Index
	count      int
}

func newEntryRun(group *Group, m *mutation) entryRun {
	return entryRun{group, m.sequence, ids.Index(m.entries[0].GetIndex()), len(m.entries)}
}

// updateSlots calls update for each entry of the run that is still live.
func (r entryRun) updateSlots(update func(indexInRun int, s *slot)) {
	r.group.mu.Lock()
	defer r.group.mu.Unlock()
	for i := range r.count {
		if s := r.group.getSlot(r.firstIndex + ids.Index(i)); s != nil && s.sequence == r.sequence {
			update(i, s)
		}
	}
}

// setLocation records that the run's data is in segment, at extents from baseOffset.
func (r entryRun) setLocation(segment *segment, baseOffset int64, extents []extent) {
	r.updateSlots(func(i int, s *slot) {
		s.segment, s.extent = segment, extents[i]
		s.extent.offset += baseOffset
	})
}

func (r entryRun) evictFromCache() { r.updateSlots(func(_ int, s *slot) { s.cached = nil }) }

// segmentNumber never decreases along a group's slots.
func (s *slot) segmentNumber() segmentNumber {
	if s.segment == nil {
		return math.MaxUint64
	}
	return s.segment.number
}

// getFirstSegment returns the oldest segment that g pins, but at most limit.
func (g *Group) getFirstSegment(limit segmentNumber) segmentNumber {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.slots) == 0 {
		return limit
	}
	return min(limit, g.slots[0].segmentNumber())
}

// findLastIndexBefore returns the last live entry in a segment below limit.
func (g *Group) findLastIndexBefore(limit segmentNumber) (index ids.Index, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	count := sort.Search(len(g.slots), func(i int) bool { return g.slots[i].segmentNumber() >= limit })
	return g.truncated.Index + ids.Index(count), count > 0
}

// appendCheckpoint appends a mutation that restates all of g but its entries.
func (g *Group) appendCheckpoint(mutations []mutation) []mutation {
	g.mu.Lock()
	defer g.mu.Unlock()
	m := mutation{shard: g.shard, metadata: g.metadata}
	if g.hardState != (HardState{}) {
		m.hardState = new(g.hardState)
	}
	if g.truncated != (ids.EntryID{}) {
		m.truncate = new(g.truncated)
	}
	if m.metadata == nil && m.hardState == nil && m.truncate == nil {
		return mutations
	}
	return append(mutations, m)
}
