package storage

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/maxprocs"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/memtable"
	"github.com/finchline/splitkv/internal/storage/rowcache"
	"github.com/finchline/splitkv/internal/storage/rowtable"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

const (
	minFlushRetryDelay = 20 * time.Millisecond
	maxFlushRetryShift = 6
	// A sync takes several round trips to a busy disk, so a flush syncs syncGroupCount files at once.
	syncGroupCount = 4
	// On busy cores, a flush's sort and its refresh of the cache yield after flushTimeSlice. The replicas of a shard
	// flush together, and Go would preempt each only after 10 to 20 ms, at every step of a commit.
	flushTimeSlice = 2 * time.Millisecond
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
type RowTable = rowtable.Table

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
	if s.flusher.observer, s.flusher.observedSpans = observer, spans; spans != nil {
		s.cancelFlushLocked()
	}
}

var errFlushCanceled = errors.New("the flush was canceled")

// flusher is the state of a store's flushes.
type flusher struct {
	// Store.mu guards these fields. attempt is set while a flush is running or awaits a retry.
	attempt       *flushAttempt
	observedSpans []keys.Span

	// Only the I/O queue's tasks use this field.
	observer FlushObserver

	// Only the running flush uses these fields.
	writer     rowtable.Writer
	retryCount int
}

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
	if sealed := s.buffer.ListSealed(); s.flusher.attempt == nil && !s.buffer.IsFrozen() && len(sealed) > 0 {
		attempt := &flushAttempt{tables: sealed[0], spans: s.spans, observedSpans: s.flusher.observedSpans}
		s.flusher.attempt = attempt
		limiter := &s.engine.largeFlushes
		if attempt.tables.ByteCount*int64(1+attempt.tables.Attachment.siblingCount) <= maxSmallFlushBytes {
			limiter = &s.engine.smallFlushes
		} else {
			maxprocs.AnnounceBurst()
		}
		limiter.start(func() { s.runFlush(attempt) })
	}
}

func (s *Store) cancelFlushLocked() {
	if s.flusher.attempt != nil {
		s.flusher.attempt.isCanceled.Store(true)
	}
}

func (s *Store) restartFlush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flusher.attempt = nil
	s.startFlushLocked()
}

func (s *Store) runFlush(attempt *flushAttempt) {
	mark, state := attempt.tables.Attachment.mark, stateFiles{}
	flush := Flush{To: mark.Index, AppliedBytes: attempt.tables.ByteCount}
	writeFiles := func() (err error) {
		s.engine.options.Runtime.HitFailpoint("flush.write.before")
		defer s.engine.options.Runtime.HitFailpoint("flush.write.after")
		if flush.RowTables, err = s.writeRowTables(attempt); err == nil {
			state, err = s.writeStateFiles(attempt)
		}
		return err
	}
	ingestFiles := func() error {
		flush.From, flush.StatePath = s.DurableIndex(), state.rowPath
		if err := s.ingestTables(flush, state); err != nil {
			return err
		}
		if attempt.tables.Attachment.isInherited {
			s.engine.options.Runtime.HitFailpoint("child.first-flush.after")
		}
		s.db.SetStateBytes(state.rowBytes)
		s.completeFlush(mark, s.refreshCache(attempt.tables, attempt.spans))
		s.renewIndex()
		return nil
	}
	if attempt.tables.Attachment.isInherited {
		s.engine.options.Runtime.HitFailpoint("child.first-flush.before")
	}
	if s.runFlushStep(attempt, writeFiles) {
		s.PostIO(func() {
			s.runFlushStep(attempt, ingestFiles)
			s.resumeExports(false)
		})
	}
}

func (s *Store) writeRowTables(attempt *flushAttempt) ([]RowTable, error) {
	var unsynced []*tablefile.Writer
	syncFiles := func() error {
		files := unsynced
		unsynced = nil
		return s.engine.options.Runtime.RunParallel(len(files), func(index int) error { return files[index].Close() })
	}
	bounds, err := s.db.ListFlushBounds()
	if err != nil {
		return nil, err
	}
	boundingSpans := attempt.observedSpans
	// A short disk may have space for the compaction of only one table.
	if s.db.Compactions.IsDiskShort() {
		baseSpans, err := s.db.ListBaseSpans()
		if err != nil {
			return nil, err
		}
		boundingSpans = slices.Concat(boundingSpans, baseSpans)
	}
	for _, view := range attempt.tables.Views {
		view.SortInSteps(s.yieldFlush)
	}
	tables, err := s.flusher.writer.WriteTables(rowtable.Flush{
		Views: attempt.tables.Views, Spans: clipSpans(attempt.spans, tablefile.RowSpan), ObservedSpans: boundingSpans, ExtraBounds: bounds,
		CreateFile: func(index int) (string, rowtable.File, error) {
			if len(unsynced) == syncGroupCount {
				if err := syncFiles(); err != nil {
					return "", nil, err
				}
			}
			path := makeTemporaryPath(s.db, strconv.Itoa(index))
			file, err := s.engine.NewTableWriter(path)
			if err == nil {
				unsynced = append(unsynced, file)
			}
			return path, file, err
		},
		OnProgress: func(share float64) error {
			if attempt.isCanceled.Load() {
				return errFlushCanceled
			}
			s.buffer.SetFlushProgress(int64(share * float64(attempt.tables.ByteCount)))
			return nil
		},
	})
	return tables, cmp.Or(err, syncFiles())
}

