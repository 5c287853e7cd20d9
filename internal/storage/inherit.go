package storage

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/memtable"
	"github.com/finchline/splitkv/internal/storage/rowcache"
	"github.com/finchline/splitkv/internal/storage/writebuffer"
)

const (
	// firstFlushDelay, with as much jitter, keeps the children's first flushes out
	// of the moment in which their leaders work off the cutover's backlog.
	// On busy cores that takes longer, so the delay is up to maxFirstFlushDelay.
	firstFlushDelay, maxFirstFlushDelay = 200 * time.Millisecond, 4 * time.Second
	// A new child often splits again or moves away, either of which discards a
	// compaction. It therefore starts only urgent ones for compactionDelay.
	compactionDelay = 10 * time.Second
)

// Handover is what a frozen parent holds in memory, for its children to inherit.
type Handover struct {
	parent *Store
	// views, newest first, hold the changes after durableIndex through mark.
	views        []memtable.View
	durableIndex ids.Index
	mark         Mark
	childCount   int
	// childBytes is each child's equal share of the size of views.
	childBytes int64
	namespace  *rowcache.Namespace
	// listSharedState may be nil.
	listSharedState func() [][]byte
}

// Freeze ends the store's life as a writer, at the last applied mark. It cancels
// a flush that has not begun to ingest, because childCount children write the
// same rows. A restart therefore replays the log up to that mark again. Snapshot
// keeps working until ReleaseMemory, and StreamDurableFiles until Close.
func (s *Store) Freeze(childCount int) *Handover {
	s.mu.Lock()
	defer s.mu.Unlock()
	handover := &Handover{
		parent:       s,
		views:        slices.DeleteFunc(s.buffer.AppendViews(nil), func(view memtable.View) bool { return view.KeyCount() == 0 && !view.HasDeletedSpans() }),
		durableIndex: s.durable.Index,
		mark:         s.mark,
		childCount:   childCount,
		childBytes:   s.MemoryBytes() / int64(childCount),
		namespace:    s.namespace,

		listSharedState: s.takeSharedStateLocked(),
	}
	s.freezeLocked()
	return handover
}

// ReleaseMemory freezes the store and drops its references to its memory tables,
// so that they end with the children's first flushes. Snapshot fails from then on.
func (s *Store) ReleaseMemory() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.freezeLocked()
	s.buffer.DropRows()
	s.isReleased = true
}

// CanComplete reports whether the handover holds every change that the files of child lack.
func (h *Handover) CanComplete(child *Store) bool { return child.DurableIndex() >= h.durableIndex }

// Inherit makes s the owner of the parent's rows in spans, at the parent's
// final mark, with no I/O. handover.CanComplete(s) must hold. The first flush
// makes those rows and the result of encodeState durable. Until then, s can
// be written, read, cut, exported and frozen like any store.
func (s *Store) Inherit(handover *Handover, spans []keys.Span, encodeState func() []byte) {
	s.mu.Lock()
	s.inherited = true
	s.queue.hold()
	s.db.Compactions.Inherit(handover.parent.db.Compactions, handover.childCount)
	s.flusher.writer.Inherit(&handover.parent.flusher.writer)
	s.mark, s.spans, s.namespace = handover.mark, spans, handover.namespace
	s.buffer.Inherit(&sealedTables{
		Views: handover.views, ByteCount: handover.childBytes,
		Attachment: seal{
			mark: handover.mark, encodeState: encodeState, listSharedState: handover.listSharedState,
			parent: handover.parent.db, isInherited: true, siblingCount: handover.childCount - 1,
		},
	})
	s.publishFilesLocked(s.engine.rowCache.NewGeneration()).Release()
	s.mu.Unlock()

	// The parent's running ingestion may still write to s and to the row cache.
	handover.parent.PostIO(s.queue.release)
	runtime := s.engine.options.Runtime
	runtime.After(compactionDelay, s.DeferCompactions())
	s.engine.runAfterBusyCores(compactionDelay, maxReliefDuration, s.db.Compactions.DeferRoutine())
	if len(handover.views) >= writebuffer.MaxSealedCount {
		runtime.Go(s.startFirstFlush) // each generation adds a table that reads must probe
	} else {
		s.engine.runAfterBusyCores(firstFlushDelay+env.Jitter(runtime, firstFlushDelay), maxFirstFlushDelay, s.startFirstFlush)
	}
}

// startFirstFlush yields to a compaction that is due. Each split in a series
// would otherwise deepen level 0 and discard that compaction, until writes stop.
// A Seal starts the flush regardless.
func (s *Store) startFirstFlush() {
	s.ResumeCompactions()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.db.Compactions.IsTooDeep() {
		s.startFlushLocked()
	} else if s.isPendingLocked() && !s.buffer.IsFrozen() {
		s.engine.options.Runtime.After(firstFlushDelay, s.startFirstFlush)
	}
}

func (s *Store) isPendingLocked() bool {
	sealed := s.buffer.ListSealed()
	return len(sealed) > 0 && sealed[0].Attachment.isInherited
}
