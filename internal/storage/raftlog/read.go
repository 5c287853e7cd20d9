package raftlog

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

// One read covers neighboring entries, up to these limits.
const (
	maxReadGapBytes = 2 * blockBytes
	maxReadBytes    = 1 << 20
)

// FirstIndex implements raft.Storage.
func (g *Group) FirstIndex() (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return uint64(g.truncated.Index) + 1, nil
}

// LastIndex implements raft.Storage.
func (g *Group) LastIndex() (uint64, error) { return uint64(g.LastEntry().Index), nil }

// Term implements raft.Storage. It does no I/O.
func (g *Group) Term(index uint64) (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case ids.Index(index) < g.truncated.Index:
		return 0, raft.ErrCompacted
	case ids.Index(index) > g.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return uint64(g.getEntryID(ids.Index(index)).Term), nil
}

// IsEvicted reports whether the log has the entry at index on disk only.
func (g *Group) IsEvicted(index ids.Index) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return index > g.truncated.Index && index <= g.lastIndex() && (index <= g.lastPackedIndex() || g.getSlot(index).cached == nil)
}

// ListChanges returns the indexes of the live configuration changes in (after, through]. It does no I/O.
func (g *Group) ListChanges(after, through ids.Index) (indexes []ids.Index) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for index, s := range g.iterateSlots(after + 1) {
		if index > through {
			break
		}
		if s.entryType == raftpb.EntryConfChangeV2 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// Entries implements raft.Storage. The caller owns the returned slice. Entries
// that left the cache are read from disk. If one is damaged, the error matches ErrCorrupt,
// and its segment is repaired as after ScrubSegment. After any other failed read, the log fails.
func (g *Group) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	for {
		entries, uncached, err := g.collectEntries(ids.Index(low), ids.Index(high), maxBytes)
		if err != nil {
			return nil, err
		}
		failed, err := readEntries(low, uncached, entries)
		if isDamage(err) { // The repair costs held entries, so a second read must confirm the damage.
			failed, err = readEntries(low, uncached, entries)
		}
		switch {
		case err == nil:
			return entries, nil
		case errors.Is(err, errSegmentFreed):
			// The entries were dropped meanwhile. The next attempt sees how.
		case errors.Is(err, ErrClosed):
			return nil, err
		case isDamage(err):
			if g.log.segments.markDamaged(failed) {
				g.log.options.Logger.Error("a read has found damage in the raft log; dropping the log through that segment", "shard", g.shard, "error", err)
			}
			if !errors.Is(err, ErrCorrupt) {
				err = fmt.Errorf("%w: %w", ErrCorrupt, err)
			}
			return nil, fmt.Errorf("shard %d: %w", g.shard, err)
		default:
			err = fmt.Errorf("shard %d: %w", g.shard, err)
			g.log.fail(err)
			return nil, err
		}
	}
}

// collectEntries returns the cached entries, with nil in place of the others,
// and the slots of those others.
func (g *Group) collectEntries(low, high ids.Index, maxBytes uint64) (entries []*raftpb.Entry, uncached []uncachedSlot, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case low <= g.truncated.Index:
		return nil, nil, raft.ErrCompacted
	case high > g.lastIndex()+1:
		return nil, nil, raft.ErrUnavailable
	case low >= high:
		return nil, nil, nil
	}
	var byteCount uint64
	for index, s := range g.iterateSlots(low) {
		if byteCount += uint64(s.getByteCount()); index >= high || index > low && byteCount > maxBytes {
			break
		}
		if entries = append(entries, s.cached); s.cached == nil {
			uncached = append(uncached, uncachedSlot{s, index})
		}
	}
	return entries, uncached, nil
}

type uncachedSlot struct {
	slot
	index ids.Index
}

// readEntries reads slots into entries, whose first element has the index low.
func readEntries(low uint64, slots []uncachedSlot, entries []*raftpb.Entry) (failed *segment, _ error) {
	for len(slots) > 0 {
		segment, start := slots[0].segment, slots[0].extent.offset
		count := 1
		for count < len(slots) && slots[count].segment == segment &&
			slots[count].extent.offset-slots[count-1].extent.end() <= maxReadGapBytes &&
			slots[count].extent.end()-start <= maxReadBytes {
			count++
		}
		buffer := make([]byte, slots[count-1].extent.end()-start)
		if err := segment.readAt(buffer, start); err != nil {
			return segment, err
		}
		for _, s := range slots[:count] {
			data := buffer[s.extent.offset-start:][:s.extent.length]
			if computeChecksum(data) != s.extent.checksum {
				return segment, fmt.Errorf("%w: entry %d at offset %d of segment %s has a wrong checksum",
					ErrCorrupt, s.index, s.extent.offset, segment.number)
			}
			entries[uint64(s.index)-low] = newEntry(uint64(s.index), uint64(s.term), s.entryType, data)
		}
		slots = slots[count:]
	}
	return nil, nil
}

// VerifyEntries returns the error of a read of the live entries after index. It blocks.
func (g *Group) VerifyEntries(after ids.Index) error {
	for last := g.LastEntry().Index; after < last; {
		entries, err := g.Entries(uint64(after)+1, uint64(last)+1, maxReadBytes)
		if err != nil {
			return err
		}
		after += ids.Index(len(entries))
	}
	return nil
}
