package storage

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/memtable"
	"github.com/finchline/splitkv/internal/storage/rowtable"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// unflushedPrefix starts the names of the table files that hold an Export's memory tables.
const unflushedPrefix = "unflushed-"

// ErrExportOvertaken means that a flush has taken the store's files past an Export.
var ErrExportOvertaken = errors.New("a later flush overtook the export")

// Export is the state of a store at one mark, to be copied without a flush.
// On an overloaded disk, a flush may wait for many seconds.
type Export struct {
	store  *Store
	record stateRecord
	views  []memtable.View // newest first
	spans  []keys.Span
}

// Export captures the last applied mark and a copy of state. It belongs to the
// writer. It returns nil if the store is frozen.
func (s *Store) Export(state []byte) *Export {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.buffer.IsFrozen() {
		return nil
	}
	return &Export{
		store: s, record: stateRecord{s.mark, bytes.Clone(state)}, spans: s.spans,
		views: s.buffer.AppendViews(nil),
	}
}

// Write makes a checkpoint in directory, and writes the memory tables as table
// files to the root of memory. OpenExport opens a directory that holds both.
// Write blocks on I/O, and may run beside a flush: the memory tables cover
// every row that differs between the checkpoint and the mark.
func (e *Export) Write(directory string, memory vfs.FS) error {
	s := e.store
	index, err := s.WriteCheckpoint(directory)
	if err != nil {
		return err
	}
	if index > e.record.mark.Index {
		return errors.Join(ErrExportOvertaken, s.engine.shared.FS.RemoveAll(directory))
	}
	tableCount := 0
	for _, span := range clipSpans(e.spans, tablefile.RowSpan) {
		cursor := memtable.NewCursor(e.views, span.Start, span.End)
		for key, value := cursor.Next(); key != nil; tableCount++ {
			writer, err := s.engine.shared.Tables.Create(memory, unflushedPrefix+strconv.Itoa(tableCount))
			if err != nil {
				return err
			}
			// A file that crossed key spaces would overlap the rest of the first.
			for space := key[0]; err == nil && key != nil && key[0] == space && writer.ByteCount() < rowtable.TargetFileBytes; {
				err = writer.Add(key, value)
				key, value = cursor.Next()
			}
			if err := errors.Join(err, writer.Close()); err != nil {
				return err
			}
		}
	}
	return s.engine.writeStateFile(memory, unflushedPrefix+"state", e.record)
}

// OpenExport is like Open, but first ingests the files of an Export's memory tables, if directory has any.
func (e *Engine) OpenExport(directory string) (*Store, error) {
	return e.openExport(directory, database.Mode{})
}

func (e *Engine) openExport(directory string, mode database.Mode) (*Store, error) {
	return e.openStore(directory, mode, func(db *database.DB) error {
		names, err := e.shared.FS.List(directory)
		if err != nil {
			return err
		}
		var paths []string
		for _, name := range slices.Sorted(slices.Values(names)) {
			if strings.HasPrefix(name, unflushedPrefix) {
				paths = append(paths, e.shared.FS.PathJoin(directory, name))
			}
		}
		if len(paths) == 0 {
			return nil
		}
		return db.Ingest(paths)
	})
}
