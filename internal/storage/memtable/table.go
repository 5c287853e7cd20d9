// Package memtable holds recent writes in memory, indexed by hash.
//
// A store applies every write on one task, so the cost of an insert bounds a
// shard's throughput. That cost is cache misses. An ordered index pays a chain
// of them for each insert; a hash index pays two, and the misses of a batch
// overlap. Order matters only to scans and flushes, so it is built later, in
// bulk, on other tasks.
//
// Keys and values are appended to separate arenas, so that sorting touches
// little memory. A key points to its newest version, and each version to the
// one before. The position of the last version therefore names a consistent
// state of the table, at no cost to the writer.
package memtable

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/finchline/splitkv/internal/platform/prefetch"
)

const (
	minSlotCount = 64
	slotBytes    = 8
	// headerBytes precede a key or a value: a position, then the length.
	headerBytes = 8
	// batchRowCount is the number of rows whose cache misses overlap.
	batchRowCount = 32
)

// hashSeed affects only the slot that a key occupies, never a result.
var hashSeed = maphash.MakeSeed()

// Table is a multi-version map with one writer and any number of readers.
// Its methods are the writer's; readers use a View, and never block the writer.
type Table struct {
	// slots is an open-addressing index, at most half full. A slot holds a
	// key's 32-bit hash above the key's position.
	slots    atomic.Pointer[[]atomic.Uint64]
	keys     arena
	versions arena
	order    order
	deleted  deletedSpans
	loaded   loadedRuns

	keyCount         int
	expectedKeyCount int
	deletedSpanBytes int64
	loadedRowCount   int
	loadedBytes      int64
	batch            []pendingRow
}

// pendingRow is a version that its key does not point to yet.
type pendingRow struct {
	key     []byte
	hash    uint32
	version position
}

// keyEntry starts with the position of the key's newest version.
type keyEntry []byte

// version starts with the position of the key's previous version, or zero.
type version []byte

func getPayload(entry []byte) []byte {
	end := headerBytes + int(binary.LittleEndian.Uint32(entry[4:]))
	return entry[headerBytes:end:end]
}

func setPayload(entry, payload []byte) {
	binary.LittleEndian.PutUint32(entry[4:], uint32(len(payload)))
	copy(entry[headerBytes:], payload)
}

// getKeyEntryBytes rounds up, which keeps every entry aligned for atomic access.
func getKeyEntryBytes(key []byte) int { return (headerBytes + len(key) + 3) &^ 3 }

func (e keyEntry) newest() *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&e[0])) }
func (v version) previous() position      { return position(binary.LittleEndian.Uint32(v)) }

// New returns an empty table. The first Put sizes the index for
// expectedKeyCount keys; the index grows beyond that as needed.
func New(expectedKeyCount int) *Table {
	t := &Table{expectedKeyCount: expectedKeyCount}
	t.slots.Store(new([]atomic.Uint64))
	t.order.sorted.Store(&sortedKeys{})
	return t
}

// KeyCount returns the number of distinct keys in the index, as of the last Commit.
func (t *Table) KeyCount() int { return t.keyCount }

// ByteCount returns the memory that the rows need, as of the last Commit.
func (t *Table) ByteCount() int64 {
	return t.keys.byteCount + t.versions.byteCount + int64(2*slotBytes*t.keyCount) + t.deletedSpanBytes + t.loadedBytes
}

// Put adds a version of key, which must not be empty and must not change
// before Commit. A table holds at least 2 GiB, and Put panics when it is full.
func (t *Table) Put(key, value []byte) {
	if span := t.deleted.findSpan(key); span != nil && !span.hasLaterRows.Load() {
		span.hasLaterRows.Store(true)
	}
	setPayload(t.versions.allocate(headerBytes+len(value)), value)
	if t.batch = append(t.batch, pendingRow{key, hashKey(key), t.versions.last}); len(t.batch) == batchRowCount {
		t.indexBatch()
	}
}

