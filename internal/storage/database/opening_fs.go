package database

import (
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// openingFS confines a failed write to the open of one database. Pebble treats an error in
// writing a MANIFEST as fatal, and pebble.Open retries it forever if the process continues.
//
// The first such error before finishOpen is therefore hidden from Pebble, and every later
// change is discarded. The directory stays as a crash at that error would have left it.
type openingFS struct {
	vfs.FS
	// unsyncedDirectory, if set, is one that pebble.Open must not sync.
	unsyncedDirectory string

	mu       sync.Mutex
	isOpen   bool
	writeErr error
}

// finishOpen returns the hidden error. If there is one, the database must be closed.
func (o *openingFS) finishOpen() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.isOpen = true
	return o.writeErr
}

func (o *openingFS) getWriteError() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.writeErr
}

// hideError returns err only after a successful finishOpen.
func (o *openingFS) hideError(err error) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.writeErr == nil {
		if o.isOpen {
			return err
		}
		o.writeErr = err
	}
	return nil
}

// Create implements vfs.FS. It hides no error of a table, because a compaction may fail.
func (o *openingFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if err = o.getWriteError(); err == nil {
		file, err = o.FS.Create(name, category)
	}
	switch {
	case strings.HasSuffix(name, ".sst") || o.hideError(err) != nil:
		return file, err
	case err != nil:
		return vfs.NewMem().Create("discarded", category)
	}
	return openingFile{file, o}, nil
}

// OpenDir implements vfs.FS.
func (o *openingFS) OpenDir(name string) (vfs.File, error) {
	if name == o.unsyncedDirectory {
		return vfs.NewMem().OpenDir("")
	}
	return o.FS.OpenDir(name)
}

// Remove implements vfs.FS.
func (o *openingFS) Remove(name string) error {
	if o.getWriteError() == nil {
		return o.FS.Remove(name)
	}
	return nil
}

// Rename implements vfs.FS.
func (o *openingFS) Rename(oldName, newName string) error {
	if o.getWriteError() == nil {
		return o.FS.Rename(oldName, newName)
	}
	return nil
}

// Unwrap implements vfs.FS.
func (o *openingFS) Unwrap() vfs.FS { return o.FS }

type openingFile struct {
	vfs.File
	fs *openingFS
}

func (f openingFile) Write(data []byte) (int, error) {
	if f.fs.getWriteError() == nil {
		if byteCount, err := f.File.Write(data); f.fs.hideError(err) != nil {
			return byteCount, err
		}
	}
	return len(data), nil
}
