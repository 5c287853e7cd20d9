package database

import (
	"bytes"
	"cmp"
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

var (
	errStateMissing     = fmt.Errorf("%w: no state record", health.ErrCorruption)
	errStatePartMissing = fmt.Errorf("%w: a part of the state record is missing", health.ErrCorruption)
)

// LockLargeState admits one task of the node at a time. All children of a split have the
// same large state row, and open and flush together. unlock may be called more than once.
func (s *Shared) LockLargeState() (unlock func()) {
	if s.Deterministic { // a simulated task must hold no lock during I/O
		return func() {}
	}
	s.largeStateMutex.Lock()
	return sync.OnceFunc(s.largeStateMutex.Unlock)
}

// VisitState passes visit the state record, with its parts in place, which is valid only during
// the call. visit must not read or write a state row. The caller must keep d open.
func (d *DB) VisitState(visit func(value []byte) error) error {
	return d.visitState(d.pebble, func(record []byte, rowBytes int) error {
		d.SetStateBytes(rowBytes)
		return visit(record)
	})
}

// VisitState is DB.VisitState for the view's content. It can fail unless IsCurrent, because DropStateParts spares no view.
func (v *View) VisitState(visit func(value []byte) error) error {
	err := v.db.visitState(v.reader, func(record []byte, _ int) error { return visit(record) })
	if errors.Is(err, errStatePartMissing) && !v.IsCurrent() {
		return errors.New("a flush has dropped a part of the view's state")
	}
	return err
}

func (d *DB) visitState(reader pebble.Reader, visit func(record []byte, rowBytes int) error) (err error) {
	storedBytes, err := d.EstimateBytes(tablefile.WholeStateSpan)
	if err != nil {
		return err
	}
	if storedBytes >= LargeStateBytes {
		defer d.LockLargeState()()
	}
	// One iterator reads the row and its parts from the same tables, even during a flush.
	rows, err := reader.NewIter(&pebble.IterOptions{LowerBound: tablefile.WholeStateSpan.Start, UpperBound: tablefile.WholeStateSpan.End})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, rows.Close()) }()
	readRow := func(key []byte, missingErr error) ([]byte, error) {
		if !rows.SeekGE(key) || !bytes.Equal(rows.Key(), key) {
			return nil, cmp.Or(rows.Error(), missingErr)
		}
		return rows.ValueAndErr()
	}
	row, err := readRow(keys.StateKey(), errStateMissing)
	if err != nil {
		return err
	}
	record, err := joinStateParts(row, func(key []byte) ([]byte, error) { return readRow(key, errStatePartMissing) })
	if err != nil {
		return err
	}
	return visit(record, len(row))
}

// ReadState returns a copy of the state record. The caller must keep d open.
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
