package storage

import (
	"bytes"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/memtable"
)

const (
	// A memory table has at most maxLoadedRunCount runs.
	maxLoadedRunCount = 2048
	minLoadedRowCount = 4
)

// ascendingRows are consecutive effects that put ascending keys of one key space.
type ascendingRows struct {
	// firstIndex counts the earlier rows of the effects.
	firstIndex, rowCount, byteCount int
}

// runFinder finds the effects that are worth a memtable.Run.
type runFinder struct {
	minRunBytes int
	runs        []ascendingRows
	current     ascendingRows
	lastKey     []byte
}

func (f *runFinder) observeRow(key, value []byte) {
	if len(value) == 0 || len(f.lastKey) == 0 || key[0] != f.lastKey[0] || bytes.Compare(key, f.lastKey) <= 0 {
		f.finishRun()
	}
	if f.lastKey = key; len(value) == 0 {
		f.lastKey = nil
	}
	f.current.rowCount++
	f.current.byteCount += len(key) + len(value)
}

func (f *runFinder) finishRun() {
	if f.current.byteCount >= f.minRunBytes && f.current.rowCount >= minLoadedRowCount {
		f.runs = append(f.runs, f.current)
	}
	f.current = ascendingRows{firstIndex: f.current.firstIndex + f.current.rowCount}
}

// putEffects takes valid effects, and the runs among their rows.
func (s *Store) putEffects(effects []byte, runs []ascendingRows) {
	if len(runs) == 0 {
		_ = RangeEffects(effects, s.buffer.Put, s.buffer.DeleteSpan)
		return
	}
	var run *memtable.Run
	rowIndex := 0
	_ = RangeEffects(effects, func(key, value []byte) {
		if len(runs) > 0 && runs[0].firstIndex == rowIndex {
			run = memtable.NewRun(runs[0].rowCount, runs[0].byteCount)
		}
		if rowIndex++; run == nil {
			s.buffer.Put(key, value)
		} else if run.Append(key, value); run.GetRowCount() == runs[0].rowCount {
			s.buffer.PutRun(run)
			run, runs = nil, runs[1:]
		}
	}, s.buffer.DeleteSpan)
}

// IsSpanEmpty reports whether span has no row, and at most maxDeletionCount deleted ones.
func (s *Snapshot) IsSpanEmpty(span keys.Span, maxDeletionCount int) (isEmpty bool, err error) {
	withDeletions := *s
	withDeletions.VisitsDeletions, isEmpty = true, true
	err = withDeletions.Scan(span, func(_, value []byte) bool {
		maxDeletionCount--
		isEmpty = len(value) == 0 && maxDeletionCount >= 0
		return isEmpty
	})
	return isEmpty && err == nil, err
}
