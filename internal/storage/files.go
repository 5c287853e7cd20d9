package storage

import (
	"bytes"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/rowcache"
)

// largeStoreBytes of files, or two memory tables' worth, make a store large.
const largeStoreBytes = 256 << 20

// fileSet is a store's files as seen through the row cache.
type fileSet struct {
	*database.View
	store      *Store
	generation rowcache.Generation
}

// publishFilesLocked shows the database's current content to new snapshots. The
// store must not be closed, and the caller must release previous.
func (s *Store) publishFilesLocked(generation rowcache.Generation) (previous fileSet) {
	previous, s.files = s.files, fileSet{s.db.NewView(), s, generation}
	if !s.buffer.IsFrozen() {
		s.cacheGate.Open(generation)
	}
	return previous
}

// get returns an immutable value, which is empty if there is no row. A key that
// no table has is not cached, as the filters prove that for the cost of a hit.
func (f fileSet) get(namespace *rowcache.Namespace, storeKey []byte) ([]byte, error) {
	cache := f.store.engine.rowCache
	retained, found := cache.Get(namespace, f.generation, storeKey)
	if found {
		return retained, nil
	}
	err := f.Get(storeKey, func(value []byte) {
		if retained = cache.Fill(&f.store.cacheGate, namespace, f.generation, storeKey, value); retained == nil {
			retained = bytes.Clone(value)
		}
	})
	return retained, err
}

// renewIndex replaces the table index of a store that has one, so that the
// files which compactions have deleted get closed. A large store keeps its
// index loaded even without reads, because loading it would stall a new leader.
func (s *Store) renewIndex() {
	if !s.db.HasIndex() && s.FileBytes() < min(2*s.engine.options.TableBytes, largeStoreBytes) {
		return
	}
	var view *database.View
	s.mu.Lock()
	if !s.isClosed {
		view = s.files.Renew()
	}
	// While an ingestion is unpublished, its flush calls renewIndex later.
	if view == nil {
		s.mu.Unlock()
		return
	}
	previous := s.files
	s.files.View = view
	view.Acquire()
	s.mu.Unlock()
	view.LoadIndex(func() {})
	view.ReleaseBlocking()
	previous.ReleaseBlocking()
}

// LoadTableIndex prepares fast reads of all current files in the background,
// and then calls done. Without it, the first read of a file prepares it.
func (s *Store) LoadTableIndex(done func()) error {
	snapshot, err := s.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.files.ReleaseBlocking()
	snapshot.files.LoadIndex(done)
	return nil
}

// VerifyFiles checks the blocks that a store with the rows in spans can read. It blocks on I/O.
func (s *Store) VerifyFiles(spans []keys.Span) error { return s.db.VerifyFiles(spans) }

// VerifyLink is VerifyFiles for the store's hard link, if it has one, to another store's table at path.
func (s *Store) VerifyLink(path string, spans []keys.Span) error { return s.db.VerifyLink(path, spans) }

// ListScrubTables is database.DB.ListScrubTables.
func (s *Store) ListScrubTables() ([]string, error) { return s.db.ListScrubTables() }

// ScrubTable is database.DB.ScrubTable. It blocks on I/O.
func (s *Store) ScrubTable(name string, spans []keys.Span) (byteCount int64, isDamaged bool, err error) {
	return s.db.ScrubTable(name, spans)
}
