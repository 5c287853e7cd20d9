package memtable

import (
	"bytes"
	"slices"
	"sort"
)

const (
	// A merge beats the radix sort if it moves minMeanRunLength keys at a time. The
	// first extraRunCount runs are free, so that random keys are recognized at once.
	minMeanRunLength = 64
	extraRunCount    = 16
	// maxRunCount bounds the cost of keeping the runs in order.
	maxRunCount = 4096
)

// mergeAscendingRuns sorts distinct keys that arrived in long ascending runs, as those of loads do.
// For any others it returns false, and leaves them unchanged.
func (t *Table) mergeAscendingRuns(keys []position) bool {
	runs := t.findAscendingRuns(keys)
	if len(runs) < 2 {
		return len(runs) == 1
	}
	// The run with the lowest key is last.
	compareRuns := func(a, b []position) int { return bytes.Compare(t.loadKey(b[0]), t.loadKey(a[0])) }
	slices.SortFunc(runs, compareRuns)
	merged := make([]position, 0, len(keys))
	for stepCount := 0; len(runs) > 1; stepCount++ {
		if stepCount > extraRunCount+len(keys)/minMeanRunLength {
			return false
		}
		run, limit := runs[len(runs)-1], t.loadKey(runs[len(runs)-2][0])
		count := sort.Search(len(run), func(index int) bool { return bytes.Compare(t.loadKey(run[index]), limit) > 0 })
		if merged, runs = append(merged, run[:count]...), runs[:len(runs)-1]; count < len(run) {
			index, _ := slices.BinarySearchFunc(runs, run[count:], compareRuns)
			runs = slices.Insert(runs, index, run[count:])
		}
	}
	copy(keys, append(merged, runs[0]...))
	return true
}

// findAscendingRuns returns nil if the runs are short.
func (t *Table) findAscendingRuns(keys []position) (runs [][]position) {
	if len(keys) < extraRunCount*minMeanRunLength {
		return nil
	}
	var previous []byte
	start := 0
	for index, p := range keys {
		key := t.loadKey(p)
		if bytes.Compare(previous, key) > 0 {
			if runs, start = append(runs, keys[start:index]), index; len(runs) > min(extraRunCount+index/minMeanRunLength, maxRunCount) {
				return nil
			}
		}
		previous = key
	}
	return append(runs, keys[start:])
}
