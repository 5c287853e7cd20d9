package storage

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/rowcache"
	"github.com/finchline/splitkv/internal/tableindex"
)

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
// files which compactions have deleted get closed.
func (s *Store) renewIndex() {
	s.mu.Lock()
	// While an ingestion is unpublished, its flush calls renewIndex later.
	if s.lastIndex == nil || s.onClosed != nil || s.files.ingestCount != s.ingestCount {
		s.mu.Unlock()
		return
	}
	previous := s.publishFilesLocked(s.files.generation)
	files := s.files
	files.referenceCount.Add(1)
	s.mu.Unlock()
	files.indexOnce.Do(files.buildIndex)
	files.releaseBlocking()
	previous.releaseBlocking()
}

// LoadTableIndex prepares fast reads of all current files in the background,
// and then calls done. Without it, a file is prepared after its first read.
func (s *Store) LoadTableIndex(done func()) error {
	snapshot, err := s.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.files.releaseBlocking()
	if snapshot.files.indexOnce.Do(snapshot.files.buildIndex); snapshot.files.index == nil {
		done()
	} else {
		snapshot.files.index.LoadAll(done)
	}
	return nil
}

func (f *fileSet) buildIndex() {
	s := f.store
	levels, err := s.db.SSTables()
	s.mu.Lock()
	isCurrent, previous := s.ingestCount == f.ingestCount, s.lastIndex
	if previous != nil {
		previous.Acquire()
		defer previous.Release()
	}
	s.mu.Unlock()
	if err != nil || !isCurrent {
		return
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

// shareLoadedTables returns nil if the store has no table index.
func (s *Store) shareLoadedTables() *tableindex.Index {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lastIndex == nil {
		return nil
	}
	return s.lastIndex.ShareLoaded()
}

var blockReaderPool = sync.Pool{New: func() any { return new(tableindex.BlockReader) }}

// get returns an immutable value. An absent row is not cached, because the
// filters prove its absence for about the cost of a cache hit.
func (f *fileSet) get(namespace *rowcache.Namespace, storeKey []byte) ([]byte, error) {
	cache := f.store.engine.rowCache
	if value, found := cache.Get(namespace, f.generation, storeKey); found {
		return value, nil
	}
	retain := func(value []byte) []byte {
		if value == nil {
			return nil
		}
		if cached := cache.Fill(&f.store.cacheGate, namespace, f.generation, storeKey, value); cached != nil {
			return cached
		}
		return bytes.Clone(value)
	}

	if f.indexOnce.Do(f.buildIndex); f.index != nil {
		reader := blockReaderPool.Get().(*tableindex.BlockReader)
		defer blockReaderPool.Put(reader)
		if value, ok := f.index.Get(reader, storeKey); ok {
			return retain(value), nil
		}
	}
	f.store.engine.pebbleGetCount.Add(1)
	value, closer, err := f.reader.Get(storeKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return retain(value), closer.Close()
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
