package storage

import (
	"errors"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/memtable"
)

// recordSpan contains every deleted span.
var recordSpan = keys.Range{}.RecordSpan()

// newSpanCursor covers the deleted spans of the memory tables, without those of a child's siblings.
func (s *Snapshot) newSpanCursor() memtable.SpanCursor {
	return memtable.NewSpanCursor(s.views, clipSpans(s.spans, recordSpan)[0])
}

// collectDeletedSpans reclaims the rows of deleted spans, however small a share of the store they
// are. Once a span is flushed, Pebble drops the tables inside it, and the others are compacted here.
func (s *Store) collectDeletedSpans(flush func()) error {
	s.mu.Lock()
	active := s.buffer.AppendViews(nil)[:1]
	s.mu.Unlock()
	var hiddenBytes int64
	deletions, memoryBytes := memtable.NewSpanCursor(active, recordSpan), s.MemoryBytes()
	err := deletions.TakeAll(recordSpan.End, func(start, end []byte) error {
		span := keys.Span{Start: start, End: end}
		fileBytes, err := s.db.EstimateBytes(span)
		hiddenBytes += int64(fileBytes) + memoryBytes*int64(active[0].EstimateKeyCount(span))/int64(max(active[0].KeyCount(), 1))
		return err
	})
	if hiddenBytes >= max(memoryBytes/4, compaction.MinGarbageBytes) {
		flush()
	}
	return errors.Join(err, s.db.CompactDeletedSpans(s.garbage.ctx))
}