// Commit returns the view that includes every Put so far.
func (t *Table) Commit() View {
	t.indexBatch()
	return View{
		table: t, keyCount: t.keyCount, lastKey: t.keys.last, lastVersion: t.versions.last,
		deleted: t.deleted, loaded: t.loaded, loadedRowCount: t.loadedRowCount,
	}
}

func (t *Table) indexBatch() {
	if len(t.batch) == 0 {
		return
	}
	slots := *t.slots.Load()
	if 2*(t.keyCount+len(t.batch)) > len(slots) {
		slots = t.growIndex(slots)
	}
	// An atomic store waits for all earlier misses, so they must overlap before it.
	var hashes [batchRowCount]uint32
	for index, row := range t.batch {
		hashes[index] = row.hash
	}
	t.prefetchKeys(hashes[:len(t.batch)], make([]position, 0, batchRowCount))
	for _, row := range t.batch {
		slot, entry := t.findKey(slots, row.hash, row.key)
		if entry != nil {
			binary.LittleEndian.PutUint32(t.versions.load(row.version), entry.newest().Load())
			entry.newest().Store(uint32(row.version))
			continue
		}
		entry = t.keys.allocate(getKeyEntryBytes(row.key))
		binary.NativeEndian.PutUint32(entry, uint32(row.version))
		setPayload(entry, row.key)
		slot.Store(uint64(row.hash)<<32 | uint64(t.keys.last))
		t.keyCount++
	}
	clear(t.batch)
	t.batch = t.batch[:0]
}

func (t *Table) growIndex(old []atomic.Uint64) []atomic.Uint64 {
	slotCount := max(minSlotCount, 2*len(old), 1<<bits.Len(uint(2*t.expectedKeyCount)))
	slots := make([]atomic.Uint64, slotCount)
	mask := uint64(slotCount - 1)
	for oldIndex := range old {
		if entry := old[oldIndex].Load(); entry != 0 {
			index := entry >> 32 & mask
			for slots[index].Load() != 0 {
				index = (index + 1) & mask
			}
			slots[index].Store(entry)
		}
	}
	t.slots.Store(&slots)
	return slots
}

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

// prefetchKeys prefetches the slots of hashes, and then the keys in them, whose
// positions it appends to found. Only the misses of a tight loop overlap.
func (t *Table) prefetchKeys(hashes []uint32, found []position) []position {
	slots := *t.slots.Load()
	mask := uint32(len(slots) - 1)
	for _, hash := range hashes {
		prefetch.Value(&slots[hash&mask])
	}
	for _, hash := range hashes {
		slot := slots[hash&mask].Load()
		for index := hash + 1; slot != 0 && uint32(slot>>32) != hash; index++ {
			slot = slots[index&mask].Load()
		}
		if slot != 0 {
			t.prefetchKey(position(slot))
			found = append(found, position(slot))
		}
	}
	return found
}

