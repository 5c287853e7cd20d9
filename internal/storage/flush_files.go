package storage

import (
	"bytes"
	"errors"
	"strconv"

	"github.com/finchline/splitkv/internal/storage/memtable"
)

// A compaction takes every file that overlaps its inputs, transitively. Files
// that are cut by size overlap their neighbors from other flushes, so each
// compaction would take all of level 0, and only one could run. Flushes
// therefore cut at the same keys, which move only when the range between two
// of them yields a file outside these limits.
const (
	targetFlushFileBytes = 4 << 20
	minFlushFileBytes    = targetFlushFileBytes / 4
	maxFlushFileBytes    = targetFlushFileBytes * 2
)

// progressStepCount is the number of steps in which a flush reports its progress.
const progressStepCount = 256

// rowTableWriter writes the rows of one flush.
type rowTableWriter struct {
	store      *Store
	attempt    *flushAttempt
	cursor     *memtable.Cursor
	key, value []byte   // the next row to write
	bounds     [][]byte // the previous flush's bounds that lie ahead
	nextBounds [][]byte
	tables     []RowTable

	// Each rowsPerStep rows stand for bytesPerStep of the memory tables.
	rowsPerStep, stepRowCount int
	bytesPerStep              int64
}

func (s *Store) writeRowTables(attempt *flushAttempt) ([]RowTable, error) {
	tables, keyCount := attempt.tables, 0
	for _, view := range tables.views {
		keyCount += view.KeyCount()
	}
	w := rowTableWriter{store: s, attempt: attempt, bounds: s.flushBounds, rowsPerStep: keyCount/progressStepCount + 1}
	w.bytesPerStep = tables.byteCount * int64(w.rowsPerStep) / int64(max(keyCount, 1))
	for _, span := range clipSpans(attempt.spans, rowSpan) {
		w.cursor = memtable.NewCursor(tables.views, span.Start, span.End)
		for w.key, w.value = w.cursor.Next(); w.key != nil; {
			if err := w.writeTable(); err != nil {
				return nil, err
			}
		}
	}
	s.flushBounds = w.nextBounds
	return w.tables, nil
}

func (w *rowTableWriter) writeTable() error {
	table := RowTable{Path: w.store.makeTemporaryPath(strconv.Itoa(len(w.tables))), FirstKey: w.key}
	writer, err := w.store.engine.NewTableWriter(table.Path)
	if err != nil {
		return err
	}
	var divisions [][]byte // the keys that would cut this file to the target size
	var bound []byte
	for end := w.findMandatoryEnd(); err == nil && w.key != nil && bytes.Compare(w.key, end) < 0; {
		if passed := w.passBounds(); passed != nil && writer.ByteCount() >= minFlushFileBytes {
			bound = passed
			break
		}
		if writer.ByteCount() > int64(len(divisions)+1)*targetFlushFileBytes {
			divisions = append(divisions, bytes.Clone(w.key))
		}
		err = writer.Add(w.key, w.value)
		w.key, w.value = w.cursor.Next()
		if w.stepRowCount++; w.stepRowCount == w.rowsPerStep {
			w.stepRowCount = 0
			w.store.flushProgressBytes.Add(w.bytesPerStep)
			if err == nil && w.attempt.isCanceled.Load() {
				err = errFlushCanceled
			}
		}
	}
	err = errors.Join(err, writer.Close())
	if table.ByteCount = writer.ByteCount(); table.ByteCount > maxFlushFileBytes && len(divisions) > 0 {
		// Without its last division, the last part is not below the target.
		w.nextBounds = append(w.nextBounds, divisions[:len(divisions)-1]...)
	}
	if bound != nil {
		w.nextBounds = append(w.nextBounds, bound)
	}
	w.tables = append(w.tables, table)
	return err
}

// findMandatoryEnd returns the end of the next row's key space or observed
// span. A file that crossed key spaces would overlap the rest of the first.
func (w *rowTableWriter) findMandatoryEnd() []byte {
	end := []byte{w.key[0] + 1}
	for _, span := range w.attempt.observedSpans {
		for _, bound := range [][]byte{span.Start, span.End} {
			if bytes.Compare(w.key, bound) < 0 && bytes.Compare(bound, end) < 0 {
				end = bound
			}
		}
	}
	return end
}

// passBounds removes the bounds at or before the next row, and returns the last of them.
func (w *rowTableWriter) passBounds() (passed []byte) {
	for len(w.bounds) > 0 && bytes.Compare(w.bounds[0], w.key) <= 0 {
		passed, w.bounds = w.bounds[0], w.bounds[1:]
	}
	return passed
}
