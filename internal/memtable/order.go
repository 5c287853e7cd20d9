package memtable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
)

// RunKeyCount is the number of keys that are sorted together. They fit in a
// core's cache.
const RunKeyCount = 16384

// order holds every key up to last, in sorted runs.
type order struct {
	mu   sync.Mutex
	last position
	runs [][]position // immutable: a change replaces the outer slice
}

// Sort orders the keys that no earlier call has ordered. A Cursor does so on
// demand; calling Sort in the background bounds that delay.
func (v View) Sort() { v.sortRuns() }

func (v View) sortRuns() [][]position {
	if v.lastKey == 0 {
		return nil
	}
	o := &v.table.order
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.last >= v.lastKey {
		return o.runs
	}
	runs := slices.Clone(o.runs)
	var pending []position
	for p := range v.walkKeys(o.last) {
		// The margin keeps a slightly late call from leaving a short run.
		if pending = append(pending, p); len(pending) == RunKeyCount*5/4 || p == v.lastKey {
			runs, pending = v.table.appendRun(runs, pending), nil
		}
	}
	o.last, o.runs = v.lastKey, runs
	return runs
}

// appendRun sorts run and appends it to runs. Frequent scans produce short
// runs, which it merges like the digits of a binary counter.
func (t *Table) appendRun(runs [][]position, run []position) [][]position {
	items := make([]sortItem, len(run))
	for index, p := range run {
		items[index].key = p
	}
	t.sortFromOffset(items, 0)
	for index, item := range items {
		run[index] = item.key
	}
	for len(runs) > 0 {
		last := runs[len(runs)-1]
		if len(last) > 2*len(run) || len(last) > RunKeyCount/2 {
			break
		}
		runs, run = runs[:len(runs)-1], t.mergeRuns(last, run)
	}
	return append(runs, run)
}

// sortItem holds 8 bytes of a key, padded with zeros, so that a comparison
// need not load the key.
type sortItem struct {
	digit uint64
	key   position
	width uint32 // the bytes of digit that are not padding
}

func compareItems(a, b sortItem) int {
	if a.digit != b.digit {
		return cmp.Compare(a.digit, b.digit)
	}
	return int(a.width) - int(b.width)
}

// sortFromOffset sorts distinct keys that are equal before offset.
func (t *Table) sortFromOffset(items []sortItem, offset int) {
	for index := range items {
		var digit [8]byte
		items[index].width = uint32(copy(digit[:], t.loadKey(items[index].key)[offset:]))
		items[index].digit = binary.BigEndian.Uint64(digit[:])
	}
	slices.SortFunc(items, compareItems)
	for len(items) > 0 {
		tieCount := 1
		for tieCount < len(items) && compareItems(items[0], items[tieCount]) == 0 {
			tieCount++
		}
		if tieCount > 1 {
			t.sortFromOffset(items[:tieCount], offset+8)
		}
		items = items[tieCount:]
	}
}

func (t *Table) loadKey(p position) []byte { return getPayload(t.keys.load(p)) }

func (t *Table) mergeRuns(a, b []position) []position {
	merged := make([]position, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if bytes.Compare(t.loadKey(a[0]), t.loadKey(b[0])) > 0 {
			a, b = b, a
		}
		merged, a = append(merged, a[0]), a[1:]
	}
	return append(append(merged, a...), b...)
}
