package storage

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/rowcache"
	"github.com/finchline/splitkv/internal/storage/tableindex"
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
	if !s.buffer.IsFrozen() {
		s.cacheGate.Open(generation)
	}
	return previous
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
// It may also pass deletions, with a nil value.
func (f *fileSet) scan(span keys.Span, visit func(key, value []byte) (more bool)) error {
	f.store.compactions.CountScan(f.store.ReadAmplification())
	if index := f.getIndex(); index != nil {
		var ok bool
		if span.Start, ok = index.Scan(span.Start, span.End, visit); ok {
			return nil
		}
	}
	return scanPebble(f.reader, span, visit)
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