func (s *Store) yieldFlush() { s.engine.flushYielder.YieldAfter(flushTimeSlice) }

// runFlushStep reports whether step ran and succeeded. Otherwise it arranges the next attempt.
func (s *Store) runFlushStep(attempt *flushAttempt, step func() error) bool {
	err := s.db.Use(func() error {
		err := errFlushCanceled
		if !attempt.isCanceled.Load() {
			err = step()
		}
		if err != nil {
			s.buffer.SetFlushProgress(0)
			return errors.Join(err, removeTemporaryFiles(s.db))
		}
		return nil
	})
	switch {
	case err == nil || errors.Is(err, ErrClosed) || s.engine.shared.FS.IsHalted():
	case errors.Is(err, errFlushCanceled):
		s.restartFlush()
	default:
		delay := minFlushRetryDelay << min(s.flusher.retryCount, maxFlushRetryShift)
		s.flusher.retryCount++
		s.engine.options.Logger.Warn("flush failed", "directory", s.Directory(), "retry_delay", delay, "error", err)
		s.db.Health.RecordResult(health.Flush, err)
		s.diagnoseWriteError(err)
		s.mu.Lock()
		s.abandonExportFlushesLocked()
		s.mu.Unlock()
		s.engine.options.Runtime.After(delay, s.restartFlush)
	}
	return err == nil
}

func (s *Store) ingestTables(flush Flush, state stateFiles) error {
	paths, byteCount := append([]string{flush.StatePath}, state.partPaths...), int64(0)
	for _, table := range flush.RowTables {
		paths = append(paths, table.Path)
		byteCount += table.ByteCount
	}
	s.engine.flushedBytes.Add(uint64(byteCount))

	s.linkExportsBefore(flush.To)
	if s.flusher.observer != nil {
		s.flusher.observer.BeforeIngest(flush)
	}
	s.engine.options.Runtime.HitFailpoint("flush.ingest.before")
	if err := s.db.Ingest(paths); err != nil {
		return err
	}
	s.engine.options.Runtime.HitFailpoint("flush.ingest.after")
	if err := s.db.DropStateParts(state.unusedParts); err != nil { // The next flush drops them.
		s.engine.options.Logger.Warn("cannot delete a part of an earlier state", "directory", s.Directory(), "error", err)
	}
	s.db.Compactions.CountFlush(byteCount)
	s.db.UpdateStats()
	if s.flusher.observer != nil {
		s.flusher.observer.AfterIngest()
	}
	return nil
}

// refreshCache updates the row cache for the flushed keys and returns the
// generation of the new files. A frozen store has passed its cache entries
// to its children, and gets generation zero.
func (s *Store) refreshCache(tables *sealedTables, spans []keys.Span) rowcache.Generation {
	s.mu.Lock()
	frozen, namespace := s.buffer.IsFrozen(), s.namespace
	s.mu.Unlock()
	if frozen {
		return 0
	}
	s.cacheGate.Close()
	generation := s.engine.rowCache.NewGeneration()
	if !namespace.IsUsed() || hasDeletedSpans(tables) {
		return generation
	}
	// Inherited tables hold the rows of every sibling, and the flush has sorted them.
	if tables.Attachment.isInherited {
		for _, span := range spans {
			cursor := memtable.NewCursor(tables.Views, span.Start, span.End)
			for key, value := cursor.Next(); key != nil; key, value = cursor.Next() {
				s.engine.rowCache.Refresh(namespace, generation, key, value)
			}
		}
		return generation
	}
	prefetch := func(keys [][]byte) {
		s.yieldFlush()
		s.engine.rowCache.Prefetch(namespace, keys)
	}
	for _, view := range slices.Backward(tables.Views) {
		for key, value := range view.AllRows(prefetch) {
			s.engine.rowCache.Refresh(namespace, generation, key, value)
		}
	}
	return generation
}

func hasDeletedSpans(tables *sealedTables) bool {
	return slices.ContainsFunc(tables.Views, memtable.View.HasDeletedSpans)
}

// completeFlush replaces the flushed memory tables with the new files.
func (s *Store) completeFlush(mark Mark, generation rowcache.Generation) {
	s.flusher.retryCount = 0
	s.db.Health.RecordResult(health.Flush, nil)
	s.mu.Lock()
	s.durable = mark
	if s.isClosed {
		s.mu.Unlock()
		return
	}
	defer s.publishFilesLocked(generation).ReleaseBlocking()
	if hasDeletedSpans(s.buffer.ListSealed()[0]) { // The row cache cannot find the entries of a span.
		s.namespace = s.engine.rowCache.NewNamespace()
	}
	s.buffer.RemoveOldest()
	s.flusher.attempt = nil
	s.startFlushLocked()
	onDurable := s.onDurable
	s.mu.Unlock()
	if onDurable != nil {
		onDurable(mark)
	}
}