// findKey returns key's slot and entry, or a free slot and nil.
func (t *Table) findKey(slots []atomic.Uint64, hash uint32, key []byte) (*atomic.Uint64, keyEntry) {
	mask := uint32(len(slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		slot := slots[index].Load()
		if slot == 0 {
			return &slots[index], nil
		}
		if uint32(slot>>32) == hash {
			if entry := t.keys.load(position(slot)); bytes.Equal(getPayload(entry), key) {
				return &slots[index], entry
			}
		}
	}
}

// View is the state of a Table at one Commit. The zero View is empty. The
// slices that a View returns are immutable and remain valid indefinitely.
type View struct {
	table                *Table
	keyCount             int
	lastKey, lastVersion position
	deleted              deletedSpans
	loaded               loadedRuns
	loadedRowCount       int
}

// KeyCount returns the number of distinct keys. A key that was written again after its Run counts twice.
func (v View) KeyCount() int { return v.keyCount + v.loadedRowCount }

// GetTable returns the table that the view keeps in memory, or nil for the zero View.
func (v View) GetTable() *Table { return v.table }

// Prefetch makes a Get of each of keys that follows shortly faster.
func Prefetch(views []View, keys [][]byte) {
	hashes, found := make([]uint32, 0, batchRowCount), make([]position, 0, batchRowCount)
	for batch := range slices.Chunk(keys, batchRowCount) {
		hashes = hashes[:0]
		for _, key := range batch {
			hashes = append(hashes, hashKey(key))
		}
		for _, v := range views {
			if v.keyCount == 0 {
				continue
			}
			for _, p := range v.table.prefetchKeys(hashes, found) {
				// A reader decodes the start of the value at once.
				newest := v.table.versions.load(position(keyEntry(v.table.keys.load(p)).newest().Load()))
				prefetch.Bytes(newest[:min(len(newest), 4*headerBytes)])
			}
		}
	}
}

// Get returns the value of key in the first of views that has it. The value is empty if that view has deleted the key.
func Get(views []View, key []byte) (value []byte, found bool) {
	hash := hashKey(key)
	for index := range views {
		v := &views[index]
		var newest position
		if v.keyCount > 0 {
			if _, entry := v.table.findKey(*v.table.slots.Load(), hash, key); entry != nil {
				newest = v.findVersion(entry)
			}
		}
		if span := v.deleted.findSpan(key); span != nil && newest <= span.lastVersion {
			return nil, true
		}
		if newest != 0 {
			return getPayload(v.table.versions.load(newest)), true
		}
		if len(v.loaded) > 0 {
			if value, found := v.loaded.findValue(key); found {
				return value, true
			}
		}
	}
	return nil, false
}

// findVersion returns zero if the key is newer than the view.
func (v *View) findVersion(entry keyEntry) position {
	p := position(entry.newest().Load())
	for p > v.lastVersion {
		p = version(v.table.versions.load(p)).previous()
	}
	return p
}

// AllRows yields the rows of each Run, and then each other or rewritten key once with its newest value, in order of first insertion.
// It first passes each batch of keys to prepare, which may prefetch. The view must have no deleted span.
func (v View) AllRows(prepare func(keys [][]byte)) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var keys [][]byte
		for _, run := range v.loaded {
			for index := range run.GetRowCount() {
				if index%batchRowCount == 0 {
					for ahead := index; ahead < min(index+batchRowCount, run.GetRowCount()); ahead++ {
						keys = append(keys, run.getKey(ahead))
					}
					prepare(keys)
					keys = keys[:0]
				}
				if !yield(run.getKey(index), run.getValue(index)) {
					return
				}
			}
		}
		var versions []version
		for p, entry := range v.walkKeys(0) {
			keys, versions = append(keys, getPayload(entry)), append(versions, v.table.versions.load(v.findVersion(entry)))
			if len(keys) < batchRowCount && p < v.lastKey {
				continue
			}
			for _, version := range versions {
				prefetch.Value(&version[0])
			}
			prepare(keys)
			for index, key := range keys {
				if !yield(key, getPayload(versions[index])) {
					return
				}
			}
			keys, versions = keys[:0], versions[:0]
		}
	}
}

// walkKeys yields the keys that were inserted after the key at p.
func (v View) walkKeys(p position) iter.Seq2[position, keyEntry] {
	return func(yield func(position, keyEntry) bool) {
		for p < v.lastKey {
			if p = v.table.findNextKey(p); !yield(p, v.table.keys.load(p)) {
				return
			}
		}
	}
}

// findNextKey returns the position after p, which must not be the last. The
// unused end of a chunk is zero, so it reads as an empty key.
func (t *Table) findNextKey(p position) position {
	if p != 0 {
		entry := t.keys.load(p)
		size := getKeyEntryBytes(getPayload(entry))
		if rest := entry[size:]; len(rest) > headerBytes && len(getPayload(rest)) > 0 {
			return p + position(size)
		}
	}
	return (p>>offsetBits + 1) << offsetBits
}
