package storage

import (
	"bytes"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/health"
)

// LinkCut creates a store in directory with its parent's durable rows in spans, which
// must be in order, and the durable state. The store shares its files and their loaded
// table index with the parent, and its compactions are paused. It is safe for concurrent use.
type LinkCut func(directory string, spans []keys.Span) (*Store, error)

// RunLinkCuts lists the tables of s once, and calls cutAll with a LinkCut that is valid during that call. It must run on the I/O queue.
func (s *Store) RunLinkCuts(cutAll func(LinkCut) error) error {
	checkState := func(state []byte) error {
		_, err := s.checkCheckpointState(state, s.DurableIndex())
		return err
	}
	return s.db.RunCuts(func(cutter *database.Cutter) error {
		return cutAll(func(directory string, spans []keys.Span) (child *Store, _ error) {
			db, err := cutter.Cut(directory, spans, checkState)
			if err == nil {
				child, err = s.engine.newStore(db)
			}
			s.diagnoseWriteError(err)
			return child, err
		})
	})
}

// CutByLink is RunLinkCuts for one child.
func (s *Store) CutByLink(directory string, spans []keys.Span) (child *Store, _ error) {
	err := s.RunLinkCuts(func(cut LinkCut) (err error) {
		child, err = cut(directory, spans)
		return err
	})
	return child, err
}

// RecordCutResult takes the result of one attempt at a cut that is retried until it succeeds.
func (s *Store) RecordCutResult(err error) { s.db.Health.RecordResult(health.Cut, err) }

// FindKeyOutside returns the key of a row outside spans, or nil if there is
// none. Unlike Scan, it also sees what a child's files hold outside its range.
func (s *Snapshot) FindKeyOutside(spans []keys.Span) (foundKey []byte, err error) {
	unclipped := Snapshot{files: s.files, views: s.views}
	if s.spans != nil {
		unclipped.views = nil // inherited tables hold the sibling's rows too
	}
	for _, gap := range database.ComplementSpans(spans) {
		err := unclipped.Scan(gap, func(key, _ []byte) bool {
			foundKey = bytes.Clone(key)
			return false
		})
		if foundKey != nil || err != nil {
			return foundKey, err
		}
	}
	return nil, nil
}

// IngestFlush moves files of the parent's next Flush, including its state
// table, into a store that was cut from the parent. The store must have no
// writer. After Inherit, the call has no visible effect, because the inherited
// tables hold the same rows.
func (s *Store) IngestFlush(paths []string) error {
	return s.db.Use(func() error {
		if err := s.db.Ingest(paths); err != nil {
			return err
		}
		s.db.UpdateStats()
		mark, err := readMark(s.db)
		if err != nil {
			return err
		}
		s.mu.Lock()
		generation := s.files.generation
		if s.durable = mark; !s.inherited {
			s.mark, generation = mark, s.engine.rowCache.NewGeneration()
			s.namespace = s.engine.rowCache.NewNamespace()
		}
		if !s.isClosed {
			defer s.publishFilesLocked(generation).ReleaseBlocking()
		}
		s.mu.Unlock()
		return nil
	})
}

// Directory returns the directory that holds the store's files.
func (s *Store) Directory() string { return s.db.GetDirectory() }
