package storage

import (
	"bytes"
	"slices"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/memtable"
	"github.com/finchline/splitkv/internal/storage/rowcache"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// Snapshot is the state of a store at one mark. One task at a time may use it.
type Snapshot struct {
	// VisitsDeletions makes Scan also pass, with an empty value, the deleted rows
	// that it steps over, so that its caller can bound the work.
	VisitsDeletions bool
	// skipsFiles limits Scan to the memory tables.
	skipsFiles bool

	mark      Mark
	views     []memtable.View // newest first
	files     fileSet
	namespace *rowcache.Namespace
	spans     []keys.Span
	viewArray [4]memtable.View
}

// Snapshot returns the state at the last applied mark. The caller must close it.
func (s *Store) Snapshot() (*Snapshot, error) {
	snapshot := &Snapshot{}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed || s.isReleased {
		return nil, ErrClosed
	}
	snapshot.mark, snapshot.files, snapshot.namespace, snapshot.spans = s.mark, s.files, s.namespace, s.spans
	snapshot.views = s.buffer.AppendViews(snapshot.viewArray[:0])
	s.files.Acquire()
	return snapshot, nil
}

// Mark returns the log position that the snapshot reflects.
func (s *Snapshot) Mark() Mark { return s.mark }

// Prefetch overlaps the cache misses of a Get of each of storeKeys: those of the
// processor and, while the files do not fit in memory, those of the page cache.
func (s *Snapshot) Prefetch(storeKeys [][]byte) {
	engine := s.files.store.engine
	memtable.Prefetch(s.views, storeKeys)
	engine.rowCache.Prefetch(s.namespace, storeKeys)
	if isCold := engine.options.IsPageCacheCold; len(storeKeys) < 2 || isCold == nil || !isCold() || s.files.GetIndex() == nil {
		return
	}
	s.files.GetIndex().StartReads(slices.DeleteFunc(slices.Clone(storeKeys), func(key []byte) bool {
		_, found := memtable.Get(s.views, key)
		return found || engine.rowCache.MayContain(s.namespace, key)
	}))
}

// Get returns the value of storeKey, or nil if there is none. The value is
// immutable and remains valid after Close.
func (s *Snapshot) Get(storeKey []byte) ([]byte, error) {
	if !containsKey(s.spans, storeKey) {
		return nil, nil
	}
	if value, found := memtable.Get(s.views, storeKey); found {
		return nilIfEmpty(value), nil
	}
	value, err := s.files.get(s.namespace, storeKey)
	return nilIfEmpty(value), err
}

// Scan calls visit for each row of span in order, until visit returns false.
// The slices are valid only during the call.
func (s *Snapshot) Scan(span keys.Span, visit func(key, value []byte) (more bool)) error {
	for _, view := range s.views {
		view.ScheduleSort(s.files.store.engine.options.Runtime.Go)
	}
	for _, part := range clipSpans(s.spans, span) {
		if more, err := s.scanPart(part, visit); !more {
			return err
		}
	}
	return nil
}

// ScanInBackground is Scan for work that no request awaits. On busy cores, all such scans of a node share one time slice.
func (s *Snapshot) ScanInBackground(span keys.Span, visit func(key, value []byte) (more bool)) error {
	const yieldIntervalBytes = 16 << 10
	yielder, byteCount := s.files.store.engine.scanYielder, 0
	yielder.Yield()
	return s.Scan(span, func(key, value []byte) bool {
		if byteCount += len(key) + len(value); byteCount >= yieldIntervalBytes {
			byteCount = 0
			yielder.Yield()
		}
		return visit(key, value)
	})
}

func (s *Snapshot) scanPart(span keys.Span, visit func(key, value []byte) bool) (more bool, err error) {
	cursor := memtable.NewCursor(s.views, span.Start, span.End)
	memoryKey, memoryValue := cursor.Next()
	more = true
	// visitMemoryRows passes the memory rows through limit, and reports whether limit was among them.
	visitMemoryRows := func(limit []byte) (hasLimit bool) {
		for more && !hasLimit && memoryKey != nil {
			order := bytes.Compare(memoryKey, limit)
			if order > 0 {
				break
			}
			hasLimit, more = order == 0, len(memoryValue) == 0 && !s.VisitsDeletions || visit(memoryKey, memoryValue)
			memoryKey, memoryValue = cursor.Next()
		}
		return hasLimit
	}
	if s.skipsFiles {
		visitMemoryRows(span.End)
		return more, nil
	}
	visitFileRow := func(key, value []byte) bool {
		if isReplaced := visitMemoryRows(key); more && !isReplaced {
			more = len(value) == 0 && !s.VisitsDeletions || visit(key, value)
		}
		return more
	}
	// The files are read only between the deleted spans.
	deletions := memtable.NewSpanCursor(s.views, span)
	for rest := span; more && !rest.IsEmpty(); {
		deleted, found := deletions.TakeNext(span.End)
		if !found {
			deleted = keys.Span{Start: span.End, End: span.End}
		}
		if gap := (keys.Span{Start: rest.Start, End: deleted.Start}); !gap.IsEmpty() {
			if err := s.files.Scan(gap, visitFileRow); err != nil {
				return false, err
			}
		}
		rest.Start = deleted.End
	}
	visitMemoryRows(span.End)
	return more, nil
}

// Close releases the snapshot. It must be called once.
func (s *Snapshot) Close() { s.files.Release() }

// containsKey reports whether key is in one of spans. Nil spans hold every row.
func containsKey(spans []keys.Span, key []byte) bool {
	return spans == nil || slices.ContainsFunc(spans, func(span keys.Span) bool { return span.Contains(key) })
}

// clipSpans returns the parts of spans inside limit. Nil spans hold every row.
func clipSpans(spans []keys.Span, limit keys.Span) (parts []keys.Span) {
	if spans == nil {
		spans = []keys.Span{tablefile.RowSpan}
	}
	for _, span := range spans {
		if span = span.Intersect(limit); !span.IsEmpty() {
			parts = append(parts, span)
		}
	}
	return parts
}

// NewCopyWriter is Engine.NewTableWriter for a copy of the snapshot's rows. Its space is
// planned by the size of the source's files, so it is compressed if they may be.
func (s *Snapshot) NewCopyWriter(path string) (*tablefile.Writer, error) {
	db := s.files.store.db
	return db.Tables.CreateWithOptions(db.FS, path, db.Tables.GetWriterOptions(s.files.MayHaveCompressedTables()))
}
