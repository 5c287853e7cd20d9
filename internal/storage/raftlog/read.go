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
	return index > g.truncated.Index && index <= g.lastIndex() && g.slots[index-g.truncated.Index-1].cached == nil
}

// ListChanges returns the indexes of the live configuration changes in (after, through]. It does no I/O.
func (g *Group) ListChanges(after, through ids.Index) (indexes []ids.Index) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for index := max(after, g.truncated.Index) + 1; index <= min(through, g.lastIndex()); index++ {
		if g.getSlot(index).entryType == raftpb.EntryConfChangeV2 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// Entries implements raft.Storage. The caller owns the returned slice. Entries
// that left the cache are read from disk; if that fails, the log fails and
// Entries returns the cause.
func (g *Group) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	for {
		entries, uncached, err := g.collectEntries(ids.Index(low), ids.Index(high), maxBytes)
		if err != nil {
			return nil, err
		}
		switch err := readEntries(low, uncached, entries); {
		case err == nil:
			return entries, nil
		case errors.Is(err, errSegmentFreed):
			// The entries were dropped meanwhile. The next attempt sees how.
		case errors.Is(err, ErrClosed):
			return nil, err
		default:
			err = fmt.Errorf("shard %d: %w", g.shard, err)
			g.log.fail(err)
			return nil, err
		}
	}
}

// collectEntries returns the cached entries, with nil in place of the others,
// and the slots of a prefix that includes all those others.
func (g *Group) collectEntries(low, high ids.Index, maxBytes uint64) (entries []*raftpb.Entry, uncached []slot, err error) {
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
	slots := g.slots[low-g.truncated.Index-1:]
	count := 1
	for ; count < int(high-low); count++ {
		endBytes := g.endBytes
		if count+1 < len(slots) {
			endBytes = slots[count+1].bytesBefore
		}
		if uint64(endBytes-slots[0].bytesBefore) > maxBytes {
			break
		}
	}
	entries = make([]*raftpb.Entry, count)
	uncachedCount := 0
	for i := range entries {
		if entries[i] = slots[i].cached; entries[i] == nil {
			uncachedCount = i + 1
		}
	}
	// The cache evicts in append order, so every slot of this prefix is on disk.
	return entries, append(uncached, slots[:uncachedCount]...), nil
}

// readEntries reads slots, the first of which has the given index, into entries.
func readEntries(index uint64, slots []slot, entries []*raftpb.Entry) error {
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
			return err
		}
		for i, s := range slots[:count] {
			data := buffer[s.extent.offset-start:][:s.extent.length]
			if computeChecksum(data) != s.extent.checksum {
				return fmt.Errorf("%w: entry %d at offset %d of segment %s has a wrong checksum",
					ErrCorrupt, index, s.extent.offset, segment.number)
			}
			entries[i] = newEntry(index, uint64(s.term), s.entryType, data)
			index++
		}
		slots, entries = slots[count:], entries[count:]
	}
	return nil
}
