package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/prefetch"
	"github.com/finchline/splitkv/internal/storage/memtable"
	"github.com/finchline/splitkv/internal/storage/rowcache"
	"github.com/finchline/splitkv/internal/storage/tableindex"
)

// maxPrefetchedEffectBytes fit in a core's cache.
const maxPrefetchedEffectBytes = 256 << 10

// Hooks receive a store's events. They run on any task and must not block.
type Hooks struct {
	// OnDurable reports that a Seal is durable and its table has left memory.
	OnDurable func(Mark)
	// OnCorruption reports damage that a read or a compaction found.
	OnCorruption func(error)
}

// Store holds one replica's rows. Apply, NeedsSeal, Seal, Export and Freeze
// form the writer, which has one caller at a time and never blocks. Other
// methods may be called from any task, unless they say otherwise.
type Store struct {
	engine      *Engine
	directory   string
	db          *pebble.DB
	compactions *compactionClient
	cacheGate   rowcache.Gate
	// referenceCount counts the owner, each fileSet and running I/O. The
	// database closes when it reaches zero.
	referenceCount atomic.Int64

	// hasBadBlock is set inside the read that finds corruption, before any hook runs.
	hasBadBlock atomic.Bool

	flushFailures, compactionFailures, checkpointFailures FailureCounter

	opened         atomic.Bool // db is set
	statsMu        sync.Mutex  // keeps an older reading from replacing a newer one
	memoryBytes    atomic.Int64
	extensionBytes atomic.Int64 // see ExtendBacklog
	// flushProgressBytes is the part of memoryBytes that the running flush has written.
	flushProgressBytes atomic.Int64
	diskBytes          atomic.Int64
	readAmplification  atomic.Int64

	// Only the writer uses this field.
	active *memtable.Table

	// Only the I/O queue's tasks use these fields.
	queue             *env.Queue
	observer          FlushObserver
	cancelIdleTimeout func()

	// Only the running flush uses these fields.
	flushRetryCount int
	flushBounds     [][]byte // in order; where the next flush prefers to end files

	mu           sync.Mutex
	mark         Mark
	activeView   memtable.View
	sealed       []*sealedTables // oldest first
	sealedView   []memtable.View // the views in sealed, newest first; immutable
	files        *fileSet
	ingestCount  uint64 // ingestions begun
	lastIndex    *tableindex.Index
	appliedBytes int64 // cumulative memory table bytes
	durable      stateRecord
	namespace    *rowcache.Namespace
	spans        []keys.Span // if set, rows outside them are inherited and belong to a sibling
	hooks        Hooks
	corruption   error
	onClosed     func() // set by Close
	frozen       bool
	inherited    bool
	// heldTasks is not nil while a split's child waits for its parent's I/O queue.
	heldTasks []func()
	// flush is set while a flush is running or awaits a retry.
	flush         *flushAttempt
	observedSpans []keys.Span
}

// sealedTables is the input of one flush.
type sealedTables struct {
	views     []memtable.View // newest first
	record    stateRecord
	byteCount int64
	// encodeState, set only for inherited tables, supplies the state of record.
	encodeState func() []byte
	// waiters go to the I/O queue once the tables are durable, a flush has failed, or the store is frozen.
	waiters []func()
}

// SetHooks puts the store into service, and must be called once. It reports
// at once the events that the store had before the call: corruption, and the
// first flush of a split's child.
func (s *Store) SetHooks(hooks Hooks) {
	s.mu.Lock()
	s.hooks = hooks
	hasFlushed, mark, corruption := s.inherited && !s.isPendingLocked(), s.durable.mark, s.corruption
	s.mu.Unlock()
	s.engine.options.Runtime.Go(s.renewIndex)
	if hasFlushed && hooks.OnDurable != nil {
		hooks.OnDurable(mark)
	}
	if corruption != nil && hooks.OnCorruption != nil {
		hooks.OnCorruption(corruption)
	}
}

func (s *Store) reportCorruption(err error) {
	s.mu.Lock()
	isFirst, onCorruption := s.corruption == nil, s.hooks.OnCorruption
	s.corruption = err
	s.mu.Unlock()
	if isFirst && onCorruption != nil {
		onCorruption(err)
	}
}

// DurableState returns the mark and state of the last durable Seal. Until its
// first flush, a split's child returns those of its parent.
func (s *Store) DurableState() (Mark, []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.durable.mark, s.durable.state
}

// DurableIndex returns the index of DurableState's mark.
func (s *Store) DurableIndex() ids.Index {
	mark, _ := s.DurableState()
	return mark.Index
}

