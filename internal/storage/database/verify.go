package database

import (
	"context"
	"errors"
	"slices"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// listLiveTables returns the sorted file names of the store's tables. The
// directory also holds the unfinished outputs of compactions, which look corrupt.
func (d *DB) listLiveTables() (names []string, err error) {
	err = d.Use(func() error {
		levels, err := d.pebble.SSTables()
		for _, info := range slices.Concat(levels...) {
			names = append(names, info.BackingSSTNum.String()+".sst")
		}
		return err
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// VerifyFiles runs tablefile.Verify on each of the store's tables.
func (d *DB) VerifyFiles(spans []keys.Span) error {
	return d.verifyTables(spans, func() bool { return false })
}

// VerifyDirectory checks every block of the database in directory. It changes no file.
func (s *Shared) VerifyDirectory(directory string, isCanceled func() bool) error {
	return s.Inspect(directory, func(d *DB) error { return d.verifyTables([]keys.Span{tablefile.RowSpan}, isCanceled) })
}

func (d *DB) verifyTables(spans []keys.Span, isCanceled func() bool) error {
	names, err := d.listLiveTables()
	if err != nil {
		return err
	}
	for _, name := range names {
		if isCanceled() {
			return context.Canceled
		}
		if err := d.verifyTable(name, spans); err != nil {
			return err
		}
	}
	return nil
}

// VerifyLink runs tablefile.Verify on the store's hard link, if it has one, to
// another store's table at path. A link cut keeps a table's name.
func (d *DB) VerifyLink(path string, spans []keys.Span) error {
	files := d.FS
	name := files.PathBase(path)
	own, ownErr := files.Stat(files.PathJoin(d.directory, name))
	// A snapshot may have replaced the other store already.
	if other, err := files.Stat(path); ownErr != nil || err == nil && other.Size() != own.Size() {
		return nil
	}
	if names, err := d.listLiveTables(); err != nil || !slices.Contains(names, name) {
		return err
	}
	return d.verifyTable(name, spans)
}

func (d *DB) verifyTable(name string, spans []keys.Span) error {
	path := d.FS.PathJoin(d.directory, name)
	readFile := func() error { return d.ignoreObsoleteTable(path, tablefile.Verify(d.FS, d.Logger, path, spans)) }
	err := readFile()
	if err != nil && !health.IsCorruption(err) && !errors.Is(err, health.ErrClosed) {
		d.Diagnose(err, readFile)
	}
	return err
}

// ignoreObsoleteTable returns readErr, the result of a read of the table at
// path, unless a compaction has replaced the table, and so may have deleted it.
func (d *DB) ignoreObsoleteTable(path string, readErr error) error {
	if readErr == nil {
		return nil
	}
	if names, err := d.listLiveTables(); err != nil || !slices.Contains(names, d.FS.PathBase(path)) {
		return err
	}
	return readErr
}
