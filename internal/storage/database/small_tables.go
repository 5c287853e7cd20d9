package database

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

const (
	// minCoalescedCount adjacent tables are rewritten together if their mean size is at most maxSmallTableBytes.
	minCoalescedCount  = 4
	maxSmallTableBytes = 1 << 20
	// MaxCoalescedBytes bounds one such compaction.
	MaxCoalescedBytes = 32 << 20
)

// TableRun describes tables that overlap no others.
type TableRun struct {
	Span                  keys.Span
	TableCount, ByteCount int64
}

func (r *TableRun) extend(next TableRun) {
	if r.TableCount == 0 {
		r.Span = next.Span
	} else if bytes.Compare(next.Span.End, r.Span.End) > 0 {
		r.Span.End = next.Span.End
	}
	r.TableCount, r.ByteCount = r.TableCount+next.TableCount, r.ByteCount+next.ByteCount
}

func (r *TableRun) isSmall() bool {
	return r.ByteCount <= min(r.TableCount*maxSmallTableBytes, MaxCoalescedBytes)
}

// ListSmallTableRuns returns, in key order, the runs that are worth a compaction for the number of their tables.
// The caller must keep d open.
func (d *DB) ListSmallTableRuns() (runs []TableRun, err error) {
	tables, err := d.listTables()
	tables = slices.DeleteFunc(tables, leveledTable.isStatePart)
	slices.SortFunc(tables, func(a, b leveledTable) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	// A compaction takes all the tables that overlap, or none.
	var overlapping []TableRun
	for _, table := range tables {
		if last := len(overlapping) - 1; last < 0 || bytes.Compare(table.Smallest.UserKey, overlapping[last].Span.End) >= 0 {
			overlapping = append(overlapping, TableRun{})
		}
		overlapping[len(overlapping)-1].extend(TableRun{table.getSpan(), 1, int64(table.Size)})
	}
	for _, next := range overlapping {
		if last := len(runs) - 1; last >= 0 && runs[last].isSmall() {
			extended := runs[last]
			if extended.extend(next); extended.isSmall() {
				runs[last] = extended
				continue
			}
		}
		runs = append(runs, next)
	}
	return slices.DeleteFunc(runs, func(run TableRun) bool { return run.TableCount < minCoalescedCount || !run.isSmall() }), err
}

// IngestOuterRows adds a table with copies of the first and the last row in span, which it writes at path.
// That changes no content, but the table overlaps all those between, so a compaction rewrites them together.
// No other ingestion may run meanwhile, and the caller must keep d open.
func (d *DB) IngestOuterRows(span keys.Span, path string) error {
	if span = span.Intersect(tablefile.RowSpan); span.IsEmpty() {
		return nil
	}
	rows, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	var rowKeys, values [][]byte
	for _, seek := range []func() bool{rows.First, rows.Last} {
		if seek() {
			rowKeys, values = append(rowKeys, bytes.Clone(rows.Key())), append(values, bytes.Clone(rows.Value()))
		}
		err = errors.Join(err, rows.Error()) // The next seek clears it.
	}
	if err := errors.Join(err, rows.Close()); err != nil || len(rowKeys) < 2 || bytes.Equal(rowKeys[0], rowKeys[1]) {
		return err
	}
	writer, err := d.Tables.Create(d.FS, path)
	if err != nil {
		return err
	}
	if err = errors.Join(writer.Add(rowKeys[0], values[0]), writer.Add(rowKeys[1], values[1]), writer.Close()); err == nil {
		err = d.Ingest([]string{path})
	}
	if err != nil {
		_ = d.FS.Remove(path) // So does the next open.
	}
	return err
}
