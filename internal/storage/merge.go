package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/rowtable"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// MergeSource is a store that has no writer any more, and the spans of its rows, in order.
type MergeSource struct {
	Store *Store
	Spans []keys.Span
}

// Merge makes a durable store in directory, which must not exist, with the rows of all sources. It shares
// their files, copies their memory tables, and blocks on I/O. After an error, the caller must remove directory.
//
// Writes wait for it, so its writes go ahead of flushes, and all of its syncs run at once, at its end.
func (e *Engine) Merge(directory string, mark Mark, state []byte, sources ...MergeSource) (*Store, error) {
	var databases []database.MergeSource
	var unflushed []rowtable.Flush
	for _, source := range sources {
		// If a flush ends before the links are made, the copy of the memory tables repeats its rows.
		snapshot, err := source.Store.Snapshot() // keeps the database open
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		databases = append(databases, database.MergeSource{DB: source.Store.db, Spans: source.Spans})
		unflushed = append(unflushed, rowtable.Flush{Views: snapshot.views, Spans: clipSpans(source.Spans, tablefile.RowSpan)})
	}
	resumeSyncs := e.files.DeferSyncs(directory)
	defer resumeSyncs()
	linkNames, err := e.shared.LinkMerged(directory, databases)
	if err != nil {
		return nil, fmt.Errorf("link the files of a merge into %s: %w", directory, err)
	}
	e.options.Runtime.HitFailpoint("merge.link.after")
	return e.openStore(directory, database.Mode{PauseCompactions: true, SkipParentSync: true}, func(db *database.DB) error {
		// As in ingestExport, the state row would hide that a damaged MANIFEST has lost the tables.
		switch name, err := db.FindUnlistedTable(linkNames); {
		case err != nil:
			return err
		case name != "":
			return fmt.Errorf("%w: the MANIFEST does not list table %s", health.ErrCorruption, name)
		}
		paths, err := e.writeUnflushedRows(db, unflushed)
		if err != nil {
			return err
		}
		statePath := makeTemporaryPath(db, "state")
		if err := e.writeStateFile(diskio.CutoverFS{FS: db.FS}, statePath, stateRecord{mark, state}.encode); err != nil {
			return err
		}
		if err := db.Ingest(append(paths, statePath)); err != nil {
			return err
		}
		resumeSyncs()
		return e.syncNewDirectory(directory, linkNames)
	})
}

// writeUnflushedRows returns the paths of tables with the rows of flushes, which must share no key.
func (e *Engine) writeUnflushedRows(db *database.DB, flushes []rowtable.Flush) (paths []string, err error) {
	var files []*tablefile.Writer
	createFile := func(int) (string, rowtable.File, error) {
		path := makeTemporaryPath(db, fmt.Sprint(len(paths)))
		file, err := e.shared.Tables.Create(diskio.CutoverFS{FS: db.FS}, path)
		if err == nil {
			paths, files = append(paths, path), append(files, file)
		}
		return path, file, err
	}
	for _, flush := range flushes {
		flush.CreateFile, flush.OnProgress = createFile, func(float64) error { return nil }
		if _, err = new(rowtable.Writer).WriteTables(flush); err != nil {
			break
		}
	}
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	return paths, err
}

// syncNewDirectory syncs directory, its parent and its files concurrently. The content of linkNames is durable already.
func (e *Engine) syncNewDirectory(directory string, linkNames []string) error {
	fs := e.shared.FS
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	linkNames = slices.Sorted(slices.Values(linkNames))
	names = slices.DeleteFunc(names, func(name string) bool {
		_, isLink := slices.BinarySearch(linkNames, name)
		return isLink
	})
	slices.Sort(names)
	directories := []string{directory, fs.PathDir(directory)}
	e.options.Runtime.HitFailpoint("merge.sync.before")
	defer e.options.Runtime.HitFailpoint("merge.sync.after")
	return e.options.Runtime.RunParallel(len(directories)+len(names), func(index int) error {
		if index < len(directories) {
			return diskio.SyncDirectory(fs, directories[index])
		}
		file, err := fs.Open(fs.PathJoin(directory, names[index-len(directories)]))
		if errors.Is(err, os.ErrNotExist) { // Pebble deletes obsolete files in the background.
			return nil
		} else if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
}
