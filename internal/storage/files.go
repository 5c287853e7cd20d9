package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/keys"
	"github.com/finchline/splitkv/internal/rowcache"
	"github.com/finchline/splitkv/internal/tableindex"
)

// minPreloadedTables is the size of a large store's files, in multiples of Options.TableBytes.
const minPreloadedTables = 2

// fileSet is the content of Pebble between two ingestions. Compactions change
// the tables, but not that content.
type fileSet struct {
	store          *Store
	reader         *pebble.Snapshot
	generation     rowcache.Generation
	ingestCount    uint64 // the store's, when the fileSet was created
	referenceCount atomic.Int64

	indexOnce sync.Once
	index     *tableindex.Index // nil if the first read came after the next ingestion began
}

// ingest adds table files to an open store.
func (s *Store) ingest(paths []string) error {
	s.mu.Lock()
	s.ingestCount++
	s.mu.Unlock()
	s.markBusy()
	return s.db.Ingest(context.Background(), paths)
}

// publishFilesLocked shows Pebble's current content to new snapshots. The
// store must not be closed, and the caller must release previous.
func (s *Store) publishFilesLocked(generation rowcache.Generation) (previous *fileSet) {
	previous = s.files
	s.referenceCount.Add(1)
	s.files = &fileSet{store: s, reader: s.db.NewSnapshot(), generation: generation, ingestCount: s.ingestCount}
	s.files.referenceCount.Store(1)
	if !s.frozen {
		s.cacheGate.Open(generation)
	}
	return previous
}

// renewIndex replaces the table index of a store that has one, so that the
// files which compactions have deleted get closed. A large store keeps its
// index loaded even without reads, because loading it would stall a new leader.
func (s *Store) renewIndex() {
	isLarge := s.FileBytes() >= minPreloadedTables*s.engine.options.TableBytes
	s.mu.Lock()
	// While an ingestion is unpublished, its flush calls renewIndex later.
	if s.lastIndex == nil && !isLarge || s.onClosed != nil || s.files.ingestCount != s.ingestCount {
		s.mu.Unlock()
		return
	}
	previous := s.publishFilesLocked(s.files.generation)
	files := s.files
	files.referenceCount.Add(1)
	s.mu.Unlock()
	if index := files.getIndex(); index != nil {
		index.Preload(func() {})
	}
	files.releaseBlocking()
	previous.releaseBlocking()
}

// LoadTableIndex prepares fast reads of all current files in the background,
// and then calls done. Without it, the first read of a file prepares it.
func (s *Store) LoadTableIndex(done func()) error {
	snapshot, err := s.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.files.releaseBlocking()
	if index := snapshot.files.getIndex(); index != nil {
		index.Preload(done)
	} else {
		done()
	}
	return nil
}

func (f *fileSet) getIndex() *tableindex.Index {
	f.indexOnce.Do(f.buildIndex)
	return f.index
}

func (f *fileSet) buildIndex() {
	s := f.store
	levels, err := s.db.SSTables()
	s.mu.Lock()
	isCurrent := s.ingestCount == f.ingestCount
	s.mu.Unlock()
	if err != nil || !isCurrent {
		return
	}
	for level := range levels {
		// Each flush adds a table that holds only the state.
		levels[level] = slices.DeleteFunc(levels[level], func(info pebble.SSTableInfo) bool {
			return !rowSpan.Contains(info.Smallest.UserKey)
		})
	}
	previous := s.acquireLastIndex()
	if previous != nil {
		defer previous.Release()
	}
	f.index = s.engine.tableLoader.NewIndex(s.directory, levels, previous)
	f.index.Acquire()
	s.replaceLastIndex(f.index)
}

// replaceLastIndex takes over a reference to index, which may be nil. The last
// index keeps tables loaded from one fileSet to the next.
func (s *Store) replaceLastIndex(index *tableindex.Index) {
	s.mu.Lock()
	index, s.lastIndex = s.lastIndex, index
	s.mu.Unlock()
	if index != nil {
		index.Release()
	}
}

// acquireLastIndex returns nil if the store has no table index.
func (s *Store) acquireLastIndex() *tableindex.Index {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lastIndex != nil {
		s.lastIndex.Acquire()
	}
	return s.lastIndex
}

// get returns an immutable value, which is empty if there is no row. A key that
// no table has is not cached, as the filters prove that for the cost of a hit.
func (f *fileSet) get(namespace *rowcache.Namespace, storeKey []byte) ([]byte, error) {
	cache := f.store.engine.rowCache
	if value, found := cache.Get(namespace, f.generation, storeKey); found {
		return value, nil
	}
	var retained []byte
	retain := func(value []byte) {
		if retained = cache.Fill(&f.store.cacheGate, namespace, f.generation, storeKey, value); retained == nil {
			retained = bytes.Clone(value)
		}
	}
	if index := f.getIndex(); index != nil && index.Get(storeKey, retain) {
		return retained, nil
	}
	f.store.engine.pebbleGetCount.Add(1)
	value, closer, err := f.reader.Get(storeKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	retain(value)
	return retained, closer.Close()
}

// scan calls visit for each row of span in order, until visit returns false.
func (f *fileSet) scan(span keys.Span, visit func(key, value []byte) (more bool)) error {
	f.store.countScan()
	if index := f.getIndex(); index != nil {
		var ok bool
		if span.Start, ok = index.Scan(span.Start, span.End, visit); ok {
			return nil
		}
	}
	iterator, err := f.reader.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	for hasRow := iterator.First(); hasRow; hasRow = iterator.Next() {
		if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return iterator.Close() // returns the iterator's error
}

// release does not block. Closing a Pebble snapshot may wait for a manifest sync.
func (f *fileSet) release() {
	if f.referenceCount.Add(-1) == 0 {
		f.store.engine.options.Runtime.Go(f.close)
	}
}

func (f *fileSet) releaseBlocking() {
	if f.referenceCount.Add(-1) == 0 {
		f.close()
	}
}

func (f *fileSet) close() {
	if f.index != nil {
		f.index.Release()
	}
	_ = f.reader.Close() // always nil
	f.store.release()
}
