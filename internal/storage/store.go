package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/prefetch"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/rowcache"
	"github.com/finchline/splitkv/internal/storage/tablefile"
	"github.com/finchline/splitkv/internal/storage/writebuffer"
)

// maxPrefetchedEffectBytes fit in a core's cache.
const maxPrefetchedEffectBytes = 256 << 10

// Hooks receive a store's events. They run on any task and must not block.
type Hooks struct {
	// OnDurable reports that a Seal is durable and its table has left memory.
	OnDurable func(Mark)
	// OnCorruption reports that the store's own files are damaged, or stay unreadable.
	OnCorruption func(error)
	// OnExpiredSpan reports a span whose expired rows slow scans. See CompactSweptSpan.
	OnExpiredSpan func(keys.Span)
}

// Store holds one replica's rows. Apply, NeedsSeal, Seal, Export and Freeze
// form the writer, which has one caller at a time and never blocks. Other
// methods may be called from any task, unless they say otherwise.
//
// Its parts own their state. The Store only moves rows from buffer to files,
// and shows both to a Snapshot as of one instant.
type Store struct {
	engine *Engine
	db     *database.DB

	queue     ioQueue
	flusher   flusher
	cacheGate rowcache.Gate
	sampler   rowSampler
	garbage   garbageCollector
	scanned   scannedGarbage

	mu          sync.Mutex
	mark        Mark
	buffer      *writebuffer.Buffer[seal]
	files       fileSet
	durable     Mark
	namespace   *rowcache.Namespace
	spans       []keys.Span // if set, rows outside them are inherited and belong to a sibling
	inherited   bool
	isReleased  bool // see ReleaseMemory
	onDurable   func(Mark)
	isClosed    bool
	closeSignal chan struct{} // nil until GetCloseSignal
	// listSharedState is nil, or the argument of SetSharedState until its use.
	listSharedState func() [][]byte
	// reservedExports have no checkpoint yet, and waitingExports are in AwaitFlush.
	reservedExports, waitingExports []*Export
}

// seal is what a flush needs besides its rows.
type seal struct {
	mark        Mark
	encodeState func() []byte
	// listSharedState may be nil. parent is set if isInherited.
	listSharedState func() [][]byte
	parent          *database.DB
	isInherited     bool
	// siblingCount other stores flush as much of the same tables, at about the same time.
	siblingCount int
}

type sealedTables = writebuffer.Sealed[seal]

// SetHooks puts the store into service, and must be called once. It reports
// at once the events that the store had before the call: corruption, and the
// first flush of a split's child.
func (s *Store) SetHooks(hooks Hooks) {
	s.mu.Lock()
	s.onDurable, s.scanned.onExpiredSpan = hooks.OnDurable, hooks.OnExpiredSpan
	hasFlushed, mark := s.inherited && !s.isPendingLocked(), s.durable
	s.mu.Unlock()
	s.engine.options.Runtime.Go(s.renewIndex)
	if hasFlushed && hooks.OnDurable != nil {
		hooks.OnDurable(mark)
	}
	s.db.Health.SetHook(hooks.OnCorruption)
}

// GetFailure returns the error of an operation that the store needs and keeps retrying, else its health.LatentDamage, or nil.
func (s *Store) GetFailure() error {
	monitor := &s.db.Health
	s.mu.Lock()
	isFrozen := s.buffer.IsFrozen()
	s.mu.Unlock()
	if isFrozen {
		return cmp.Or(monitor.GetFailure(health.Read), monitor.GetFailure(health.Cut))
	}
	err := cmp.Or(monitor.GetFailure(health.Read), monitor.GetFailure(health.Flush))
	// A compaction that no write waits for may never be retried.
	if err == nil && s.db.Compactions.GetPressure() > 0 {
		err = monitor.GetFailure(health.Compaction)
	}
	return cmp.Or(err, monitor.GetFailure(health.Scrub))
}

