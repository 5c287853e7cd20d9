package database

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// Link hard-links the files into directory, which must not exist.
func (d *DB) Link(directory string) error {
	return d.Use(func() error {
		d.Runtime.HitFailpoint("checkpoint.before")
		defer d.Runtime.HitFailpoint("checkpoint.after")
		if err := d.pebble.Checkpoint(directory); err != nil {
			return fmt.Errorf("checkpoint store %s: %w", d.directory, err)
		}
		return nil
	})
}

// ReadCheckpointState returns the state row that the files in directory hold.
func (s *Shared) ReadCheckpointState(directory string) (state []byte, err error) {
	err = s.Inspect(directory, func(d *DB) (err error) {
		state, err = d.ReadState()
		return err
	})
	return state, err
}

// WriteEmpty writes the files of an empty database to the root of fs.
func (s *Shared) WriteEmpty(fs vfs.FS) error {
	s.emptyOnce.Do(func() { s.emptyFiles, s.emptyErr = s.buildEmptyFiles() })
	if s.emptyErr != nil {
		return s.emptyErr
	}
	return copyFiles(s.emptyFiles, fs, "")
}

func (s *Shared) buildEmptyFiles() (vfs.FS, error) {
	options := tablefile.NewPebbleOptions()
	options.FS, options.Cache, options.FileCache, options.Logger = vfs.NewMem(), s.BlockCache, s.FileCache, pebbleLogger{Shared: s}
	options.Experimental.FileCacheShards = 1 // the core count would change the size of the OPTIONS file
	db, err := pebble.Open("", options)
	if err != nil {
		return nil, err
	}
	return options.FS, errors.Join(db.Close(), options.FS.Remove("LOCK"))
}

// copyFiles copies the files at the root of source, in the order of their names. It does not sync directory.
func copyFiles(source, target vfs.FS, directory string) error {
	names, err := source.List("")
	if slices.Sort(names); err != nil {
		return err
	}
	for _, name := range names {
		data, err := diskio.ReadFile(source, name)
		if err == nil {
			err = diskio.WriteFile(target, target.PathJoin(directory, name), data, vfs.WriteCategoryUnspecified)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
