package tableindex

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/env"
)

// minTableBytes is charged for each open file, so that the memory budget also
// bounds their number.
const minTableBytes = 64 << 10

// Loader loads tables for all of a node's indexes, in the background, after
// their first use. Tables that do not fit in its budget stay unloaded.
type Loader struct {
	fs        vfs.FS
	queue     *env.Queue
	maxBytes  int64
	byteCount atomic.Int64
}

// NewLoader returns a loader that holds about maxBytes at most.
func NewLoader(fs vfs.FS, runtime env.Runtime, maxBytes int64) *Loader {
	return &Loader{fs: fs, queue: env.NewQueue(runtime), maxBytes: maxBytes}
}

// ByteCount returns the memory that loaded tables use.
func (l *Loader) ByteCount() int64 { return l.byteCount.Load() }

// table is one file, shared by the indexes that list it.
type table struct {
	loader          *Loader
	directory, name string
	loaded          atomic.Pointer[loadedTable]
	isRequested     atomic.Bool
	referenceCount  atomic.Int64
}

// getLoaded returns nil, and starts loading, if the table is not loaded.
func (t *table) getLoaded() *loadedTable {
	loaded := t.loaded.Load()
	if loaded == nil && !t.isRequested.Load() && t.loader.hasRoom() && !t.isRequested.Swap(true) {
		t.referenceCount.Add(1)
		t.loader.queue.Post(t.load)
	}
	return loaded
}

func (l *Loader) hasRoom() bool { return l.byteCount.Load() < l.maxBytes }

// load ignores errors: a compaction may have deleted the file, and the read
// through Pebble reports any damage.
func (t *table) load() {
	defer t.release()
	if !t.loader.hasRoom() {
		t.isRequested.Store(false)
		return
	}
	if loaded, err := loadTable(t.loader.fs, t.loader.fs.PathJoin(t.directory, t.name)); err == nil {
		t.loader.byteCount.Add(loaded.getMemoryBytes())
		t.loaded.Store(loaded)
	}
}

func (t *table) release() {
	if t.referenceCount.Add(-1) > 0 {
		return
	}
	if loaded := t.loaded.Load(); loaded != nil {
		t.loader.byteCount.Add(-loaded.getMemoryBytes())
		_ = loaded.file.Close() // it was only read
	}
}
