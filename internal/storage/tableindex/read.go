package tableindex

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/finchline/splitkv/internal/platform/prefetch"
)

// Get calls visit if a table has key, with a nil value for a deletion. The value
// is valid only during the call. If ok is false, the caller must ask Pebble.
func (x *Index) Get(key []byte, visit func(value []byte)) (ok bool) {
	p, tables := newProbe(xxhash.Sum64(key)), x.intervals[x.findInterval(key)].tables
	for _, t := range tables {
		if loaded := t.loaded.Load(); loaded != nil {
			_, line := loaded.filter.findLine(&p)
			prefetch.Value(line)
		}
	}
	var counts accessCounts
	defer x.loader.pages.recordAccesses(&counts)
	for _, t := range tables {
		loaded := t.load(x.directory)
		if loaded == nil {
			return false
		}
		mayContain, err := x.probeFilter(t, &p, &counts)
		if err != nil {
			return false
		}
		if mayContain {
			found, err := x.getFromTable(t, key, visit, &counts)
			if _, line := loaded.filter.findLine(&p); line == nil {
				loaded.filter.recordResult(found)
			}
			if found || err != nil {
				return err == nil
			}
		}
		if len(loaded.tombstones) > 0 {
			if _, isDeleted := loaded.tombstones.findNext(key); isDeleted {
				break
			}
		}
	}
	return true
}

// probeFilter requires that t is loaded.
func (x *Index) probeFilter(t *table, p *probe, counts *accessCounts) (mayContain bool, err error) {
	filter := &t.loaded.Load().filter
	page, line := filter.findLine(p)
	switch {
	case line != nil:
		counts.hitCount++
		mayContain = p.findMissingBits(line) == 0
	case filter.isKeyExpected():
		return true, nil
	default:
		counts.missCount++
		cursor := x.newCursor(t)
		mayContain, err = filter.probeFile(p, &cursor.pageReader, &x.loader.pages)
		cursor.release()
		if !mayContain {
			filter.recordResult(false)
		}
	}
	if !mayContain { // only then has the page saved a read
		page.recordUse()
	}
	return mayContain, err
}

func (x *Index) getFromTable(t *table, key []byte, visit func(value []byte), counts *accessCounts) (found bool, err error) {
	cursor := x.newCursor(t)
	defer cursor.release()
	err = cursor.seek(key)
	counts.add(cursor.handles.counts)
	if err != nil || !bytes.Equal(cursor.key, key) {
		return false, err
	}
	value, err := cursor.getValue()
	if err == nil {
		visit(value)
	}
	return true, err
}

// Scan calls visit for each row in [start, end) in order, until visit returns
// false. A deletion has a nil value. The slices are valid only during the call. If
// ok is false, the caller must ask Pebble for the rows from resumeKey on.
func (x *Index) Scan(start, end []byte, visit func(key, value []byte) (more bool)) (resumeKey []byte, ok bool) {
	const typicalTableCount = 32
	cursors := make([]*tableCursor, 2*typicalTableCount)
	m := merger{index: x, cursors: cursors[:0:typicalTableCount], opened: cursors[typicalTableCount:typicalTableCount]}
	defer x.loader.pages.recordAccesses(&m.counts)
	defer m.releaseCursors()
	for index, from := x.findInterval(start), start; bytes.Compare(from, end) < 0; {
		to := end
		if index+1 < len(x.intervals) && bytes.Compare(x.intervals[index+1].start, end) < 0 {
			to = x.intervals[index+1].start
		}
		tables, partEnd, ok := x.clipInterval(x.intervals[index].tables, from, to)
		var more bool
		if ok {
			more, ok = m.scanInterval(tables, from, partEnd, visit)
		}
		switch {
		case !ok && m.lastKey == nil:
			return start, false
		case !ok:
			return append(m.lastKey, 0), false
		case !more:
			return nil, true
		}
		if from = partEnd; bytes.Equal(from, to) {
			index++
			m.releaseCursors()
		}
	}
	return nil, true
}

// merger merges the tables of one interval at a time.
type merger struct {
	index   *Index
	cursors []*tableCursor // in order of key, then of rank
	// opened has the interval's cursors by rank, or nil. They outlast the parts into which tombstones divide it.
	opened  []*tableCursor
	lastKey []byte // the last key that was visited or found deleted
	counts  accessCounts
}

func (m *merger) releaseCursors() {
	for _, cursor := range m.opened {
		if cursor != nil {
			cursor.release()
		}
	}
	m.opened = m.opened[:0]
}

// advanceCursor returns the cursor of t, at its first row from start on. start must not decrease.
func (m *merger) advanceCursor(t *table, rank int, start []byte) (_ *tableCursor, ok bool) {
	// A seek costs as much as a few dozen steps over rows that a tombstone has hidden.
	const maxStepCount = 16
	for len(m.opened) <= rank {
		m.opened = append(m.opened, nil)
	}
	if cursor := m.opened[rank]; cursor != nil {
		for range maxStepCount {
			if cursor.key == nil || bytes.Compare(cursor.key, start) >= 0 {
				return cursor, true
			} else if cursor.nextRow() != nil {
				return nil, false
			}
		}
		cursor.release()
	}
	cursor := m.index.newCursor(t)
	cursor.rank, m.opened[rank] = rank, cursor
	err := cursor.seek(start)
	m.counts.add(cursor.handles.counts)
	return cursor, err == nil
}

// scanInterval takes the first tables of the current interval.
func (m *merger) scanInterval(tables []*table, start, end []byte, visit func(key, value []byte) bool) (more, ok bool) {
	for rank, t := range tables {
		if !t.loaded.Load().hasRows() {
			continue
		}
		cursor, ok := m.advanceCursor(t, rank, start)
		if !ok {
			return false, false
		}
		m.cursors = slices.Insert(m.cursors, 0, cursor)
		m.reorderFirst(end)
	}
	for len(m.cursors) > 0 {
		cursor := m.cursors[0]
		if !bytes.Equal(cursor.key, m.lastKey) {
			value, err := cursor.getValue()
			if err != nil {
				return false, false
			}
			if !visit(cursor.key, value) {
				return false, true
			}
			m.lastKey = append(m.lastKey[:0], cursor.key...)
		}
		if cursor.nextRow() != nil {
			return false, false
		}
		m.reorderFirst(end)
	}
	return true, true
}

// reorderFirst restores the order after the first cursor has moved, and drops it at end.
func (m *merger) reorderFirst(end []byte) {
	first, rest := m.cursors[0], m.cursors[1:]
	if first.key == nil || bytes.Compare(first.key, end) >= 0 {
		m.cursors = slices.Delete(m.cursors, 0, 1)
	} else if len(rest) > 0 && compareCursors(first, rest[0]) > 0 {
		index, _ := slices.BinarySearchFunc(rest, first, compareCursors)
		copy(m.cursors, rest[:index])
		m.cursors[index] = first
	}
}

func compareCursors(a, b *tableCursor) int { return cmp.Or(bytes.Compare(a.key, b.key), a.rank-b.rank) }
