package memtable

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
)

// A cursor reads each unsorted key. From minSortCount of them on, a background
// Sort is worthwhile, and beyond maxUnsortedCount the cursor calls Sort itself.
const (
	minSortCount     = 64
	maxUnsortedCount = 8192
	// A run is sorted again with the next unless it is runGrowthFactor times as
	// long, or has finalRunLength keys. That bounds how long Sort holds its lock.
	runGrowthFactor = 4
	finalRunLength  = 1 << 16
)

// order is built only on demand, so a table that nothing scans is sorted once,
// by its flush.
type order struct {
	mu          sync.Mutex   // held by Sort
	waiterCount atomic.Int32 // of mu
	sorted      atomic.Pointer[sortedKeys]
	isScheduled atomic.Bool
}

// sortedKeys holds the first keyCount keys of a table, in sorted runs. It is immutable.
type sortedKeys struct {
	runs     [][]position
	keyCount int
	last     position
}

// ScheduleSort passes Sort to schedule if that would make later cursors faster,
// unless such a call is pending.
func (v View) ScheduleSort(schedule func(task func())) {
	if v.keyCount < minSortCount {
		return
	}
	if o := &v.table.order; v.keyCount-o.sorted.Load().keyCount >= minSortCount && !o.isScheduled.Swap(true) {
		schedule(func() {
			v.Sort()
			o.isScheduled.Store(false)
		})
	}
}

// Sort orders the keys that no earlier call has ordered.
func (v View) Sort() { v.SortInSteps(func() {}) }

// SortInSteps is Sort, and calls yield between short steps, for as long as no other call waits for the order.
func (v View) SortInSteps(yield func()) {
	if v.keyCount == 0 {
		return
	}
	o := &v.table.order
	o.waiterCount.Add(1)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiterCount.Add(-1)
	yieldUnlessAwaited := func() {
		if o.waiterCount.Load() == 0 {
			yield()
		}
	}
	sorted := o.sorted.Load()
	if sorted.keyCount >= v.keyCount {
		return
	}
	runs, run := sorted.runs, make([]position, 0, v.keyCount-sorted.keyCount)
	for p := range v.walkKeys(sorted.last) {
		if run = append(run, p); len(run)%yieldItemCount == 0 {
			yieldUnlessAwaited()
		}
	}
	for len(runs) > 0 && len(runs[len(runs)-1]) < min(runGrowthFactor*len(run), finalRunLength) {
		runs, run = runs[:len(runs)-1], append(run, runs[len(runs)-1]...)
	}
	v.table.sortKeys(run, yieldUnlessAwaited)
	o.sorted.Store(&sortedKeys{append(slices.Clip(runs), run), v.keyCount, v.lastKey})
}

// visitRuns passes sorted runs that start at or after start, and together hold
// each of the view's keys in [start, end). They may also hold newer keys.
func (v View) visitRuns(start, end []byte, visit func(run []position)) {
	if v.keyCount == 0 {
		return
	}
	t := v.table
	if v.keyCount-t.order.sorted.Load().keyCount > maxUnsortedCount {
		v.Sort()
	}
	sorted := t.order.sorted.Load()
	for _, run := range sorted.runs {
		visit(run[t.countKeysBefore(run, start):])
	}
	var unsorted []position
	for p, entry := range v.walkKeys(sorted.last) {
		if key := getPayload(entry); bytes.Compare(key, start) >= 0 && bytes.Compare(key, end) < 0 {
			unsorted = append(unsorted, p)
		}
	}
	t.sortKeys(unsorted, func() {})
	visit(unsorted)
}

// GetRunCount returns the number of sorted runs that a cursor searches.
func (t *Table) GetRunCount() int { return len(t.order.sorted.Load().runs) }

func (t *Table) countKeysBefore(run []position, key []byte) int {
	index, _ := slices.BinarySearchFunc(run, key, func(p position, key []byte) int { return bytes.Compare(t.loadKey(p), key) })
	return index
}
