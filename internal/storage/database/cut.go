package database

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
	"github.com/finchline/splitkv/internal/storage/tableindex"
)

// Cutter makes databases from the tables that one had at an instant. It is safe for concurrent use.
//
// Each gets a MANIFEST with only its own tables, from Pebble's memory. A checkpoint of Pebble would
// copy the source's, so each child would decode all tables of the source, and their history.
type Cutter struct {
	source *DB
	tables []leveledTable
	// tableSpans has the keys of each of tables.
	tableSpans []keys.Span
	// index may be nil. A child shares it, so it keeps the numbers of its files, and gives new files numbers above lastFileNumber.
	// Those follow without a gap, because a split estimates by their names which files the source has deleted.
	index          *tableindex.Index
	lastFileNumber uint64
}

// RunCuts calls cutAll, unless d is closed. The Cutter is valid only during that call.
func (d *DB) RunCuts(cutAll func(*Cutter) error) error {
	return d.Use(func() error {
		index := sharedIndex{index: d.lastIndex.acquire()}
		defer index.replace(nil)
		copier, err := d.NewTableCopier(true)
		if err != nil {
			return err
		}
		defer copier.Close()
		c := &Cutter{source: d, tables: copier.remaining, index: index.index, lastFileNumber: index.index.GetLastFileNumber()}
		for _, table := range c.tables {
			c.tableSpans, c.lastFileNumber = append(c.tableSpans, table.getSpan()), max(c.lastFileNumber, uint64(table.FileNum), uint64(table.BackingSSTNum))
		}
		return cutAll(c)
	})
}

// Cut opens a database in directory, which must not exist, with the rows in spans, which must be in order, and
// the state row, which checkState must accept. It shares its files and their loaded
// table index with the source, and its compactions are paused.
func (c *Cutter) Cut(directory string, spans []keys.Span, checkState func([]byte) error) (*DB, error) {
	d := c.source
	if _, err := d.FS.Stat(directory); err == nil {
		return nil, &os.PathError{Op: "cut", Path: directory, Err: os.ErrExist}
	}
	if err := c.writeFiles(directory, append(slices.Clip(spans), tablefile.WholeStateSpan)); err != nil {
		_ = d.FS.RemoveAll(directory) // Its links would keep the space of the source's tables.
		return nil, fmt.Errorf("link store %s into %s: %w", d.directory, directory, err)
	}
	child, err := d.Open(directory, Mode{PauseCompactions: true, SkipParentSync: true})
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
	if c.index != nil {
		c.index.Acquire()
		child.lastIndex.replace(c.index)
	}
	return child, nil
}

// writeFiles leaves the sync of directory itself to Open.
func (c *Cutter) writeFiles(directory string, spans []keys.Span) error {
	d := c.source
	d.Runtime.HitFailpoint("checkpoint.before")
	defer d.Runtime.HitFailpoint("checkpoint.after")
	if err := diskio.CreateDirectory(d.FS, directory); err != nil {
		return err
	}
	linker := tableLinker{source: d, directory: directory, edit: &manifestEdit{lastNumber: c.lastFileNumber}, link: vfs.LinkOrCopy, keepsFileNumbers: true}
	for position, table := range c.tables {
		if slices.ContainsFunc(spans, func(span keys.Span) bool { return !c.tableSpans[position].Intersect(span).IsEmpty() }) {
			if err := linker.addTable(table, table); err != nil {
				return err
			}
		}
	}
	return d.writeMetadataFiles(directory, linker.edit)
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
