package storage

import (
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/memtable"
	"github.com/finchline/splitkv/internal/storage/rowcache"
)

// firstFlushDelay, with as much jitter, keeps the children's first flushes out
// of the moment in which their leaders work off the cutover's backlog.
const firstFlushDelay = 200 * time.Millisecond

// Handover is what a frozen parent holds in memory, for its children to inherit.
type Handover struct {
	parent    *Store
	mark      Mark
	views     []memtable.View // newest first
	byteCount int64
	namespace *rowcache.Namespace
}

// inheritance is the state of a child whose first flush is not durable yet.
type inheritance struct {
	deferredTasks []func()
}

// Freeze ends the store's life as a writer, at the last applied mark. A running
// flush completes, but no other starts, so a restart replays the log up to
// that mark again. Snapshot and Checkpoint keep working until Close.
func (s *Store) Freeze() *Handover {
	s.mu.Lock()
	defer s.mu.Unlock()
	handover := &Handover{
		parent:    s,
		mark:      s.mark,
		views:     s.appendViewsLocked(nil),
		byteCount: s.memoryBytes.Load(),
		namespace: s.namespace,
	}
	s.freezeLocked()
	return handover
}

// Inherit makes s the owner of the parent's rows in spans, at the parent's
// final mark, with no I/O. The files of s must hold those rows as of an index
// at which the parent's files stood at or after Freeze. The first flush starts
// shortly, after the parent's running flush, and makes the result of
// encodeState durable.
func (s *Store) Inherit(handover *Handover, spans []keys.Span, encodeState func() []byte) {
	s.mu.Lock()
	s.inherited, s.inheriting = true, &inheritance{}
	s.mark, s.spans, s.namespace = handover.mark, spans, handover.namespace
	tables := &sealedTables{
		views:       handover.views,
		record:      stateRecord{mark: handover.mark},
		byteCount:   handover.byteCount / 2, // shared with the sibling
		isInherited: true,
	}
	s.setSealedLocked([]*sealedTables{tables})
	s.addMemoryLocked(tables.byteCount)
	s.publishFilesLocked(s.engine.rowCache.NewGeneration()).release()
	s.mu.Unlock()

	// The parent's running flush may still write to s and to the row cache.
	runtime := s.engine.options.Runtime
	runtime.After(firstFlushDelay+env.Jitter(runtime, firstFlushDelay), func() {
		tables.record.state = encodeState() // only the flush reads it
		handover.parent.PostIO(func() {
			s.queue.Post(s.flushOldest)
			s.PostIO(s.ResumeCompactions)
		})
	})
}

func (s *Store) endInheritanceLocked() {
	if s.inheriting != nil {
		for _, task := range s.inheriting.deferredTasks {
			s.queue.Post(task)
		}
		s.inheriting = nil
	}
}
