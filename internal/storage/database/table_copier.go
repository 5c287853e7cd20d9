package database

import (
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// The metadata of a table is prefetched prefetchDistance tables before its copy, which would otherwise wait for the disk.
const prefetchDistance = 8

// TableCopier copies the tables that a DB had at one instant, one at a time,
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

func (t leveledTable) getSpan() keys.Span {
	if t.Largest.IsExclusiveSentinel() {
		return keys.Span{Start: t.Smallest.UserKey, End: t.Largest.UserKey}
	}
	return keys.Span{Start: t.Smallest.UserKey, End: keys.Successor(t.Largest.UserKey)}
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

// dropStateTables removes the tables that hold only a state row, which each flush adds, and unless keepsNewest, those of the state's parts.
func dropStateTables(tables []leveledTable, keepsNewest bool) []leveledTable {
	var newest []leveledTable
	tables = slices.DeleteFunc(tables, func(table leveledTable) bool {
		isStateTable := tablefile.StateSpan.Contains(table.Smallest.UserKey)
		if isStateTable && keepsNewest {
			newest = []leveledTable{table}
		}
		return isStateTable || !keepsNewest && table.isStatePart()
	})
	return append(tables, newest...)
}

// GetRemainingCount returns how often CopyNext must still be called.
func (c *TableCopier) GetRemainingCount() int { return len(c.remaining) }

// CopyNext returns the name and the content of a file, or no name for a table that has no row in the
// store's range. It blocks on I/O. The content must be closed before the TableCopier.
func (c *TableCopier) CopyNext() (name string, content *TableContent, err error) {
	d, table := c.db, c.remaining[0]
	c.remaining = c.remaining[1:]
	if len(c.remaining) >= prefetchDistance {
		tablefile.PrefetchMetadata(d.FS, c.getPath(c.remaining[prefetchDistance-1]))
	}
	content = &TableContent{db: d, path: c.getPath(table), span: table.getSpan(), table: table}
	if content.Copy, err = content.prepareCopy(); err != nil || content.Copy == nil {
		return "", nil, content.diagnoseError(err)
	}
	return c.manifest.addTable(table, uint64(content.Len())), content, nil
}

func (c *TableCopier) getPath(table leveledTable) string {
	return c.db.FS.PathJoin(c.db.directory, table.BackingSSTNum.String()+".sst")
}

// TableContent is a tablefile.Copy whose read errors start a diagnosis of its store.
type TableContent struct {
	*tablefile.Copy
	db    *DB
	path  string
	span  keys.Span
	table leveledTable
}

func (t *TableContent) prepareCopy() (*tablefile.Copy, error) {
	content, err := t.db.Tables.PrepareCopy(diskio.UnyieldingFS{FS: t.db.FS}, t.path, t.span, t.table.Virtual)
	if err == nil && !t.table.Virtual && uint64(content.Len()) != t.table.Size {
		return nil, health.NewTableError(t.path, fmt.Errorf("the file has %d bytes; expected %d", content.Len(), t.table.Size))
	}
	return content, err
}

// Read implements io.Reader. It must not be called at the end of the content.
func (t *TableContent) Read(buffer []byte) (int, error) {
	count, err := t.Copy.Read(buffer)
	return count, t.diagnoseError(err)
}

func (t *TableContent) diagnoseError(cause error) error {
	if cause != nil && !health.IsCorruption(cause) {
		t.db.Diagnose(cause, func() error {
			content, err := t.prepareCopy()
			if content != nil {
				defer content.Close() // it was only read
				_, err = io.Copy(io.Discard, content)
			}
			return t.db.ignoreObsoleteTable(t.path, err)
		})
	}
	return cause
}

// AddToManifest makes the database that WriteEmpty has written to fs list the copied tables.
func (c *TableCopier) AddToManifest(fs vfs.FS) error { return c.manifest.appendTo(fs) }

// Close must be called once.
func (c *TableCopier) Close() {
	_ = c.pin.Close() // it has read nothing
}
