// Package rowtable divides the rows of a store's flushes into table files.
//
// A compaction takes every file that overlaps its inputs, transitively. Files
// that are cut by size overlap their neighbors from other flushes, so each
// compaction would take all of level 0, and only one could run. Flushes
// therefore cut at the same keys, which move only when the range between two
// of them yields a file that is too small or too large.
package rowtable

import (
	"bytes"
	"cmp"
	"errors"
	"sync/atomic"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/memtable"
)

const (
	// TargetFileBytes is the usual size of a file.
	TargetFileBytes = 4 << 20
	minFileBytes    = TargetFileBytes / 4
	maxFileBytes    = TargetFileBytes * 2

	// A file ends after this many rows and bytes that were inserted in key order. Their load will
	// continue behind them, and tables that overlap no other are ingested below level 0 and never compacted.
	minLoadedRowCount = 16
	minLoadedBytes    = 256 << 10

	// progressStepCount is the number of steps in which a flush reports its progress.
	progressStepCount = 256
)

// Table is a table file that holds rows and deletions.
type Table struct {
	Path      string
	FirstKey  []byte
	ByteCount int64
}

// File is a table file that is being written.
type File interface {
	Add(key, value []byte) error
	DeleteRange(start, end []byte) error
	ByteCount() int64
	Finish() error
}

// Flush describes the rows to write.
type Flush struct {
	Views []memtable.View // newest first
	// Only the rows in Spans are written. No file crosses a bound of ObservedSpans.
	Spans, ObservedSpans []keys.Span
	// ExtraBounds, in order, also divide files. They do not move the bounds that the next flush prefers.
	ExtraBounds [][]byte
	// CreateFile starts the file with the given index in the result.
	CreateFile func(index int) (path string, file File, err error)
	// OnProgress gets the share of the views' rows that has been written. An error ends the flush.
	OnProgress func(share float64) error
}

// Writer writes the flushes of one store, one at a time. Its zero value is ready.
type Writer struct {
	layout atomic.Pointer[layout]
}

// layout is what a flush leaves to the next. It is immutable.
type layout struct {
	bounds    [][]byte // in order; where the next flush prefers to end files
	byteCount int64
}

// Inherit makes w cut its files where parent does, which may be writing.
func (w *Writer) Inherit(parent *Writer) { w.layout.Store(parent.layout.Load()) }

// flushWriter writes the rows of one flush.
type flushWriter struct {
	Flush
	cursor     *memtable.Cursor
	deletions  memtable.SpanCursor
	key, value []byte   // the next row to write
	bounds     [][]byte // the previous flush's bounds that lie ahead
	nextBounds [][]byte
	tables     []Table
	file       File // that of the last of tables

	keyCount, rowCount, nextReportCount int
	// The last orderedRowCount rows, of orderedBytes, were inserted in key order.
	orderedRowCount, orderedBytes int
}

// WriteTables returns the finished files of flush, which are disjoint and in key order.
func (w *Writer) WriteTables(flush Flush) ([]Table, error) {
	previous := cmp.Or(w.layout.Load(), &layout{})
	f := flushWriter{Flush: flush, bounds: previous.bounds}
	for _, view := range flush.Views {
		f.keyCount += view.KeyCount()
	}
	for _, span := range flush.Spans {
		f.cursor = memtable.NewCursor(flush.Views, span.Start, span.End)
		f.deletions = memtable.NewSpanCursor(flush.Views, span)
		for f.key, f.value = f.cursor.Next(); f.getNextKey() != nil; {
			if err := f.writeTable(); err != nil {
				return nil, err
			}
		}
	}
	next := &layout{bounds: f.nextBounds}
	for _, table := range f.tables {
		next.byteCount += table.ByteCount
	}
	// One small flush, as before a split, says nothing about the next.
	if next.byteCount < previous.byteCount/4 {
		next.bounds = previous.bounds
	}
	w.layout.Store(next)
	return f.tables, nil
}

// getNextKey returns the first key of the rows and deleted spans that remain, or nil.
func (f *flushWriter) getNextKey() []byte { return f.deletions.GetLowestKey(f.key) }

func (f *flushWriter) startFile() error {
	path, file, err := f.CreateFile(len(f.tables))
	f.orderedRowCount, f.orderedBytes = f.countOrderedRows()
	f.file, f.tables = file, append(f.tables, Table{Path: path, FirstKey: f.getNextKey()})
	for f.hasReachedExtraBound(f.getNextKey()) {
		f.ExtraBounds = f.ExtraBounds[1:]
	}
	return err
}

