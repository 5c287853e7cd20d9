package storage

import (
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/scangarbage"
)

// scannedGarbage holds the spans whose garbage slows scans, however small a share of the store it is.
// Such a span is swept if its rows have expired, then flushed, and then compacted.
type scannedGarbage struct {
	tracker scangarbage.Tracker

	// Store.mu guards these fields.
	onExpiredSpan func(keys.Span)
	swept         []keys.Span

	// Only the task of CollectGarbage uses these fields. flushing waits until flushIndex is durable.
	flushing   []keys.Span
	flushIndex ids.Index
}

// RecordSkippedRows reports a page of a client's scan, which covered span.
func (s *Store) RecordSkippedRows(span keys.Span, counts scangarbage.Counts) {
	s.scanned.tracker.AddScan(span, counts)
}

// CompactSweptSpan answers Hooks.OnExpiredSpan, once the deletions have been applied.
func (s *Store) CompactSweptSpan(span keys.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.scanned.swept = append(s.scanned.swept, span)
}

func (s *Store) collectScannedGarbage(flush func()) error {
	g := &s.scanned
	if s.DurableIndex() < g.flushIndex {
		return nil
	}
	flushed := g.flushing
	s.mu.Lock()
	g.flushing, g.swept = g.swept, nil
	appliedIndex, onExpiredSpan := s.mark.Index, g.onExpiredSpan
	s.mu.Unlock()
	fixedBytes := max(s.MemoryBytes(), compaction.MinGarbageBytes) + s.db.Compactions.EstimateDeferredBytes()
	getTableBytes := s.db.NewOverlapEstimator()
	for _, span := range g.tracker.TakeDue(func(span keys.Span) int64 { return fixedBytes + getTableBytes(span) }) {
		if !span.IsMostlyExpired() {
			g.flushing = append(g.flushing, span.Span)
		} else if onExpiredSpan != nil {
			onExpiredSpan(span.Span)
		}
	}
	if len(g.flushing) > 0 {
		g.flushIndex = appliedIndex
		flush()
	}
	for _, span := range flushed {
		if err := s.db.CompactSpan(s.garbage.ctx, span); err != nil {
			return err
		}
	}
	return nil
}
