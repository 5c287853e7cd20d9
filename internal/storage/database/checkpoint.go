package database

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// Link hard-links the files into directory, which must not exist. If spans is
// set, it omits the files that have no row in spans.
func (d *DB) Link(directory string, spans []keys.Span) error {
	var included []pebble.CheckpointSpan
	for _, span := range spans {
		included = append(included, pebble.CheckpointSpan(span))
	}
	if spans != nil {
		included = append(included, pebble.CheckpointSpan(tablefile.StateSpan))
	}
	return d.Use(func() error {
		d.Runtime.HitFailpoint("checkpoint.before")
		defer d.Runtime.HitFailpoint("checkpoint.after")
		if err := d.pebble.Checkpoint(directory, pebble.WithRestrictToSpans(included)); err != nil {
			return fmt.Errorf("checkpoint store %s: %w", d.directory, err)
		}
		return nil
	})
}

// Cut opens a database in directory with the rows in spans, which must be in order, and
// the state row, which checkState must accept. It shares its files and their loaded
// table index with d, and its compactions are paused.
func (d *DB) Cut(directory string, spans []keys.Span, checkState func([]byte) error) (*DB, error) {
	// A later index could list a file whose number the child gives to another.
	index := sharedIndex{index: d.lastIndex.acquire()}
	defer index.replace(nil)
	if err := d.Link(directory, spans); err != nil {
		return nil, err
	}
	child, err := d.Open(directory, Mode{PauseCompactions: true})
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	if err = child.VisitState(checkState); err == nil {
		err = child.exciseOutside(spans)
	}
	if err != nil {
		child.CloseUnused()
		return nil, err
	}
	child.lastIndex.replace(index.acquire())
	return child, nil
}

func (d *DB) exciseOutside(spans []keys.Span) error {
	d.Runtime.HitFailpoint("excise.before")
	defer d.Runtime.HitFailpoint("excise.after")
	// A file that crosses a bound of spans still has rows outside them.
	readErrorCount := d.FS.GetReadErrorCount()
	for _, gap := range ComplementSpans(spans) {
		if err := d.pebble.Excise(context.Background(), pebble.KeyRange(gap)); err != nil {
			return err
		}
	}
	// Excise takes a failed seek for the end of a file, and silently drops
	// the rows that it should have kept.
	if d.Health.HasBadBlock.Load() {
		return fmt.Errorf("%w: the link cut into %s read a damaged block", health.ErrCorruption, d.directory)
	}
	if d.FS.GetReadErrorCount() != readErrorCount {
		return errors.New("a read failed during the link cut")
	}
	return nil
}

// ComplementSpans returns the row keys outside spans, which must be in order.
func ComplementSpans(spans []keys.Span) (gaps []keys.Span) {
	start := tablefile.RowSpan.Start
	for _, span := range spans {
		if bytes.Compare(start, span.Start) < 0 {
			gaps = append(gaps, keys.Span{Start: start, End: span.Start})
		}
		start = span.End
	}
	return append(gaps, keys.Span{Start: start, End: tablefile.RowSpan.End})
}

// ReadCheckpointState returns the state row that the files in directory hold.
func (s *Shared) ReadCheckpointState(directory string) (state []byte, err error) {
	err = s.Inspect(directory, func(d *DB) (err error) {
		state, err = d.ReadState()
		return err
	})
	return state, err
}

// WriteEmpty writes the files of an empty database to the root of fs.
func (s *Shared) WriteEmpty(fs vfs.FS) error {
	options := tablefile.NewPebbleOptions()
	options.FS, options.Cache, options.FileCache, options.Logger = fs, s.BlockCache, s.FileCache, pebbleLogger{Shared: s}
	options.Experimental.FileCacheShards = 1 // the core count would change the size of the OPTIONS file
	db, err := pebble.Open("", options)
	if err != nil {
		return err
	}
	return errors.Join(db.Close(), fs.Remove("LOCK"))
}
