package storage

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// Pebble builds a checkpoint by rereading its MANIFEST from the disk, where
// that file may have been damaged or replaced by an older copy. The result can
// be a valid database that lacks rows. Every ingestion replaces the state row,
// so the index in a checkpoint's own state row proves which rows it holds.

// WriteCheckpoint hard-links the durable state into directory, which must not exist. It blocks on I/O.
// The index is at least the DurableIndex at the time of the call.
func (s *Store) WriteCheckpoint(directory string) (index ids.Index, err error) {
	minIndex := s.DurableIndex()
	if err = s.linkFiles(directory, nil); err == nil {
		index, err = s.engine.readCheckpointIndex(directory)
	}
	if err == nil {
		err = s.checkCheckpointIndex(index, minIndex)
	}
	return index, s.health.observeResult(&s.health.checkpointFailures, err)
}

// linkFiles writes a checkpoint whose index is not proven yet. If spans is
// set, it omits the files that have no row in spans.
func (s *Store) linkFiles(directory string, spans []keys.Span) error {
	var included []pebble.CheckpointSpan
	for _, span := range spans {
		included = append(included, pebble.CheckpointSpan(span))
	}
	if spans != nil {
		included = append(included, pebble.CheckpointSpan(stateSpan))
	}
	return s.withDB(func() error {
		s.engine.options.Runtime.HitFailpoint("checkpoint.before")
		defer s.engine.options.Runtime.HitFailpoint("checkpoint.after")
		if err := s.db.Checkpoint(directory, pebble.WithRestrictToSpans(included)); err != nil {
			return fmt.Errorf("checkpoint store %s: %w", s.directory, err)
		}
		return nil
	})
}

func (s *Store) checkCheckpointIndex(index, minIndex ids.Index) error {
	if index < minIndex {
		return fmt.Errorf("%w: the MANIFEST in %s describes index %d, but the store is durable at index %d",
			errCorruption, s.directory, index, minIndex)
	}
	return nil
}

// readCheckpointIndex leaves directory unchanged.
func (e *Engine) readCheckpointIndex(directory string) (ids.Index, error) {
	options := e.newStore(directory, openMode{pauseCompactions: true}).newPebbleOptions(false)
	options.ReadOnly = true
	db, err := pebble.Open(directory, options)
	if err != nil {
		return 0, fmt.Errorf("open checkpoint %s: %w", directory, cmp.Or(e.findDamagedOptionsFile(directory), err))
	}
	record, err := readStateRecord(db)
	return record.mark.Index, errors.Join(err, db.Close(), e.fs.Remove(e.fs.PathJoin(directory, "LOCK")))
}
