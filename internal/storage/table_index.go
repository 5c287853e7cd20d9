package storage

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/storage/tableindex"
)

// largeStoreBytes of files, or two memory tables' worth, make a store large.
const largeStoreBytes = 256 << 20

// renewIndex replaces the table index of a store that has one, so that the
// files which compactions have deleted get closed. A large store keeps its
// index loaded even without reads, because loading it would stall a new leader.
func (s *Store) renewIndex() {
	isLarge := s.FileBytes() >= min(2*s.engine.options.TableBytes, largeStoreBytes)
	s.mu.Lock()
	// While an ingestion is unpublished, its flush calls renewIndex later.
	if s.lastIndex.isEmpty() && !isLarge || s.onClosed != nil || s.files.ingestCount != s.ingestCount {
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
	previous := s.lastIndex.acquire()
	if previous != nil {
		defer previous.Release()
	}
	f.index = s.engine.tableLoader.NewIndex(s.directory, levels, previous)
	f.index.Acquire()
	s.lastIndex.replace(f.index)
}

// sharedIndex holds a store's last table index, which keeps tables loaded from one fileSet to the next.
type sharedIndex struct {
	mu    sync.Mutex
	index *tableindex.Index
}

// replace takes over a reference to index, which may be nil.
func (h *sharedIndex) replace(index *tableindex.Index) {
	h.mu.Lock()
	index, h.index = h.index, index
	h.mu.Unlock()
	if index != nil {
		index.Release()
	}
}

// acquire returns nil if there is no index.
func (h *sharedIndex) acquire() *tableindex.Index {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.index != nil {
		h.index.Acquire()
	}
	return h.index
}

func (h *sharedIndex) isEmpty() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.index == nil
}