// ReadDurableState passes visit the mark and state of the last durable Seal. Until its
// first flush, a split's child has those of its parent. It blocks on I/O.
// state is valid only during the call, and visit must not use a store.
func (s *Store) ReadDurableState(visit func(mark Mark, state []byte) error) error {
	return s.db.Use(func() error {
		return visitStateRecord(s.db, func(record stateRecord) error { return visit(record.mark, record.state) })
	})
}

// DurableState returns a copy of what ReadDurableState reads.
func (s *Store) DurableState() (mark Mark, state []byte, err error) {
	err = s.ReadDurableState(func(durableMark Mark, durableState []byte) error {
		mark, state = durableMark, bytes.Clone(durableState)
		return nil
	})
	return mark, state, err
}

// DurableIndex returns the index of the last durable Seal.
func (s *Store) DurableIndex() ids.Index {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.durable.Index
}

// Apply copies effects into the store and advances it to mark. Snapshots see
// all of the effects or none. Malformed effects change nothing.
func (s *Store) Apply(effects []byte, mark Mark) error {
	prefetch.Bytes(effects[:min(len(effects), maxPrefetchedEffectBytes)])
	var reservedKey []byte
	var spanErr error
	finder := runFinder{minRunBytes: int(s.engine.options.TableBytes / maxLoadedRunCount)}
	err := RangeEffects(effects, func(key, value []byte) {
		s.sampler.observeRow(key, value)
		finder.observeRow(key, value)
		if key[0] >= tablefile.RowSpan.End[0] {
			reservedKey = key
		}
	}, func(span keys.Span) {
		finder.finishRun()
		if !keys.Range(recordSpan).Covers(keys.Range(span)) {
			spanErr = fmt.Errorf("effect deletes %q, which is not a span of records", span)
		}
	})
	if err := cmp.Or(err, spanErr); err != nil {
		return err
	}
	if reservedKey != nil {
		return fmt.Errorf("effect has key %q, which is not below the state key", reservedKey)
	}

	finder.finishRun()
	s.putEffects(effects, finder.runs)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mark = mark
	s.buffer.Commit()
	return nil
}

// NeedsSeal reports whether the active table is large enough to flush.
func (s *Store) NeedsSeal() bool { return s.buffer.NeedsSeal(s.engine.options.Runtime.Elapsed()) }

// Seal starts to make the last applied mark durable, together with a copy of
// state. It does nothing after Freeze or Close.
func (s *Store) Seal(state []byte) {
	state = bytes.Clone(state)
	s.SealWithEncoder(func() []byte { return state })
}

// SealWithEncoder is Seal for a state that each attempt of the flush encodes, on any task.
func (s *Store) SealWithEncoder(encodeState func() []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.buffer.IsFrozen() {
		s.buffer.Seal(seal{mark: s.mark, encodeState: encodeState, listSharedState: s.takeSharedStateLocked()})
		s.startFlushLocked()
	}
}

// freezeLocked stops flushes, compactions and cache fills, permanently.
func (s *Store) freezeLocked() {
	s.buffer.Freeze()
	s.cacheGate.Close()
	s.cancelFlushLocked()
	s.abandonExportFlushesLocked()
	s.db.Compactions.Stop()
	s.garbage.cancel()
}

// Close discards what is not durable. done runs once running I/O has ended
// and all snapshots are closed. Close must be called once.
func (s *Store) Close(done func()) {
	s.beginClose().Release()
	s.db.Close(done)
}

// CloseUnused is a blocking Close for a store that has had no writer, and has
// no open snapshot and no running I/O.
func (s *Store) CloseUnused() {
	s.beginClose().ReleaseBlocking()
	s.db.CloseUnused()
}

// GetCloseSignal returns a channel that a later Close closes, for the holder of a long-lived Snapshot.
func (s *Store) GetCloseSignal() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closeSignal == nil {
		s.closeSignal = make(chan struct{})
	}
	return s.closeSignal
}

func (s *Store) beginClose() fileSet {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.freezeLocked()
	if !s.isClosed && s.closeSignal != nil {
		close(s.closeSignal)
	}
	s.isClosed = true
	s.engine.Pins.removeStore(s)
	return s.files
}
