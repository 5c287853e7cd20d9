package storage

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"

	"github.com/finchline/splitkv/internal/base/keys"
)

// VerifyFile checks a table's blocks that a store with the rows in spans can
// read. After a link cut, its other blocks hold only a sibling's rows, and
// damage to them must not cost the store. Open checks the files that are not tables.
func (e *Engine) VerifyFile(path string, spans []keys.Span) error {
	if !strings.HasSuffix(path, ".sst") {
		return nil
	}
	file, err := e.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return newTableError(path, errors.Join(err, readable.Close()))
	}
	defer reader.Close() // it was only read
	checksumErr := reader.ValidateBlockChecksums()
	if checksumErr == nil {
		return nil
	}
	if err := readReachableBlocks(reader, spans); err != nil {
		return newTableError(path, err)
	}
	e.options.Logger.Warn("table is damaged outside its store's range", "path", path, "error", checksumErr.Error())
	return nil
}

// readReachableBlocks reads the indexes, the filters, the rows in spans and the state row.
func readReachableBlocks(reader *sstable.Reader, spans []keys.Span) error {
	layout, err := reader.Layout() // reads the indexes
	if err != nil {
		return err
	}
	handles := []block.Handle{layout.Properties, layout.RangeDel}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	for _, handle := range slices.DeleteFunc(handles, func(handle block.Handle) bool { return handle.Length == 0 }) {
		buffer, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.Metadata,
			func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return err
		}
		buffer.Release()
	}
	for _, span := range append(slices.Clip(spans), stateSpan) {
		iterator, err := reader.NewIter(sstable.NoTransforms, span.Start, span.End, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		for row := iterator.SeekGE(span.Start, 0); row != nil; {
			row = iterator.Next()
		}
		if err := errors.Join(iterator.Error(), iterator.Close()); err != nil {
			return err
		}
	}
	return nil
}

// listLiveTables returns the sorted file names of the store's tables. The
// directory also holds the unfinished outputs of compactions, which look corrupt.
func (s *Store) listLiveTables() (names []string, err error) {
	err = s.withDB(func() error {
		levels, err := s.db.SSTables()
		for _, info := range slices.Concat(levels...) {
			names = append(names, info.BackingSSTNum.String()+".sst")
		}
		return err
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// VerifyFiles runs VerifyFile on each of the store's tables.
func (s *Store) VerifyFiles(spans []keys.Span) error {
	names, err := s.listLiveTables()
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := s.verifyTable(name, spans); err != nil {
			return err
		}
	}
	return nil
}

// VerifyLink runs VerifyFile on the store's hard link, if it has one, to
// another store's table at path. A link cut keeps a table's name.
func (s *Store) VerifyLink(path string, spans []keys.Span) error {
	files := s.engine.fs
	name := files.PathBase(path)
	own, ownErr := files.Stat(files.PathJoin(s.directory, name))
	// A snapshot may have replaced the other store already.
	if other, err := files.Stat(path); ownErr != nil || err == nil && other.Size() != own.Size() {
		return nil
	}
	if names, err := s.listLiveTables(); err != nil || !slices.Contains(names, name) {
		return err
	}
	return s.verifyTable(name, spans)
}

func (s *Store) verifyTable(name string, spans []keys.Span) error {
	err := s.engine.VerifyFile(s.engine.fs.PathJoin(s.directory, name), spans)
	if errors.Is(err, fs.ErrNotExist) { // a compaction has deleted the file
		return nil
	}
	return err
}
