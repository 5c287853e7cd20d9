package storage

import (
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/health"
)

const (
	savedContentsName    = "CONTENTS"
	savedContentsVersion = 1
)

// savedContents describes the directory of a Save, before its first open.
type savedContents struct {
	Version int
	// Index and StateChecksum identify the state row of the Export.
	Index         ids.Index
	StateChecksum uint32
	FileNames     []string
}

// Save is Write for OpenSaved to read, even after a restart. The caller must sync the parent of directory.
func (e *Export) Save(directory string) error {
	names, err := e.Write(directory)
	if err != nil {
		return err
	}
	fs := e.store.engine.shared.FS
	contents := savedContents{savedContentsVersion, e.record.mark.Index, crc32.ChecksumIEEE(e.record.state), names}
	if err := diskio.WriteFile(fs, fs.PathJoin(directory, savedContentsName), diskio.EncodeChecksummedJSON(contents),
		vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	return diskio.SyncDirectory(fs, directory)
}

// OpenSaved opens the directory of a Save for reading, so with compactions paused.
// If the directory is incomplete, the error satisfies IsCorruption.
func (e *Engine) OpenSaved(directory string) (*Store, error) {
	contents, err := e.readSavedContents(directory)
	if err != nil {
		return nil, err
	}
	return e.openStore(directory, database.Mode{PauseCompactions: true}, func(db *database.DB) error {
		// An earlier open may have ingested the files. One MANIFEST record adds the
		// rows and the state row, so that row proves which rows db holds.
		var isIngested bool
		if err := visitStateRecord(db, func(record stateRecord) error {
			isIngested = record.mark.Index == contents.Index && crc32.ChecksumIEEE(record.state) == contents.StateChecksum
			return nil
		}); err != nil || isIngested {
			return err
		}
		return ingestExport(db, contents.FileNames)
	})
}

func (e *Engine) readSavedContents(directory string) (contents savedContents, err error) {
	path := e.shared.FS.PathJoin(directory, savedContentsName)
	encoded, err := diskio.ReadFile(e.shared.FS, path)
	if err != nil {
		return contents, err
	}
	if err := diskio.DecodeChecksummedJSON(encoded, &contents); err != nil {
		return contents, fmt.Errorf("%w: %s: %w", health.ErrCorruption, path, err)
	}
	if contents.Version != savedContentsVersion {
		return contents, fmt.Errorf("%w: %s has version %d; expected version %d", health.ErrCorruption, path, contents.Version, savedContentsVersion)
	}
	return contents, nil
}
