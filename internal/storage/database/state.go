package database

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// LargeStateBytes is the size from which a state row is read and written under LockLargeState.
const LargeStateBytes = 1 << 20

// LockLargeState admits one task of the node at a time. All children of a split have the
// same large state row, and open and flush together. unlock may be called more than once.
func (s *Shared) LockLargeState() (unlock func()) {
	if s.Deterministic { // a simulated task must hold no lock during I/O
		return func() {}
	}
	s.largeStateMutex.Lock()
	return sync.OnceFunc(s.largeStateMutex.Unlock)
}

// VisitState passes visit the value of the state row, which is valid only during
// the call. visit must not read or write a state row. The caller must keep d open.
func (d *DB) VisitState(visit func(value []byte) error) error { return d.visitState(d.pebble, visit) }

// VisitState is DB.VisitState for the view's content.
func (v *View) VisitState(visit func(value []byte) error) error {
	return v.db.visitState(v.reader, visit)
}

func (d *DB) visitState(reader pebble.Reader, visit func(value []byte) error) error {
	storedBytes, err := d.EstimateBytes(tablefile.StateSpan)
	if err != nil {
		return err
	}
	if storedBytes >= LargeStateBytes {
		defer d.LockLargeState()()
	}
	value, closer, err := reader.Get(keys.StateKey())
	if errors.Is(err, pebble.ErrNotFound) {
		return fmt.Errorf("%w: no state record", health.ErrCorruption)
	}
	if err != nil {
		return err
	}
	return errors.Join(visit(value), closer.Close())
}

// ReadState returns a copy of the state row. The caller must keep d open.
func (d *DB) ReadState() (state []byte, err error) {
	err = d.VisitState(func(value []byte) error {
		state = bytes.Clone(value)
		return nil
	})
	return state, err
}

// SetStateBytes takes the size of the current state row.
func (d *DB) SetStateBytes(byteCount int) { d.stateBytes.Store(int64(byteCount)) }

// EstimateReplacedStateBytes returns the size of the older state rows. It blocks on I/O, and the caller must keep d open.
func (d *DB) EstimateReplacedStateBytes() (int64, error) {
	storedBytes, err := d.EstimateBytes(tablefile.StateSpan)
	return max(int64(storedBytes)-d.stateBytes.Load(), 0), err
}
