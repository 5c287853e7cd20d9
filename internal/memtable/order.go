package memtable

import (
	"bytes"
	"slices"
	"sync"
)

// RunKeyCount is the number of keys that are sorted together. Their rows fit
// in a core's cache.
const RunKeyCount = 8192

// order holds the first row of every key up to last, in sorted runs.
type order struct {
	mu   sync.Mutex
	last Position
	runs [][]Position // immutable: a change replaces the outer slice
}

// Sort orders the keys that no earlier call has ordered. A Cursor does so on
// demand; calling Sort in the background bounds that delay.
func (v View) Sort() { v.sortRuns() }

func (v View) sortRuns() [][]Position {
	o := &v.Table.order
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.last >= v.Last {
		return o.runs
	}
	runs := slices.Clone(o.runs)
	var pending []Position
	for position := range v.walkNewKeys(o.last) {
		if pending = append(pending, position); len(pending) == RunKeyCount {
			runs, pending = v.Table.appendRun(runs, pending), nil
		}
	}
	if len(pending) > 0 {
		runs = v.Table.appendRun(runs, pending)
	}
	o.last, o.runs = v.Last, runs
	return runs
}

// appendRun sorts run and appends it to runs. Frequent scans produce short
// runs, which it merges like the digits of a binary counter.
func (t *Table) appendRun(runs [][]Position, run []Position) [][]Position {
	slices.SortFunc(run, t.compareKeys)
	for len(runs) > 0 {
		last := runs[len(runs)-1]
		if len(last) > 2*len(run) || len(last) > RunKeyCount/2 {
			break
		}
		runs, run = runs[:len(runs)-1], t.mergeRuns(last, run)
	}
	return append(runs, run)
}

func (t *Table) compareKeys(a, b Position) int {
	return bytes.Compare(t.loadRow(a).key(), t.loadRow(b).key())
}

func (t *Table) mergeRuns(a, b []Position) []Position {
	merged := make([]Position, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if t.compareKeys(a[0], b[0]) > 0 {
			a, b = b, a
		}
		merged, a = append(merged, a[0]), a[1:]
	}
	return append(append(merged, a...), b...)
}

// Cursor iterates in key order over the union of several views.
type Cursor struct {
	views []View
	end   []byte
	heap  []runCursor // a min-heap by key
}

type runCursor struct {
	key       []byte // the key at positions[0]
	table     *Table
	positions []Position
}

// NewCursor returns a cursor over the keys in [start, end). Where views share
// a key, the view with the lowest index supplies the value.
func NewCursor(views []View, start, end []byte) *Cursor {
	c := &Cursor{views: views, end: end}
	for _, view := range views {
		for _, run := range view.sortRuns() {
			index, _ := slices.BinarySearchFunc(run, start, func(position Position, start []byte) int {
				return bytes.Compare(view.Table.loadRow(position).key(), start)
			})
			if index < len(run) {
				c.heap = append(c.heap, runCursor{view.Table.loadRow(run[index]).key(), view.Table, run[index:]})
			}
		}
	}
	for index := len(c.heap)/2 - 1; index >= 0; index-- {
		c.siftDown(index)
	}
	return c
}

// Next returns the next row, or a nil key after the last row.
func (c *Cursor) Next() (key, value []byte) {
	for len(c.heap) > 0 && bytes.Compare(c.heap[0].key, c.end) < 0 {
		key = c.heap[0].key
		for c.advanceMinimum(); len(c.heap) > 0 && bytes.Equal(c.heap[0].key, key); {
			c.advanceMinimum()
		}
		// A run may hold keys that are newer than every view.
		if value, found := Get(c.views, key); found {
			return key, value
		}
	}
	return nil, nil
}

// Get returns the value of key in the first of views that has it.
func Get(views []View, key []byte) (value []byte, found bool) {
	for _, view := range views {
		if value, found = view.Get(key); found {
			break
		}
	}
	return value, found
}

func (c *Cursor) advanceMinimum() {
	minimum := &c.heap[0]
	if minimum.positions = minimum.positions[1:]; len(minimum.positions) > 0 {
		minimum.key = minimum.table.loadRow(minimum.positions[0]).key()
	} else {
		*minimum, c.heap = c.heap[len(c.heap)-1], c.heap[:len(c.heap)-1]
	}
	c.siftDown(0)
}

func (c *Cursor) siftDown(index int) {
	for child := 2*index + 1; child < len(c.heap); index, child = child, 2*child+1 {
		if child+1 < len(c.heap) && bytes.Compare(c.heap[child+1].key, c.heap[child].key) < 0 {
			child++
		}
		if bytes.Compare(c.heap[index].key, c.heap[child].key) <= 0 {
			return
		}
		c.heap[index], c.heap[child] = c.heap[child], c.heap[index]
	}
}
