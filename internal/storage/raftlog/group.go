package raftlog

import (
	"bytes"
	"fmt"
	"iter"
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

func (s *slot) getByteCount() int64 {
	if s.cached != nil {
		return getEntryBytes(s.cached)
	}
	return int64(s.extent.length) + entryOverheadBytes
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
	truncated ids.EntryID // the entry before the first live one
	// The first packedCount live entries have left the cache, and are in packed. slots has the others.
	packed      packedIndex
	packedCount ids.Index
	slots       []slot
	sequence    uint64 // of the last mutation
	endBytes    int64  // running total of entry sizes, from an arbitrary origin
	moves       []entryMove

	// droppedChecksum is that of droppedEntry, the last one that a truncation has dropped in this process or its replay.
	droppedEntry    ids.EntryID
	droppedChecksum uint32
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

func (g *Group) isEmpty() bool {
	return g.Metadata() == nil && g.HardState() == HardState{} && g.LastEntry() == ids.EntryID{}
}

// BytesAfter returns the size of the live entries with an index above index.
func (g *Group) BytesAfter(index ids.Index) int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.countBytesAfter(index)
}

// countBytesAfter requires g.mu.
func (g *Group) countBytesAfter(index ids.Index) int64 {
	for _, s := range g.iterateSlots(min(index, g.lastIndex()) + 1) {
		return g.endBytes - s.bytesBefore
	}
	return 0
}

// getIndexBytes includes the quarter by which append grows an array.
func (g *Group) getIndexBytes() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	arrayBytes := uintptr(len(g.slots))*unsafe.Sizeof(slot{}) + uintptr(len(g.packed.blocks))*unsafe.Sizeof(slotBlock{})
	return int64(arrayBytes)*5/4 + g.packed.encodedBytes
}

// The next six methods require g.mu.

func (g *Group) lastPackedIndex() ids.Index { return g.truncated.Index + g.packedCount }

func (g *Group) lastIndex() ids.Index { return g.lastPackedIndex() + ids.Index(len(g.slots)) }

// getSlot returns nil unless the entry at index is in g.slots.
func (g *Group) getSlot(index ids.Index) *slot {
	if index <= g.lastPackedIndex() || index > g.lastIndex() {
		return nil
	}
	return &g.slots[index-g.lastPackedIndex()-1]
}

// iterateSlots yields the slots of the live entries from the index low on.
func (g *Group) iterateSlots(low ids.Index) iter.Seq2[ids.Index, slot] {
	return func(yield func(ids.Index, slot) bool) {
		if low <= g.lastPackedIndex() {
			for index, s := range g.packed.iterateFrom(max(low, g.truncated.Index+1)) {
				if !yield(index, s) {
					return
				}
			}
		}
		for index := max(low, g.lastPackedIndex()+1); index <= g.lastIndex() && yield(index, *g.getSlot(index)); {
			index++
		}
	}
}

// getEntryID requires an index in [g.truncated.Index, g.lastIndex()].
func (g *Group) getEntryID(index ids.Index) ids.EntryID {
	switch {
	case index == g.truncated.Index:
		return g.truncated
	case index <= g.lastPackedIndex():
		return ids.EntryID{Term: g.packed.findBlock(index).term, Index: index}
	}
	return ids.EntryID{Term: g.getSlot(index).term, Index: index}
}

// dropEntries empties the log, which continues after last.
func (g *Group) dropEntries(last ids.EntryID) {
	g.truncated, g.packed, g.packedCount, g.slots = last, packedIndex{}, 0, nil
}

