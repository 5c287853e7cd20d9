package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/database"
)

// Save is Write with the memory tables in directory too, for OpenSaved to read
// even after a restart. The caller must sync the parent of directory.
func (e *Export) Save(directory string) error {
	fs := e.store.engine.shared.FS
	if err := e.Write(directory, subdirectoryFS{fs, directory}); err != nil {
		return err
	}
	return diskio.SyncDirectory(fs, directory)
}

// OpenSaved opens the directory of a Save for reading, so with compactions paused.
func (e *Engine) OpenSaved(directory string) (*Store, error) {
	return e.openExport(directory, database.Mode{PauseCompactions: true})
}

// subdirectoryFS creates its files in directory.
type subdirectoryFS struct {
	vfs.FS
	directory string
}

func (f subdirectoryFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.FS.Create(f.PathJoin(f.directory, name), category)
}
