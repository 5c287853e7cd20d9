package database

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/tablefile"
	"github.com/finchline/splitkv/internal/storage/tableindex"
)

// View is the content of a DB between two ingestions. Compactions change the
// tables, but not that content. It is safe for concurrent use.
type View struct {
	db             *DB
	reader         *pebble.Snapshot
	ingestCount    uint64 // of db, when the View was created
	referenceCount atomic.Int64

	indexOnce sync.Once
	index     *tableindex.Index
}

// NewView returns the current content, with one reference. No ingestion may be running, and d must not be closed.
func (d *DB) NewView() *View {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.newViewLocked()
}

func (d *DB) newViewLocked() *View {
	d.referenceCount.Add(1)
	v := &View{db: d, reader: d.pebble.NewSnapshot(), ingestCount: d.ingestCount}
	v.Acquire()
	return v
}

// Renew returns a View of the same content in the current tables, or nil if an ingestion has begun since v.
func (v *View) Renew() *View {
	v.db.mu.Lock()
	defer v.db.mu.Unlock()
	if v.ingestCount != v.db.ingestCount {
		return nil
	}
	return v.db.newViewLocked()
}

// IsCurrent reports whether no ingestion has begun since v.
func (v *View) IsCurrent() bool {
	v.db.mu.Lock()
	defer v.db.mu.Unlock()
	return v.ingestCount == v.db.ingestCount
}

// Get calls visit if there is a row of key, and may call it with nil for a deleted one.
// The value is valid only during the call.
func (v *View) Get(key []byte, visit func(value []byte)) error {
	if index := v.GetIndex(); index != nil && index.Get(key, visit) {
		return nil
	}
	v.db.PebbleGetCount.Add(1)
	value, closer, err := v.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	visit(value)
	return closer.Close()
}

// Scan calls visit for each row of span in order, until visit returns false.
// It may also pass deletions, with a nil value.
func (v *View) Scan(span keys.Span, visit func(key, value []byte) (more bool)) error {
	v.db.Compactions.CountScan(v.db.GetDepth())
	if index := v.GetIndex(); index != nil {
		var ok bool
		if span.Start, ok = index.Scan(span.Start, span.End, visit); ok {
			return nil
		}
	}
	return scanPebble(v.reader, span, visit)
}

// MayHaveCompressedTables describes the database's current tables. It may wait for a manifest sync.
func (v *View) MayHaveCompressedTables() bool {
	tables := v.db.pebble.Metrics().Table
	// A table is unknown until Pebble has loaded its statistics, which it never does if Deterministic.
	return tables.CompressedCountSnappy > 0 || tables.CompressedCountUnknown > 0 && !v.db.Deterministic
}

// GetReader returns the content for reads that must load no table index.
func (v *View) GetReader() pebble.Reader { return v.reader }

// GetIndex returns nil if its first call came after the next ingestion began.
func (v *View) GetIndex() *tableindex.Index {
	v.indexOnce.Do(v.buildIndex)
	return v.index
}

// LoadIndex prepares fast reads of all tables in the background, and then calls done.
func (v *View) LoadIndex(done func()) {
	if index := v.GetIndex(); index != nil {
		index.Preload(done)
	} else {
		done()
	}
}

func (v *View) buildIndex() {
	d := v.db
	levels, err := d.pebble.SSTables()
	d.mu.Lock()
	isCurrent := d.ingestCount == v.ingestCount
	d.mu.Unlock()
	if err != nil || !isCurrent {
		return
	}
	for level := range levels {
		// Each flush adds a table that holds only the state.
		levels[level] = slices.DeleteFunc(levels[level], func(info pebble.SSTableInfo) bool {
			return !tablefile.RowSpan.Contains(info.Smallest.UserKey)
		})
	}
	previous := d.lastIndex.acquire()
	if previous != nil {
		defer previous.Release()
	}
	v.index = d.TableLoader.NewIndex(d.directory, levels, previous)
	v.index.Acquire()
	d.lastIndex.replace(v.index)
}

// Acquire adds a reference. The caller must hold one.
func (v *View) Acquire() { v.referenceCount.Add(1) }

// Release does not block. Closing a Pebble snapshot may wait for a manifest sync.
func (v *View) Release() {
	if v.referenceCount.Add(-1) == 0 {
		v.db.Runtime.Go(v.close)
	}
}

// ReleaseBlocking is Release on the caller's task.
func (v *View) ReleaseBlocking() {
	if v.referenceCount.Add(-1) == 0 {
		v.close()
	}
}

func (v *View) close() {
	if v.index != nil {
		v.index.Release()
	}
	_ = v.reader.Close() // always nil
	v.db.release()
}

// HasIndex reports whether any View has built a table index.
func (d *DB) HasIndex() bool { return !d.lastIndex.isEmpty() }

// sharedIndex holds a database's last table index, which keeps tables loaded from one View to the next.
type sharedIndex struct {
	mu    sync.Mutex
	index *tableindex.Index
}

// replace takes over a reference to index, which may be nil.
func (h *sharedIndex) replace(index *tableindex.Index) {
	h.mu.Lock()
	index, h.index = h.index, index
	h.mu.Unlock()
	if index != nil {
		index.Release()
	}
}

// acquire returns nil if there is no index.
func (h *sharedIndex) acquire() *tableindex.Index {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.index != nil {
		h.index.Acquire()
	}
	return h.index
}

func (h *sharedIndex) isEmpty() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.index == nil
}
