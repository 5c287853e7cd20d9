package txntable

import (
	"encoding/binary"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// HasWriteGuards reports whether a restore into an empty cluster is unfinished, or was abandoned.
func (t *Table) HasWriteGuards() bool { return t != nil && len(t.guards) > 0 }

// CountWriteGuards returns the number of ranges into which writes have divided the guards.
func (t *Table) CountWriteGuards() int { return len(t.guards) }

// ListWriteGuards returns the guards that overlap keyRange, in order. The result must not be changed.
func (t *Table) ListWriteGuards(keyRange keys.Range) []*statepb.WriteGuard {
	first, end := findOverlapping(t.guards, keyRange)
	return t.guards[first:end:end]
}

// IsWrittenSinceGuard reports whether key may have been written since the restore began to which the mark with markID belongs.
func (t *Table) IsWrittenSinceGuard(key, markID []byte) bool {
	const restoreIDBytes = 8
	if !t.HasWriteGuards() || len(markID) < restoreIDBytes {
		return false
	}
	first, _ := findOverlapping(t.guards, keys.Range{Start: key, End: key})
	if first == len(t.guards) {
		return false
	}
	guard := t.guards[first]
	return guard.IsWritten && guard.RestoreId == binary.BigEndian.Uint64(markID) && guard.Range().Contains(key)
}

// ListUndoneWrites returns copies of the entries' parts in keyRange, in order. Some may have expired.
func (t *Table) ListUndoneWrites(keyRange keys.Range) []*statepb.UndoneWrites {
	return clipElements(t.undone, keyRange)
}
