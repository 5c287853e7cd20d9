package storage

import (
	"fmt"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage/health"
)

// Pebble builds a checkpoint by rereading its MANIFEST from the disk, where
// that file may have been damaged or replaced by an older copy. The result can
// be a valid database that lacks rows. Every ingestion replaces the state row,
// so the index in a checkpoint's own state row proves which rows it holds.

// WriteCheckpoint hard-links the durable state into directory, which must not exist. It blocks on I/O.
// The index is at least the DurableIndex at the time of the call.
func (s *Store) WriteCheckpoint(directory string) (index ids.Index, err error) {
	minIndex := s.DurableIndex()
	var state []byte
	if err = s.db.Link(directory); err == nil {
		state, err = s.engine.shared.ReadCheckpointState(directory)
	}
	if err == nil {
		index, err = s.checkCheckpointState(state, minIndex)
	}
	s.diagnoseWriteError(err)
	return index, err
}

// diagnoseWriteError takes the result of making new files from the store. Those may be
// bad although the store is intact, so only its own MANIFEST and state row decide.
func (s *Store) diagnoseWriteError(err error) {
	if !IsCorruption(err) && !health.IsMediaError(err) {
		return
	}
	s.db.Diagnose(err, func() error {
		minIndex := s.DurableIndex()
		state, err := s.engine.shared.ReadCheckpointState(s.Directory())
		if err == nil {
			_, err = s.checkCheckpointState(state, minIndex)
		}
		return err
	})
}

func (s *Store) checkCheckpointState(encoded []byte, minIndex ids.Index) (ids.Index, error) {
	record, err := decodeStateRecord(encoded)
	if err != nil {
		return 0, err
	}
	return record.mark.Index, s.checkCheckpointIndex(record.mark.Index, minIndex)
}

func (s *Store) checkCheckpointIndex(index, minIndex ids.Index) error {
	if index < minIndex {
		return fmt.Errorf("%w: the MANIFEST in %s describes index %d, but the store is durable at index %d",
			health.ErrCorruption, s.Directory(), index, minIndex)
	}
	return nil
}
