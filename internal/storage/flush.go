package storage

import (
	"errors"
	"slices"
	"sync/atomic"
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
// observed flush crosses a bound of spans, so a running flush starts over. It
// must run on the I/O queue.
func (s *Store) SetFlushObserver(observer FlushObserver, spans []keys.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.observer, s.observedSpans = observer, spans; spans != nil {
		s.cancelFlushLocked()
	}
}

var errFlushCanceled = errors.New("the flush was canceled")

// flushAttempt is one attempt to flush the oldest sealed tables. It writes its
// files on a task of its own, which on an overloaded disk takes many seconds,
// and then ingests them on the I/O queue.
type flushAttempt struct {
	tables               *sealedTables
	spans, observedSpans []keys.Span
	isCanceled           atomic.Bool
}

// startFlushLocked flushes the oldest sealed tables, unless a flush is running.
func (s *Store) startFlushLocked() {
	if s.flush == nil && !s.frozen && len(s.sealed) > 0 {
		attempt := &flushAttempt{tables: s.sealed[0], spans: s.spans, observedSpans: s.observedSpans}
		s.flush = attempt
		s.engine.options.Runtime.Go(func() { s.runFlush(attempt) })
	}
}

func (s *Store) cancelFlushLocked() {
	if s.flush != nil {
		s.flush.isCanceled.Store(true)
	}
}

func (s *Store) restartFlush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flush = nil
	s.startFlushLocked()
}

func (s *Store) runFlush(attempt *flushAttempt) {
	record := attempt.tables.record
	if encode := attempt.tables.encodeState; encode != nil {
		record.state = encode()
	}
	flush := Flush{To: record.mark.Index, AppliedBytes: attempt.tables.byteCount}
	writeFiles := func() (err error) {
		s.engine.options.Runtime.HitFailpoint("flush.write.before")
		defer s.engine.options.Runtime.HitFailpoint("flush.write.after")
		if flush.RowTables, err = s.writeRowTables(attempt); err == nil {
			flush.StatePath, err = s.writeStateTable(record)
		}
		return err
	}
	ingestFiles := func() error {
		flush.From = s.DurableIndex()
		if err := s.ingestTables(flush); err != nil {
			return err
		}
		if attempt.tables.encodeState != nil {
			s.engine.options.Runtime.HitFailpoint("child.first-flush.after")
		}
		s.completeFlush(attempt.tables, record, s.refreshCache(attempt.tables, attempt.spans))
		s.renewIndex()
		return nil
	}
	if attempt.tables.encodeState != nil {
		s.engine.options.Runtime.HitFailpoint("child.first-flush.before")
	}
	if s.runFlushStep(attempt, writeFiles) {
		s.PostIO(func() { s.runFlushStep(attempt, ingestFiles) })
	}
}

// runFlushStep reports whether step ran and succeeded. Otherwise it arranges the next attempt.
func (s *Store) runFlushStep(attempt *flushAttempt, step func() error) bool {
	err := s.withDB(func() error {
		err := errFlushCanceled
		if !attempt.isCanceled.Load() {
			err = step()
		}
		if err != nil {
			s.flushProgressBytes.Store(0)
			return errors.Join(err, s.removeTemporaryFiles())
		}
		return nil
	})
	switch {
	case err == nil || errors.Is(err, ErrClosed) || s.engine.fs.halted.Load():
	case errors.Is(err, errFlushCanceled):
		s.restartFlush()
	default:
		delay := minFlushRetryDelay << min(s.flushRetryCount, maxFlushRetryShift)
		s.flushRetryCount++
		s.engine.options.Logger.Warn("flush failed", "directory", s.directory, "retry_delay", delay,
			"error", s.observeResult(&s.flushFailures, err))
		s.mu.Lock()
		s.postWaitersLocked(s.sealed...)
		s.mu.Unlock()
		s.engine.options.Runtime.After(delay, s.restartFlush)
	}
	return err == nil
}

func (s *Store) postWaitersLocked(sealed ...*sealedTables) {
	for _, tables := range sealed {
		for _, waiter := range tables.waiters {
			s.postIOLocked(waiter)
		}
		tables.waiters = nil
	}
}

func (s *Store) ingestTables(flush Flush) error {
	paths := []string{flush.StatePath}
	for _, table := range flush.RowTables {
		paths = append(paths, table.Path)
		s.engine.flushedBytes.Add(uint64(table.ByteCount))
	}

	if s.observer != nil {
		s.observer.BeforeIngest(flush)
	}
	s.engine.options.Runtime.HitFailpoint("flush.ingest.before")
	if err := s.ingest(paths); err != nil {
		return err
	}
	s.engine.options.Runtime.HitFailpoint("flush.ingest.after")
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
func (s *Store) completeFlush(tables *sealedTables, record stateRecord, generation rowcache.Generation) {
	s.flushRetryCount = 0
	s.flushFailures.count.Store(0)
	s.mu.Lock()
	s.durable = record
	if s.onClosed != nil {
		s.mu.Unlock()
		return
	}
	defer s.publishFilesLocked(generation).releaseBlocking()
	s.setSealedLocked(slices.Delete(s.sealed, 0, 1))
	s.addMemoryLocked(-tables.byteCount)
	s.flushProgressBytes.Store(0)
	s.shrinkExtension()
	s.postWaitersLocked(tables)
	s.flush = nil
	s.startFlushLocked()
	onDurable := s.hooks.OnDurable
	s.mu.Unlock()
	if onDurable != nil {
		onDurable(record.mark)
	}
}
