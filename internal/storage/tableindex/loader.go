package tableindex

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
)

const (
	// minIdleDuration is how long a table must go unread before its eviction.
	// Loading costs as much as hundreds of reads, so busy tables that exceed
	// the budget must not evict each other.
	minIdleDuration = 5 * time.Second
)

// Loader holds the loaded tables of all of a node's indexes within a budget.
// A read may evict idle tables to load its own; Index.Preload never does.
type Loader struct {
	fs       vfs.FS
	runtime  env.Runtime
	queue    *env.Queue
	maxBytes int64
	// minTableBytes is charged for each open file, so that maxBytes also bounds their number.
	minTableBytes int64
	byteCount     atomic.Int64

	mu           sync.Mutex
	tables       []*table // the loaded ones, oldest first
	nextEviction time.Duration
}

// NewLoader returns a loader that exceeds maxBytes and maxFileCount by at most one table for each concurrent read.
func NewLoader(fs vfs.FS, runtime env.Runtime, maxBytes int64, maxFileCount int) *Loader {
	return &Loader{
		fs: fs, runtime: runtime, queue: env.NewQueue(runtime), maxBytes: maxBytes, minTableBytes: maxBytes / int64(maxFileCount),
	}
}

func (l *Loader) getChargedBytes(table *loadedTable) int64 {
	return max(table.getMemoryBytes(), l.minTableBytes)
}

// ByteCount returns the memory that loaded tables use.
func (l *Loader) ByteCount() int64 { return l.byteCount.Load() }

func (l *Loader) hasRoom() bool { return l.byteCount.Load() < l.maxBytes }

// evictIdleTables frees up to an eighth of the budget. If that leaves no room,
// it starts a period in which each table must be read again to stay.
func (l *Loader) evictIdleTables() (hasRoom bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.runtime.Elapsed()
	if now < l.nextEviction {
		return false
	}
	l.tables = slices.DeleteFunc(l.tables, func(t *table) bool {
		isEvicted := l.byteCount.Load() > l.maxBytes-l.maxBytes/8 && !t.wasRead.Load()
		if isEvicted {
			t.unload().close()
		}
		return isEvicted
	})
	if l.hasRoom() {
		return true
	}
	for _, t := range l.tables {
		t.wasRead.Store(false)
	}
	l.nextEviction = now + minIdleDuration
	return false
}

// table is one file, shared by the indexes that list it.
type table struct {
	loaded  atomic.Pointer[loadedTable] // changes under loader.mu
	wasRead atomic.Bool

	loader         *Loader
	number         uint64
	referenceCount atomic.Int64

	loadMu       sync.Mutex // ordered before loader.mu
	isUnreadable atomic.Bool
}

// loadForRead returns nil if the table cannot be loaded.
func (t *table) loadForRead(directory string) *loadedTable {
	if !t.wasRead.Load() {
		t.wasRead.Store(true)
	}
	loaded := t.loaded.Load()
	if loaded == nil && !t.isUnreadable.Load() && (t.loader.hasRoom() || t.loader.evictIdleTables()) {
		return t.load(directory)
	}
	return loaded
}

// load ignores errors: a compaction may have deleted the file from directory,
// and the read through Pebble reports any damage.
func (t *table) load(directory string) *loadedTable {
	t.loadMu.Lock()
	defer t.loadMu.Unlock()
	if loaded := t.loaded.Load(); loaded != nil || t.isUnreadable.Load() {
		return loaded
	}
	l := t.loader
	file, err := l.fs.Open(l.fs.PathJoin(directory, fmt.Sprintf("%06d.sst", t.number)), vfs.RandomReadsOption)
	if err != nil {
		return nil
	}
	loaded, err := loadTable(file)
	if err != nil {
		t.isUnreadable.Store(true)
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tables = append(l.tables, t)
	l.byteCount.Add(l.getChargedBytes(loaded))
	t.loaded.Store(loaded)
	return loaded
}

// unload leaves it to the caller to remove t from loader.tables, and to close the result.
func (t *table) unload() *loadedTable {
	loaded := t.loaded.Swap(nil)
	t.loader.byteCount.Add(-t.loader.getChargedBytes(loaded))
	return loaded
}

func (t *table) release() {
	if t.referenceCount.Add(-1) > 0 {
		return
	}
	l := t.loader
	l.mu.Lock()
	if index := slices.Index(l.tables, t); index >= 0 {
		l.tables = slices.Delete(l.tables, index, index+1)
		defer t.unload().close() // outside the lock, as it may free a deleted file
	}
	l.mu.Unlock()
}
