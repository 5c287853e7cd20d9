package diskio

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DeferredSyncFS can omit the syncs in a directory that a crash would make garbage anyway.
// Their order then has no purpose, so its owner can replace a series of them by concurrent ones.
type DeferredSyncFS struct {
	vfs.FS
	// deferrals maps the path of a directory to an *atomic.Bool, which is true until its syncs resume.
	deferrals sync.Map
}

// DeferSyncs omits the syncs of directory and of the files created in it, until resume is called.
// The caller must then sync the directory and each of those files itself.
func (d *DeferredSyncFS) DeferSyncs(directory string) (resume func()) {
	isDeferred := &atomic.Bool{}
	isDeferred.Store(true)
	directory = d.PathJoin(directory)
	d.deferrals.Store(directory, isDeferred)
	return func() {
		isDeferred.Store(false)
		d.deferrals.CompareAndDelete(directory, isDeferred)
	}
}

// Create implements vfs.FS.
func (d *DeferredSyncFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return d.wrapFile(d.PathDir(name), file, err)
}

// OpenDir implements vfs.FS.
func (d *DeferredSyncFS) OpenDir(name string) (vfs.File, error) {
	file, err := d.FS.OpenDir(name)
	return d.wrapFile(d.PathJoin(name), file, err)
}

// Unwrap implements vfs.FS.
func (d *DeferredSyncFS) Unwrap() vfs.FS { return d.FS }

func (d *DeferredSyncFS) wrapFile(directory string, file vfs.File, err error) (vfs.File, error) {
	if isDeferred, isFound := d.deferrals.Load(directory); isFound && err == nil {
		return deferredSyncFile{file, isDeferred.(*atomic.Bool)}, nil
	}
	return file, err
}

type deferredSyncFile struct {
	vfs.File
	isDeferred *atomic.Bool
}

func (f deferredSyncFile) Sync() error {
	if f.isDeferred.Load() {
		return nil
	}
	return f.File.Sync()
}

func (f deferredSyncFile) SyncData() error {
	if f.isDeferred.Load() {
		return nil
	}
	return f.File.SyncData()
}
