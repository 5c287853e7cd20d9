package memtable

import (
	"bytes"

	"github.com/finchline/splitkv/internal/platform/prefetch"
)

// maxPrefetchedBytes is the length after which the processor prefetches a value by itself.
const maxPrefetchedBytes = 512

// Cursor iterates in key order over the union of several views, without the rows that a deleted span hides.
type Cursor struct {
	views []View
	end   []byte
	heap  []*runCursor // a min-heap by key, then newest first

	lastKey    []byte
	batch      []cursorRow // the rows of batchArray that Next has not returned
	batchArray [batchRowCount]cursorRow
	// loaded follows batch.
	loaded loadedRows
	// These order the insertions of the last two rows that Next has returned.
	previousOrder, lastOrder uint64
}

// runCursor has either positions or loaded.
type runCursor struct {
	key       []byte // the key at positions[0], or at rowIndex in loaded[0]
	positions []position
	loaded    loadedRuns
	rowIndex  int
	viewIndex int
}

type cursorRow struct {
	key         []byte
	version     version
	keyPosition position
}

// NewCursor returns a cursor over the keys in [start, end). Where views share
// a key, the view with the lowest index supplies the value.
func NewCursor(views []View, start, end []byte) *Cursor {
	c := &Cursor{views: views, end: end}
	for viewIndex, view := range views {
		view.visitRuns(start, end, func(run []position) {
			if len(run) == 0 {
				return
			}
			if key := view.table.loadKey(run[0]); bytes.Compare(key, end) < 0 {
				c.heap = append(c.heap, &runCursor{key: key, positions: run, viewIndex: viewIndex})
			}
		})
		if len(view.loaded) > 0 {
			run := &runCursor{loaded: view.loaded, viewIndex: viewIndex}
			if run.seekLoaded(start); run.key != nil {
				c.heap = append(c.heap, run)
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
	rows := &c.loaded
	if len(c.batch) == 0 && rows.index == rows.endIndex {
		c.fillBatch()
	}
	if len(c.batch) > 0 {
		row := c.batch[0]
		c.batch, c.previousOrder, c.lastOrder = c.batch[1:], c.lastOrder, getInsertionOrder(row.keyPosition)
		return row.key, getPayload(row.version)
	}
	if rows.index == rows.endIndex {
		return nil, nil
	}
	index := rows.index
	rows.index, c.previousOrder, c.lastOrder = index+1, c.lastOrder, rows.run.insertionOrder+uint64(index)
	return rows.run.getKey(index), rows.run.getValue(index)
}

// IsInInsertionOrder reports whether the last key of Next was inserted after the one before. It is arbitrary for keys of two views.
func (c *Cursor) IsInInsertionOrder() bool { return c.lastOrder > c.previousOrder }

func (c *Cursor) fillBatch() {
	batch := c.batchArray[:0]
	for len(batch) < batchRowCount && len(c.heap) > 0 && bytes.Compare(c.heap[0].key, c.end) < 0 {
		minimum := c.heap[0]
		if len(minimum.positions) == 0 {
			if c.loaded = c.takeLoadedRows(); minimum.key == nil {
				c.removeMinimum()
			}
			if c.siftDown(0); c.loaded.index < c.loaded.endIndex {
				break
			}
			continue
		}
		view := &c.views[minimum.viewIndex]
		stepCount := 1
		// A run may hold keys that are newer than its view.
		if p := minimum.positions[0]; p <= view.lastKey && !bytes.Equal(minimum.key, c.lastKey) {
			c.lastKey = minimum.key
			newest := view.findVersion(view.table.keys.load(p))
			if hiddenCount := c.countHiddenKeys(minimum, newest); hiddenCount > 0 {
				stepCount = hiddenCount
			} else {
				batch = append(batch, cursorRow{minimum.key, view.table.versions.load(newest), p})
			}
		}
		if len(minimum.positions) > prefetchDistance {
			view.table.prefetchKey(minimum.positions[prefetchDistance])
		}
		if minimum.positions = minimum.positions[stepCount:]; len(minimum.positions) > 0 {
			minimum.key = view.table.loadKey(minimum.positions[0])
		} else {
			c.removeMinimum()
		}
		c.siftDown(0)
	}
	// Values in key order are scattered in memory. Here their misses overlap.
	for _, row := range batch {
		prefetch.Value(&row.version[0])
	}
	for _, row := range batch {
		value := getPayload(row.version)
		prefetch.Bytes(value[:min(len(value), maxPrefetchedBytes)])
	}
	c.batch = batch
}

// countHiddenKeys returns how many of the first keys of run to skip because of a deleted span. newest is the version of the first.
func (c *Cursor) countHiddenKeys(run *runCursor, newest position) int {
	for index := range run.viewIndex + 1 {
		switch span := c.views[index].deleted.findSpan(run.key); {
		case span == nil:
		case index < run.viewIndex || !span.hasLaterRows.Load():
			return c.views[run.viewIndex].table.countKeysBefore(run.positions, span.End)
		case newest <= span.lastVersion:
			return 1
		}
	}
	return 0
}

func (c *Cursor) removeMinimum() { c.heap[0], c.heap = c.heap[len(c.heap)-1], c.heap[:len(c.heap)-1] }

func (c *Cursor) siftDown(index int) {
	for child := 2*index + 1; child < len(c.heap); index, child = child, 2*child+1 {
		if child+1 < len(c.heap) && c.heap[child+1].precedes(c.heap[child]) {
			child++
		}
		if c.heap[index].precedes(c.heap[child]) {
			return
		}
		c.heap[index], c.heap[child] = c.heap[child], c.heap[index]
	}
}

func (r *runCursor) precedes(other *runCursor) bool {
	order := bytes.Compare(r.key, other.key)
	return order < 0 || order == 0 && (r.viewIndex < other.viewIndex || r.viewIndex == other.viewIndex && len(r.positions) > 0)
}
