package storage

import (
	"errors"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/rowcache"
)

const (
	minFlushRetryDelay = 20 * time.Millisecond
	maxFlushRetryShift = 6
)

// Flush describes the synced files that take a store from the state at index
// From to the state at index To.
type Flush struct {
	From, To  ids.Index
	RowTables []RowTable // disjoint and in key order
	StatePath string
	// AppliedBytes is the part of Store.AppliedBytes that the files hold.
	AppliedBytes int64
}

// RowTable is a table file that holds rows and deletions.
type RowTable struct {
	Path      string
	FirstKey  []byte
	ByteCount int64
}

// FlushObserver is called on the store's I/O queue.
type FlushObserver interface {
	// BeforeIngest may hard-link the files. If the ingestion fails, a later
	// call has the same indexes and new files.
	BeforeIngest(Flush)
	// AfterIngest runs once the flush is durable, before its memory tables
	// leave the store.
	AfterIngest()
}

// SetFlushObserver replaces the observer, which may be nil. No table of an
// observed flush crosses a bound of spans. It must run on the I/O queue.
func (s *Store) SetFlushObserver(observer FlushObserver, spans []keys.Span) {
	s.observer, s.observedSpans = observer, spans
}

// flushOldest flushes sealed[0]. While sealed is not empty, exactly one call
// is queued, running or awaiting a retry, unless the store is frozen.
func (s *Store) flushOldest() {
	s.mu.Lock()
	// A frozen child still completes its first flush, which its parent awaits.
	if s.frozen && s.inheriting == nil {
		s.mu.Unlock()
		return
	}
	tables, from, spans := s.sealed[0], s.durable.mark.Index, s.spans
	s.mu.Unlock()

	err := s.withDB(func() error {
		if err := s.ingestTables(tables, from, spans); err != nil {
			s.flushProgressBytes.Store(0)
			return errors.Join(err, s.removeTemporaryFiles())
		}
		s.completeFlush(tables, s.refreshCache(tables, spans))
		s.renewIndex()
		return nil
	})
	switch err = s.observeResult(&s.flushFailures, err); {
	case err == nil:
		s.flushRetryCount = 0
	case errors.Is(err, ErrClosed) || s.engine.fs.halted.Load():
	default:
		delay := minFlushRetryDelay << min(s.flushRetryCount, maxFlushRetryShift)
		s.flushRetryCount++
		s.engine.options.Logger.Warn("flush failed", "directory", s.directory, "retry_delay", delay, "error", err)
		s.engine.options.Runtime.After(delay, func() { s.queue.Post(s.flushOldest) })
	}
}

func (s *Store) ingestTables(tables *sealedTables, from ids.Index, spans []keys.Span) (err error) {
	flush := Flush{From: from, To: tables.record.mark.Index, AppliedBytes: tables.byteCount}
	if flush.RowTables, err = s.writeRowTables(tables, spans); err != nil {
		return err
	}
	if flush.StatePath, err = s.writeStateTable(tables.record); err != nil {
		return err
	}
	paths := []string{flush.StatePath}
	for _, table := range flush.RowTables {
		paths = append(paths, table.Path)
		s.engine.flushedBytes.Add(uint64(table.ByteCount))
	}

	if s.observer != nil {
		s.observer.BeforeIngest(flush)
	}
	failpoint := "flush.ingest"
	if tables.isInherited {
		failpoint = "child.first-flush"
	}
	s.engine.options.Runtime.HitFailpoint(failpoint + ".before")
	if err := s.ingest(paths); err != nil {
		return err
	}
	s.engine.options.Runtime.HitFailpoint(failpoint + ".after")
	s.updateDiskStats()
	s.raiseDemand(func(d *compactionDemand) {
		for _, table := range flush.RowTables {
			d.countFlush(table.ByteCount)
		}
	})
	if s.observer != nil {
		s.observer.AfterIngest()
	}
	return nil
}

// refreshCache updates the row cache for the flushed keys and returns the
// generation of the new files. A frozen store has passed its cache entries
// to its children, and gets generation zero.
func (s *Store) refreshCache(tables *sealedTables, spans []keys.Span) rowcache.Generation {
	s.mu.Lock()
	frozen, namespace := s.frozen, s.namespace
	s.mu.Unlock()
	if frozen {
		return 0
	}
	s.cacheGate.Close()
	generation := s.engine.rowCache.NewGeneration()
	if !namespace.IsUsed() {
		return generation
	}
	prefetch := func(keys [][]byte) { s.engine.rowCache.Prefetch(namespace, keys) }
	for _, view := range slices.Backward(tables.views) {
		for key, value := range view.AllRows(prefetch) {
			if containsKey(spans, key) {
				s.engine.rowCache.Refresh(namespace, generation, key, value)
			}
		}
	}
	return generation
}

// completeFlush replaces the flushed memory tables with the new files.
func (s *Store) completeFlush(tables *sealedTables, generation rowcache.Generation) {
	s.mu.Lock()
	s.durable = tables.record
	if s.onClosed != nil {
		s.mu.Unlock()
		return
	}
	defer s.publishFilesLocked(generation).releaseBlocking()
	s.setSealedLocked(slices.Delete(s.sealed, 0, 1))
	s.addMemoryLocked(-tables.byteCount)
	s.flushProgressBytes.Store(0)
	s.shrinkExtension()
	s.endInheritanceLocked()
	if len(s.sealed) > 0 {
		s.queue.Post(s.flushOldest)
	}
	onDurable := s.hooks.OnDurable
	s.mu.Unlock()
	if onDurable != nil {
		onDurable(tables.record.mark)
	}
}
