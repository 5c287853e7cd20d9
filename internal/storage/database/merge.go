package database

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
)

// sentinelSequence, in the upper bound of a table, excludes the bound's key.
const sentinelSequence = 1<<56 - 1

// MergeSource is a database, which the caller must keep open, and the spans of its rows, in order.
type MergeSource struct {
	DB    *DB
	Spans []keys.Span
}

// LinkMerged writes a database to directory, which must not exist, that has hard links to the tables of all sources,
// and no state row. It reads no table, and returns the names of the links. No two sources may share a key, so
// each table keeps its level and its sequence numbers. The caller must sync directory and its parent.
func (s *Shared) LinkMerged(directory string, sources []MergeSource) (tableNames []string, err error) {
	if err := s.FS.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	var edit manifestEdit
	for _, source := range sources {
		names, err := source.linkTables(directory, &edit)
		if err != nil {
			return nil, err
		}
		tableNames = append(tableNames, names...)
	}
	return tableNames, s.writeMetadataFiles(directory, &edit)
}

func (m MergeSource) linkTables(directory string, edit *manifestEdit) (names []string, err error) {
	copier, err := m.DB.NewTableCopier(false)
	if err != nil {
		return nil, err
	}
	defer copier.Close()
	linker := tableLinker{source: m.DB, directory: directory, edit: edit, link: vfs.FS.Link}
	for _, table := range copier.remaining {
		for _, part := range clipTable(table, m.Spans) {
			if err := linker.addTable(table, part); err != nil {
				return nil, err
			}
		}
	}
	return linker.names, nil
}

// clipTable returns the parts of table inside spans. A table that crosses the gap between
// two spans would overlap the other source's tables of its level, so it becomes virtual ones.
func clipTable(table leveledTable, spans []keys.Span) (parts []leveledTable) {
	bounds := table.getSpan()
	for _, span := range spans {
		if bounds.Intersect(span).IsEmpty() {
			continue
		}
		part := table
		if bytes.Compare(bounds.Start, span.Start) < 0 {
			part.Virtual, part.Smallest = true, pebble.MakeInternalKey(span.Start, table.LargestSeqNum, pebble.InternalKeyKindSet)
		}
		if bytes.Compare(bounds.End, span.End) > 0 {
			part.Virtual, part.Largest = true, pebble.MakeInternalKey(span.End, sentinelSequence, pebble.InternalKeyKindRangeDelete)
		}
		parts = append(parts, part)
	}
	for index := range parts {
		parts[index].Size = max(table.Size/uint64(len(parts)), 1)
	}
	return parts
}
