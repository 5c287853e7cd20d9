package database

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// TableCopier copies the tables that a DB had at one instant into memory, one at a time,
// as the files of another database. It decodes no row, and writes nothing to disk.
// Of a table that a link cut shares, it copies only the blocks within the store's range.
//
// The list of tables comes from Pebble's memory, so a damaged MANIFEST cannot shorten it.
// One task at a time may use a TableCopier, and it must be closed before its DB.
type TableCopier struct {
	db *DB
	// pin keeps compactions from deleting the tables.
	pin       *pebble.Iterator
	remaining []leveledTable
	manifest  manifestEdit
}

type leveledTable struct {
	pebble.SSTableInfo
	level int
}

// NewTableCopier does no I/O. Without includesState, the copy's state row may be missing or outdated.
func (d *DB) NewTableCopier(includesState bool) (*TableCopier, error) {
	for {
		before, err := d.listTables()
		if err != nil {
			return nil, err
		}
		pin, err := d.pebble.NewIter(nil)
		if err != nil {
			return nil, err
		}
		// A table that has left never returns, so the pinned version has every table of both lists.
		after, err := d.listTables()
		if err == nil && slices.EqualFunc(before, after, func(a, b leveledTable) bool { return a.FileNum == b.FileNum }) {
			return &TableCopier{db: d, pin: pin, remaining: dropStateTables(after, includesState)}, nil
		}
		_ = pin.Close() // it has read nothing
	}
}

// listTables returns the tables with the oldest rows first.
func (d *DB) listTables() (tables []leveledTable, err error) {
	levels, err := d.pebble.SSTables()
	for level, infos := range slices.Backward(levels) {
		for _, info := range infos {
			tables = append(tables, leveledTable{info, level})
		}
	}
	return tables, err
}

// dropStateTables removes the tables that hold only a state row, which each flush adds.
func dropStateTables(tables []leveledTable, keepsNewest bool) []leveledTable {
	var newest []leveledTable
	tables = slices.DeleteFunc(tables, func(table leveledTable) bool {
		isStateTable := tablefile.StateSpan.Contains(table.Smallest.UserKey)
		if isStateTable && keepsNewest {
			newest = []leveledTable{table}
		}
		return isStateTable
	})
	return append(tables, newest...)
}

// GetRemainingCount returns how often CopyNext must still be called.
func (c *TableCopier) GetRemainingCount() int { return len(c.remaining) }

// CopyNext returns the name and the verified content of a file, or no name for a table that has no row in the
// store's range. getBuffer returns memory with about the given capacity, or more. CopyNext blocks on I/O.
func (c *TableCopier) CopyNext(getBuffer func(byteCount int) []byte) (name string, data []byte, err error) {
	d, table := c.db, c.remaining[0]
	c.remaining = c.remaining[1:]
	path := d.FS.PathJoin(d.directory, table.BackingSSTNum.String()+".sst")
	span := keys.Span{Start: table.Smallest.UserKey, End: table.Largest.UserKey}
	if !table.Largest.IsExclusiveSentinel() {
		span.End = keys.Successor(span.End)
	}
	readTable := func(buffer []byte) ([]byte, error) {
		if table.Virtual {
			return d.Tables.CopySpan(d.FS, path, span, buffer)
		}
		return tablefile.ReadVerified(d.FS, path, int(table.Size), span, buffer)
	}
	if data, err = readTable(getBuffer(int(table.Size))); err != nil && !health.IsCorruption(err) {
		d.Diagnose(err, func() error {
			_, err := readTable(nil)
			return d.ignoreObsoleteTable(path, err)
		})
	}
	if err != nil || data == nil {
		return "", nil, err
	}
	return c.manifest.addTable(table, uint64(len(data))), data, nil
}

// AddToManifest makes the database that WriteEmpty has written to fs list the copied tables.
func (c *TableCopier) AddToManifest(fs vfs.FS) error { return c.manifest.appendTo(fs) }

// Close must be called once.
func (c *TableCopier) Close() {
	_ = c.pin.Close() // it has read nothing
}
