package memtable

import (
	"bytes"
	"slices"
	"sort"
	"unsafe"

	"github.com/finchline/splitkv/internal/base/keys"
)

// Run holds rows with ascending keys, as a load writes them. A table keeps it
// as it is, so those rows need no index and no sort. See journal/sorted-import.md.
type Run struct {
	data []byte
	// offsets has the start of each row's key and of its value, and then the length of data.
	offsets []uint32
	// insertionOrder is that of the first row; see Cursor.IsInInsertionOrder.
	insertionOrder uint64
}

// NewRun returns an empty run with room for rowCount rows, whose keys and values take byteCount.
func NewRun(rowCount, byteCount int) *Run {
	return &Run{data: make([]byte, 0, byteCount), offsets: make([]uint32, 1, 2*rowCount+1)}
}

// Append copies a row, whose key must be above the last.
func (r *Run) Append(key, value []byte) {
	r.data = append(append(r.data, key...), value...)
	r.offsets = append(r.offsets, uint32(len(r.data)-len(value)), uint32(len(r.data)))
}

// GetRowCount returns the number of calls of Append.
func (r *Run) GetRowCount() int { return len(r.offsets) / 2 }

func (r *Run) getKey(index int) []byte {
	end := r.offsets[2*index+1]
	return r.data[r.offsets[2*index]:end:end]
}

func (r *Run) getValue(index int) []byte {
	end := r.offsets[2*index+2]
	return r.data[r.offsets[2*index+1]:end:end]
}

func (r *Run) getLastKey() []byte { return r.getKey(r.GetRowCount() - 1) }

func (r *Run) countKeysBefore(key []byte) int {
	return sort.Search(r.GetRowCount(), func(index int) bool { return bytes.Compare(r.getKey(index), key) >= 0 })
}

// loadedRuns is immutable, ascending and disjoint. Its rows are older than the table's versions of their keys, and than its deleted spans.
type loadedRuns []*Run

// skipTo returns the runs whose last key is at or after key.
func (l loadedRuns) skipTo(key []byte) loadedRuns {
	return l[sort.Search(len(l), func(index int) bool { return bytes.Compare(l[index].getLastKey(), key) >= 0 }):]
}

func (l loadedRuns) findValue(key []byte) (value []byte, found bool) {
	if rest := l.skipTo(key); len(rest) > 0 && bytes.Compare(rest[0].getKey(0), key) <= 0 {
		if index := rest[0].countKeysBefore(key); bytes.Equal(rest[0].getKey(index), key) {
			return rest[0].getValue(index), true
		}
	}
	return nil, false
}

func (l loadedRuns) countKeys(span keys.Span) (keyCount int) {
	for _, run := range l.skipTo(span.Start) {
		if bytes.Compare(run.getKey(0), span.End) >= 0 {
			break
		}
		keyCount += run.countKeysBefore(span.End) - run.countKeysBefore(span.Start)
	}
	return keyCount
}

// PutRun has the effect of a Put of each row of run, which must not be empty, and must not change afterwards.
// It takes time in proportion to the table's runs.
func (t *Table) PutRun(run *Run) {
	later := t.loaded.skipTo(run.getKey(0))
	if len(later) > 0 && bytes.Compare(later[0].getKey(0), run.getLastKey()) <= 0 || t.hasEarlierWrite(run) {
		for index := range run.GetRowCount() {
			t.Put(run.getKey(index), run.getValue(index))
		}
		return
	}
	run.insertionOrder = getInsertionOrder(t.keys.last) + uint64(t.loadedRowCount) + 1
	t.loaded = slices.Concat(t.loaded[:len(t.loaded)-len(later)], loadedRuns{run}, later)
	t.loadedRowCount += run.GetRowCount()
	t.loadedBytes += int64(cap(run.data) + 4*cap(run.offsets) + int(unsafe.Sizeof(*run)))
}

// hasEarlierWrite reports whether a version or a deleted span may hide a row of run.
func (t *Table) hasEarlierWrite(run *Run) bool {
	if spans := t.deleted.skipTo(run.getKey(0)); len(spans) > 0 && bytes.Compare(spans[0].Start, run.getLastKey()) <= 0 {
		return true
	}
	if t.indexBatch(); t.keyCount == 0 {
		return false
	}
	slots := *t.slots.Load()
	for index := range run.GetRowCount() {
		key := run.getKey(index)
		if _, entry := t.findKey(slots, hashKey(key), key); entry != nil {
			return true
		}
	}
	return false
}

// getInsertionOrder leaves room for the rows of the runs that follow the key at p.
func getInsertionOrder(p position) uint64 { return uint64(p) << 32 }

// loadedRows are the rows of run from index up to endIndex.
type loadedRows struct {
	run             *Run
	index, endIndex int
}

// seekLoaded moves r to its first loaded row at or after key. It sets r.key to nil if there is none.
func (r *runCursor) seekLoaded(key []byte) {
	if r.loaded, r.key = r.loaded.skipTo(key), nil; len(r.loaded) > 0 {
		r.rowIndex = r.loaded[0].countKeysBefore(key)
		r.key = r.loaded[0].getKey(r.rowIndex)
	}
}

// takeLoadedRows advances the minimum, which has loaded runs, as far as one search can tell what precedes every other row.
func (c *Cursor) takeLoadedRows() (rows loadedRows) {
	minimum, limit := c.heap[0], c.end
	for _, other := range c.heap[1:min(len(c.heap), 3)] {
		if bytes.Compare(other.key, limit) < 0 {
			limit = other.key
		}
	}
	for _, view := range c.views[:minimum.viewIndex+1] {
		switch spans := view.deleted.skipTo(minimum.key); {
		case len(spans) == 0:
		case bytes.Compare(spans[0].Start, minimum.key) <= 0:
			minimum.seekLoaded(spans[0].End)
			return loadedRows{}
		case bytes.Compare(spans[0].Start, limit) < 0:
			limit = spans[0].Start
		}
	}
	run := minimum.loaded[0]
	// An older view may have the first key too.
	rows = loadedRows{run, minimum.rowIndex, max(run.countKeysBefore(limit), minimum.rowIndex+1)}
	if bytes.Equal(minimum.key, c.lastKey) {
		rows.index++
	}
	c.lastKey = run.getKey(rows.endIndex - 1)
	if minimum.rowIndex = rows.endIndex; minimum.rowIndex == run.GetRowCount() {
		minimum.loaded, minimum.rowIndex = minimum.loaded[1:], 0
	}
	if minimum.key = nil; len(minimum.loaded) > 0 {
		minimum.key = minimum.loaded[0].getKey(minimum.rowIndex)
	}
	return rows
}
