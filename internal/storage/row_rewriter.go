package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/memtable"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// rewriteStepBytes take a core for about 2 ms.
const rewriteStepBytes = 1 << 20

// rowRewriter writes the rows of a Snapshot, in short steps, as disjoint tables in memory that OpenExport ingests.
type rowRewriter struct {
	snapshot *Snapshot
	// totalBytes is about the size of all the tables, and bufferBytes that of the buffer for one.
	totalBytes, bufferBytes int
	mustCompress            bool
	// bounds are the keys ahead, in order, at which a table must end.
	bounds [][]byte
	// deletions is empty unless the tables go on top of the source's files.
	deletions memtable.SpanCursor
	// nextKey is the first store key that has not been written.
	nextKey    []byte
	table      *tablefile.Encoder // nil between tables
	tableEnd   []byte
	content    *bytes.Buffer
	tableCount int
}

// newRowRewriter blocks on I/O. With isFlush, it writes what a flush would: the rows and deletions of the memory tables.
func newRowRewriter(snapshot *Snapshot, isFlush bool) (_ *rowRewriter, err error) {
	store := snapshot.files.store
	w := &rowRewriter{snapshot: snapshot, totalBytes: int(store.DiskBytes()), nextKey: tablefile.RowSpan.Start}
	if isFlush {
		snapshot.skipsFiles, snapshot.VisitsDeletions = true, true
		w.bounds, err = store.db.ListFlushBounds()
		w.totalBytes = int(store.MemoryBytes())
		w.deletions = snapshot.newSpanCursor()
	} else {
		// The receiver plans its disk space by the size of the source's files.
		w.mustCompress = snapshot.files.MayHaveCompressedTables()
	}
	return w, err
}

// writeStep returns a name if the step completed a file. A table ends once it has targetBytes.
func (w *rowRewriter) writeStep(targetBytes int, buffers *streamBuffers) (name string, content fileContent, isLast bool, err error) {
	stepBytes, maxStepBytes := 0, min(rewriteStepBytes, targetBytes/4)
	bufferBytes := min(w.totalBytes, targetBytes+maxStepBytes)
	if bufferBytes < w.bufferBytes {
		buffers.idle = nil // They would keep the memory that the stream has lost.
	}
	w.bufferBytes = bufferBytes
	var writeErr error
	isLast = true
	err = w.snapshot.Scan(keys.Span{Start: w.nextKey, End: tablefile.RowSpan.End}, func(key, value []byte) bool {
		if w.table == nil {
			w.startTable(w.deletions.GetLowestKey(key), buffers.take(w.bufferBytes))
		}
		if stepBytes >= maxStepBytes || bytes.Compare(key, w.tableEnd) >= 0 {
			w.nextKey, isLast = bytes.Clone(key), false
			return false
		}
		stepBytes, writeErr = stepBytes+len(key)+len(value), w.table.AddRow(key, value)
		return writeErr == nil
	})
	if err = errors.Join(err, writeErr); err != nil {
		return "", nil, false, err
	}
	if isLast {
		if w.nextKey = tablefile.RowSpan.End; w.table == nil && !w.deletions.IsAtEnd() {
			w.startTable(w.deletions.GetLowestKey(nil), buffers.take(w.bufferBytes))
		}
	}
	if w.table != nil && (isLast || bytes.Compare(w.nextKey, w.tableEnd) >= 0 || w.table.GetByteCount() >= int64(targetBytes)) {
		end := slices.MinFunc([][]byte{w.nextKey, w.tableEnd}, bytes.Compare)
		err = errors.Join(w.deletions.TakeAll(end, w.table.DeleteRange), w.table.Finish())
		data := w.content.Bytes()
		if len(data) < cap(data)/2 { // Many small tables may be unread.
			data = bytes.Clone(data)
			buffers.put(w.content.Bytes())
		}
		name, content = fmt.Sprint(unflushedPrefix, w.tableCount), buffers.newContent(data)
		w.table, w.content, w.tableCount = nil, nil, w.tableCount+1
	}
	return name, content, isLast && w.deletions.IsAtEnd(), err
}

func (w *rowRewriter) startTable(firstKey, buffer []byte) {
	for len(w.bounds) > 0 && bytes.Compare(w.bounds[0], firstKey) <= 0 {
		w.bounds = w.bounds[1:]
	}
	// A table that crossed key spaces would overlap the rest of the first.
	if w.tableEnd = []byte{firstKey[0] + 1}; len(w.bounds) > 0 && bytes.Compare(w.bounds[0], w.tableEnd) < 0 {
		w.tableEnd = w.bounds[0]
	}
	w.content = bytes.NewBuffer(buffer)
	w.table = tablefile.NewEncoder(w.content, w.snapshot.files.store.db.Tables.GetWriterOptions(w.mustCompress))
}

func (w *rowRewriter) close() {
	if w.table != nil {
		_ = w.table.Finish() // it is discarded
	}
}
