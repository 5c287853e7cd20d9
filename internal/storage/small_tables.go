package storage

import (
	"github.com/finchline/splitkv/internal/storage/database"
)

// coalesceSmallTables rewrites one run of small tables. Each split, merge and small flush adds some, and each
// takes a file descriptor. Pebble never combines tables that overlap no others. It calls done from any task.
func (s *Store) coalesceSmallTables(done func(error)) {
	var run database.TableRun
	err := s.db.Use(func() (err error) {
		run, err = s.chooseSmallTableRun()
		return err
	})
	if run.TableCount == 0 || err != nil {
		done(err)
		return
	}
	s.PostIO(func() {
		if err := s.db.Use(func() error { return s.ingestOuterRows(run) }); err != nil {
			done(err)
			return
		}
		s.engine.options.Runtime.Go(func() {
			done(s.db.Use(func() error { return s.db.CompactSpan(s.garbage.ctx, run.Span) }))
		})
	})
}

// chooseSmallTableRun returns no run while a compaction would compete with requests, or start a large one that is deferred.
func (s *Store) chooseSmallTableRun() (database.TableRun, error) {
	s.mu.Lock()
	isSettled := !s.isPendingLocked() && !s.buffer.IsFrozen()
	s.mu.Unlock()
	compactions := s.db.Compactions
	if !isSettled || s.engine.options.Deterministic || s.defersGarbageSampling() || compactions.IsDiskShort() ||
		compactions.GetSurgeBytes() > 0 || compactions.EstimateDeferredBytes() > database.MaxCoalescedBytes {
		return database.TableRun{}, nil
	}
	runs, err := s.db.ListSmallTableRuns()
	if len(runs) == 0 {
		return database.TableRun{}, err
	}
	return runs[s.engine.options.Runtime.Uint64()%uint64(len(runs))], err // One that cannot shrink must not block the others.
}

// ingestOuterRows must run on the I/O queue. The files keep their generation, because their content is the same.
func (s *Store) ingestOuterRows(run database.TableRun) error {
	defer s.renewIndex()
	err := s.db.IngestOuterRows(run.Span, makeTemporaryPath(s.db, "outer"))
	s.mu.Lock()
	if !s.isClosed && !s.files.IsCurrent() {
		defer s.publishFilesLocked(s.files.generation).ReleaseBlocking()
	}
	s.mu.Unlock()
	return err
}