// finishFile adds the deleted spans up to end or the next file, whichever comes first.
func (f *flushWriter) finishFile(end []byte) error {
	if f.key != nil && bytes.Compare(f.key, end) < 0 {
		end = f.key
	}
	if f.hasReachedExtraBound(end) {
		end = f.ExtraBounds[0]
	}
	err := errors.Join(f.deletions.TakeAll(end, f.file.DeleteRange), f.file.Finish())
	f.tables[len(f.tables)-1].ByteCount = f.file.ByteCount()
	return err
}

func (f *flushWriter) hasReachedExtraBound(key []byte) bool {
	return len(f.ExtraBounds) > 0 && bytes.Compare(f.ExtraBounds[0], key) <= 0
}

// countOrderedRows describes the written rows whose order of insertion the next row continues.
func (f *flushWriter) countOrderedRows() (rowCount, byteCount int) {
	if !f.cursor.IsInInsertionOrder() {
		return 0, 0
	}
	return f.orderedRowCount, f.orderedBytes
}

func (f *flushWriter) followsLoad() bool {
	return f.orderedRowCount >= minLoadedRowCount && f.orderedBytes >= minLoadedBytes && !f.cursor.IsInInsertionOrder()
}

// writeTable writes the rows up to the next bound: one file, unless ExtraBounds divide it.
func (f *flushWriter) writeTable() error {
	err := f.startFile()
	if err != nil {
		return err
	}
	var finishedBytes int64
	var divisions [][]byte // the keys that would cut this file to the target size
	var bound []byte
	end := f.findMandatoryEnd(f.getNextKey())
	for err == nil && f.key != nil && bytes.Compare(f.key, end) < 0 {
		byteCount := finishedBytes + f.file.ByteCount()
		if passed := f.passBounds(); passed != nil && byteCount >= minFileBytes {
			bound = passed
			break
		}
		// The range has grown suddenly, and a compaction must be able to take a part of it.
		if byteCount > 2*maxFileBytes {
			bound = bytes.Clone(f.key)
			break
		}
		if byteCount > int64(len(divisions)+1)*TargetFileBytes {
			divisions = append(divisions, bytes.Clone(f.key))
		}
		for followsLoad := f.followsLoad(); followsLoad || f.hasReachedExtraBound(f.key); followsLoad = false {
			if err := f.finishFile(end); err != nil {
				return err
			}
			finishedBytes += f.file.ByteCount()
			if err := f.startFile(); err != nil {
				return err
			}
		}
		err = f.file.Add(f.key, f.value)
		orderedRowCount, orderedBytes := f.countOrderedRows()
		f.orderedRowCount, f.orderedBytes = orderedRowCount+1, orderedBytes+len(f.key)+len(f.value)
		f.key, f.value = f.cursor.Next()
		if f.rowCount++; err == nil && f.rowCount > f.nextReportCount {
			f.nextReportCount = f.rowCount + f.keyCount/progressStepCount
			err = f.OnProgress(float64(f.rowCount) / float64(f.keyCount))
		}
	}
	err = errors.Join(err, f.finishFile(end))
	if byteCount := finishedBytes + f.file.ByteCount(); byteCount > maxFileBytes {
		// The last part must not be below the target.
		f.nextBounds = append(f.nextBounds, divisions[:min(len(divisions), int(byteCount/TargetFileBytes)-1)]...)
	}
	if bound != nil {
		f.nextBounds = append(f.nextBounds, bound)
	}
	return err
}

// findMandatoryEnd returns the end of key's key space or observed
// span. A file that crossed key spaces would overlap the rest of the first.
func (f *flushWriter) findMandatoryEnd(key []byte) []byte {
	end := []byte{key[0] + 1}
	for _, span := range f.ObservedSpans {
		for _, bound := range [][]byte{span.Start, span.End} {
			if bytes.Compare(key, bound) < 0 && bytes.Compare(bound, end) < 0 {
				end = bound
			}
		}
	}
	return end
}

// passBounds removes the bounds at or before the next row, and returns the last of them.
func (f *flushWriter) passBounds() (passed []byte) {
	for len(f.bounds) > 0 && bytes.Compare(f.bounds[0], f.key) <= 0 {
		passed, f.bounds = f.bounds[0], f.bounds[1:]
	}
	return passed
}
