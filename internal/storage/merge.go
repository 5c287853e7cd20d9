package storage

import (
	"fmt"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/health"
)

// MergeSource is a store whose files hold all of its rows, and the spans of those, in order.
type MergeSource struct {
	Store *Store
	Spans []keys.Span
}

// Merge makes a durable store in directory, which must not exist, with the rows of all
// sources. It shares their files, and blocks on I/O. After an error, the caller must remove directory.
func (e *Engine) Merge(directory string, mark Mark, state []byte, sources ...MergeSource) (*Store, error) {
	var databases []database.MergeSource
	for _, source := range sources {
		snapshot, err := source.Store.SnapshotFiles() // keeps the database open
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		databases = append(databases, database.MergeSource{DB: source.Store.db, Spans: source.Spans})
	}
	tableNames, err := e.shared.LinkMerged(directory, databases)
	if err != nil {
		return nil, fmt.Errorf("link the files of a merge into %s: %w", directory, err)
	}
	e.options.Runtime.HitFailpoint("merge.link.after")
	return e.openStore(directory, database.Mode{PauseCompactions: true}, func(db *database.DB) error {
		// As in ingestExport, the state row would hide that a damaged MANIFEST has lost the tables.
		switch name, err := db.FindUnlistedTable(tableNames); {
		case err != nil:
			return err
		case name != "":
			return fmt.Errorf("%w: the MANIFEST does not list table %s", health.ErrCorruption, name)
		}
		statePath, err := e.writeStateTable(db, stateRecord{mark, state}.encode)
		if err != nil {
			return err
		}
		return db.Ingest([]string{statePath})
	})
}
