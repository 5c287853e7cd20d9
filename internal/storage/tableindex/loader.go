package tableindex

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
)

// Loader holds the cached pages and the open files of all of a node's indexes.
type Loader struct {
	fs                     vfs.FS
	queue, backgroundQueue *env.Queue
	pages                  pageCache
	files                  fileCache
	// largeIndexMu keeps concurrent requests from each holding a large index.
	largeIndexMu sync.Mutex
}

// NewLoader returns a loader that exceeds maxBytes and maxFileCount by at most one table for each
// concurrent read, and maxBytes also if the parts of loadedTable that cannot be evicted alone do.
func NewLoader(fs vfs.FS, runtime env.Runtime, maxBytes int64, maxFileCount int) *Loader {
	return &Loader{
		fs: fs, queue: env.NewQueue(runtime), backgroundQueue: env.NewQueue(runtime),
		pages: pageCache{runtime: runtime, maxBytes: maxBytes}, files: fileCache{maxCount: max(maxFileCount, 1)},
	}
}

// Stats describes a Loader's memory.
type Stats struct {
	// RequiredBytes would hold every page of the loaded tables.
	ByteCount, MaxBytes, RequiredBytes int64
	// These count the pages that lookups and the seeks of scans needed.
	HitCount, MissCount uint64
	// IsShort means that many recent misses were for lack of memory.
	IsShort bool
}

// GetStats does not block.
func (l *Loader) GetStats() Stats {
	c := &l.pages
	return Stats{
		ByteCount: c.byteCount.Load(), MaxBytes: c.maxBytes, RequiredBytes: c.requiredBytes.Load(),
		HitCount: c.hitCount.Load(), MissCount: c.missCount.Load(), IsShort: c.isShort(),
	}
}

// table is one file, shared by the indexes that list it.
type table struct {
	loaded atomic.Pointer[loadedTable] // set once, under loadMu
	file   cachedFile

	loader         *Loader
	number         uint64
	referenceCount atomic.Int64

	loadMu       sync.Mutex // ordered before the locks of both caches
	isUnreadable atomic.Bool
}

func (t *table) openFile(directory string, options ...vfs.OpenOption) (vfs.File, error) {
	return t.loader.fs.Open(t.loader.fs.PathJoin(directory, fmt.Sprintf("%06d.sst", t.number)), options...)
}

// load returns nil after an error: a compaction may have deleted
// the file from directory, and the read through Pebble reports any damage.
func (t *table) load(directory string) *loadedTable {
	if loaded := t.loaded.Load(); loaded != nil {
		return loaded
	}
	t.loadMu.Lock()
	defer t.loadMu.Unlock()
	if loaded := t.loaded.Load(); loaded != nil || t.isUnreadable.Load() {
		return loaded
	}
	file, err := t.openFile(directory, vfs.RandomReadsOption)
	if err != nil {
		return nil
	}
	loaded, err := readMetadata(file, &t.loader.largeIndexMu)
	if err != nil {
		_ = file.Close() // it was only read
		t.isUnreadable.Store(true)
		return nil
	}
	t.loader.files.addFile(&t.file, file)
	t.loader.pages.addTable(loaded)
	t.loaded.Store(loaded)
	return loaded
}

// loadInBackground reads without loadMu, because its reads are paced, and a request must not wait for them.
func (t *table) loadInBackground(directory string) {
	file, err := t.openFile(directory)
	if err != nil {
		return
	}
	loaded, err := readMetadata(file, nil)
	_ = file.Close() // it was only read
	t.loadMu.Lock()
	defer t.loadMu.Unlock()
	if err != nil {
		t.isUnreadable.Store(true)
	} else if t.loaded.Load() == nil {
		t.loader.pages.addTable(loaded)
		t.loaded.Store(loaded)
	}
}

func (t *table) release() {
	if t.referenceCount.Add(-1) > 0 {
		return
	}
	if loaded := t.loaded.Swap(nil); loaded != nil {
		t.loader.pages.removeTable(loaded)
	}
	t.loader.files.removeFile(&t.file)
}

// tableReader reads a table through its link in directory.
type tableReader struct {
	table     *table
	directory string
}

// ReadAt implements io.ReaderAt.
func (r *tableReader) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = r.useFile(func(file vfs.File) (err error) {
		byteCount, err = file.ReadAt(buffer, offset)
		return err
	})
	return byteCount, err
}

// startRead asks the kernel for a part of the file, without waiting for it.
func (r *tableReader) startRead(offset, byteCount uint64) {
	_ = r.useFile(func(file vfs.File) error { return file.Prefetch(int64(offset), int64(byteCount)) }) // a hint
}

func (r *tableReader) useFile(use func(vfs.File) error) error {
	if isOpen, err := r.table.file.useIfOpen(use); isOpen {
		return err
	}
	file, err := r.table.openFile(r.directory, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	defer r.table.loader.files.addFile(&r.table.file, file)
	return use(file)
}