// applyWrite applies write and returns its stored form. It panics if write
// would leave a gap in the log, which is a bug in the caller.
func (g *Group) applyWrite(write *Write) mutation {
	m := mutation{
		shard:          write.Shard,
		moveTo:         write.MoveTo,
		clear:          write.Clear,
		deleteMetadata: write.DeleteMetadata,
		metadata:       bytes.Clone(write.Metadata),
		reset:          clonePointer(write.Reset),
		entries:        append([]*raftpb.Entry(nil), write.Entries...),
		hardState:      clonePointer(write.HardState),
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
	if m.moveTo != 0 {
		g.moveEntries(g.log.getGroup(m.moveTo))
	}
	if m.clear {
		g.hardState = HardState{}
		g.dropEntries(ids.EntryID{})
	}
	if m.deleteMetadata || m.metadata != nil {
		g.metadata = m.metadata
	}
	if m.reset != nil {
		g.dropEntries(*m.reset)
	}
	isContiguous = true
	for i, entry := range m.entries {
		isContiguous = g.prepareAppend(ids.Index(entry.GetIndex()), i == 0) && isContiguous
		g.slots = append(g.slots, slot{
			term: ids.Term(entry.GetTerm()), entryType: entry.GetType(),
			sequence: m.sequence, bytesBefore: g.endBytes, cached: entry,
		})
		g.endBytes += getEntryBytes(entry)
	}
	for i, block := range m.listBlocks() {
		g.prepareAppend(block.firstIndex, i == 0)
		g.appendBlock(block)
	}
	if m.hardState != nil {
		g.hardState = *m.hardState
	}
	if m.truncate != nil && m.truncate.Index >= g.truncated.Index {
		g.truncateThrough(*m.truncate)
	}
	return isContiguous
}

// prepareAppend makes the log end just before index, and reports whether that left no gap.
func (g *Group) prepareAppend(index ids.Index, mayReplace bool) (isContiguous bool) {
	if mayReplace && index > g.truncated.Index && index <= g.lastIndex() {
		g.dropSuffix(index)
	} else if index != g.lastIndex()+1 {
		g.dropEntries(ids.EntryID{Index: index - 1})
		return false
	}
	return true
}

// appendBlock requires that g.slots is empty, as in a replay.
func (g *Group) appendBlock(block slotBlock) {
	block.sequence, block.startBytes, block.endBytes = g.sequence, g.endBytes, g.endBytes+block.endBytes-block.startBytes
	g.packed.blocks, g.packed.encodedBytes = append(g.packed.blocks, block), g.packed.encodedBytes+int64(len(block.encoded))
	g.packedCount, g.endBytes = block.lastIndex-g.truncated.Index, block.endBytes
}

// dropSuffix drops the entries from the live one at low on.
func (g *Group) dropSuffix(low ids.Index) {
	for _, s := range g.iterateSlots(low) {
		g.endBytes = s.bytesBefore
		break
	}
	switch {
	case low == g.truncated.Index+1:
		g.dropEntries(g.truncated)
	case low <= g.lastPackedIndex():
		g.packed.dropFrom(low)
		g.packedCount, g.slots = low-g.truncated.Index-1, nil
	default:
		keptCount := low - g.lastPackedIndex() - 1
		clear(g.slots[keptCount:])
		g.slots = g.slots[:keptCount]
	}
}

func (g *Group) truncateThrough(last ids.EntryID) {
	g.retainChecksum(last)
	if last.Index >= g.lastIndex() {
		g.dropEntries(last)
		return
	}
	lastPacked := max(g.lastPackedIndex(), last.Index)
	g.packed.dropThrough(last.Index)
	g.dropFirstSlots(int(lastPacked - g.lastPackedIndex()))
	g.truncated, g.packedCount = last, lastPacked-last.Index
}

func (g *Group) dropFirstSlots(count int) {
	if clear(g.slots[:count]); count < len(g.slots) {
		g.slots = g.slots[count:]
	} else {
		g.slots = nil
	}
}

// packEvictedSlots requires g.mu.
func (g *Group) packEvictedSlots() {
	count := 0
	for ; count < len(g.slots) && g.slots[count].cached == nil; count++ {
		g.packedCount++
		g.packed.appendSlot(g.lastPackedIndex(), g.slots[count])
	}
	g.dropFirstSlots(count)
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
	owner := r.lockOwner()
	defer owner.mu.Unlock()
	for i := range r.count {
		if s := owner.getSlot(r.firstIndex + ids.Index(i)); s != nil && s.sequence == r.sequence {
			update(i, s)
		}
	}
	owner.packEvictedSlots()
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
	for _, s := range g.iterateSlots(0) {
		return min(limit, s.segmentNumber())
	}
	return limit
}

// findLastIndexBefore requires g.mu, and returns the last live entry in a segment below limit.
func (g *Group) findLastIndexBefore(limit segmentNumber) (index ids.Index, ok bool) {
	count := sort.Search(len(g.slots), func(i int) bool { return g.slots[i].segmentNumber() >= limit })
	if count > 0 {
		return g.lastPackedIndex() + ids.Index(count), true
	}
	if count = g.packed.countBlocksBelow(limit); count > 0 {
		return g.packed.blocks[count-1].lastIndex, true
	}
	return g.truncated.Index, false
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