// Apply copies effects into the store and advances it to mark. Snapshots see
// all of the effects or none. Malformed effects change nothing.
func (s *Store) Apply(effects []byte, mark Mark) error {
	prefetch.Bytes(effects[:min(len(effects), maxPrefetchedEffectBytes)])
	var reservedKey []byte
	err := RangeEffects(effects, func(key, _ []byte) {
		if key[0] >= rowSpan.End[0] {
			reservedKey = key
		}
	})
	if err != nil {
		return err
	}
	if reservedKey != nil {
		return fmt.Errorf("effect has key %q, which is not below the state key", reservedKey)
	}

	previousBytes := s.active.ByteCount()
	_ = RangeEffects(effects, s.active.Put) // validated above
	view := s.active.Commit()
	s.mu.Lock()
	s.mark, s.activeView = mark, view
	s.appliedBytes += s.active.ByteCount() - previousBytes
	s.addMemoryLocked(s.active.ByteCount() - previousBytes)
	s.mu.Unlock()
	return nil
}

// addMemoryLocked accounts for tables that this store is going to flush.
func (s *Store) addMemoryLocked(byteCount int64) {
	if !s.frozen {
		s.memoryBytes.Add(byteCount)
		s.engine.memoryBytes.Add(byteCount)
	}
}

// NeedsSeal reports whether the active table is large enough to flush.
func (s *Store) NeedsSeal() bool {
	options := &s.engine.options
	byteCount := min(s.active.ByteCount(), s.memoryBytes.Load()) // zero once frozen
	return byteCount >= options.TableBytes ||
		byteCount > options.TableBytes/32 && s.engine.memoryBytes.Load() > options.MemoryBytes
}

// Seal starts to make the last applied mark durable, together with a copy of
// state. It does nothing after Freeze or Close.
func (s *Store) Seal(state []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.frozen {
		return
	}
	s.setSealedLocked(append(s.sealed, &sealedTables{
		views:     []memtable.View{s.activeView},
		record:    stateRecord{s.mark, bytes.Clone(state)},
		byteCount: s.active.ByteCount(),
	}))
	s.active, s.activeView = memtable.New(s.active.KeyCount()), memtable.View{}
	s.startFlushLocked()
}

func (s *Store) setSealedLocked(sealed []*sealedTables) {
	s.sealed, s.sealedView = sealed, nil
	for _, tables := range slices.Backward(sealed) {
		s.sealedView = append(s.sealedView, tables.views...)
	}
}

// appendViewsLocked appends the views of all memory tables, newest first.
func (s *Store) appendViewsLocked(views []memtable.View) []memtable.View {
	return append(append(views, s.activeView), s.sealedView...)
}

// freezeLocked stops flushes, compactions and cache fills, permanently.
func (s *Store) freezeLocked() {
	s.addMemoryLocked(-s.memoryBytes.Load())
	s.frozen = true
	s.cacheGate.Close()
	s.cancelFlushLocked()
	s.postWaitersLocked(s.sealed...)
	s.compactions.updateDemand(func(d *compactionDemand) { d.isFrozen = true })
}

// Close discards what is not durable. done runs once running I/O has ended
// and all snapshots are closed. Close must be called once.
func (s *Store) Close(done func()) {
	s.beginClose(done).release()
	s.release()
}

// CloseUnused is a blocking Close for a store that has had no writer, and has
// no open snapshot and no running I/O.
func (s *Store) CloseUnused() {
	s.beginClose(func() {}).releaseBlocking()
	s.closeDB()
}

func (s *Store) beginClose(done func()) *fileSet {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.freezeLocked()
	s.onClosed = done
	return s.files
}

func (s *Store) closeDB() {
	defer s.onClosed()
	defer s.replaceLastIndex(nil)
	s.cancelIdleTimeout()
	if err := s.db.Close(); err != nil {
		s.engine.options.Logger.Warn("closing a store failed", "directory", s.directory, "error", err)
	}
}

// withDB runs task and keeps the database open meanwhile.
func (s *Store) withDB(task func() error) error {
	s.mu.Lock()
	if s.onClosed != nil {
		s.mu.Unlock()
		return ErrClosed
	}
	s.referenceCount.Add(1)
	s.mu.Unlock()
	defer s.release()
	return task()
}

func (s *Store) release() {
	if s.referenceCount.Add(-1) == 0 {
		s.engine.options.Runtime.Go(s.closeDB)
	}
}
