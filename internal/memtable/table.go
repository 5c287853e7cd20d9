// Package memtable holds recent writes in memory, indexed by hash.
//
// A store applies every write on one task, so the cost of an insert bounds a
// shard's throughput. An ordered index pays a chain of cache misses for each
// insert; a hash index pays about one. Order matters only to scans and
// flushes, so it is built later, in bulk, on other tasks.
//
// Rows are appended to an arena that holds no pointers, and are never changed.
// Each row links to the previous row of its key. A Position in the arena
// therefore names a consistent state of the table, at no cost to the writer.
package memtable

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
	"sync/atomic"
)

// Position is the address of a row: a chunk number and an offset in that
// chunk. Later rows have greater positions, and zero precedes every row.
type Position uint32

const (
	offsetBits    = 20
	minChunkBytes = 1 << 10
	maxChunkBytes = 1 << offsetBits // a larger row has a chunk of its own
	maxChunkCount = 1 << (32 - offsetBits)
	minSlotCount  = 64

	// A row is the previous row's position, the key length and the value
	// length, as 32-bit integers, then the key and the value.
	rowHeaderBytes = 12
)

// hashSeed affects only the slot that a key occupies, never a result.
var hashSeed = maphash.MakeSeed()

// Table is a multi-version map with one writer and any number of readers.
// Readers never block the writer.
type Table struct {
	chunks atomic.Pointer[[][]byte]
	// slots is an open-addressing index, at most half full. A slot holds a
	// key's 32-bit hash above the position of the key's newest row.
	slots atomic.Pointer[[]atomic.Uint64]
	order order

	_ [64]byte // keeps the writer's fields off the readers' cache lines

	// Only the writer uses these fields.
	free             []byte   // the unused end of the last chunk
	freePosition     Position // the position of free[0]
	last             Position
	keyCount         int
	byteCount        int64
	expectedKeyCount int
}

// New returns an empty table. The first Put sizes the index for
// expectedKeyCount keys; the index grows beyond that as needed.
func New(expectedKeyCount int) *Table {
	t := &Table{expectedKeyCount: expectedKeyCount}
	t.chunks.Store(&[][]byte{nil}) // chunk 0 is empty, so no row has position 0
	t.slots.Store(new([]atomic.Uint64))
	return t
}

// LastPosition returns the position of the newest row. Only the writer may call it.
func (t *Table) LastPosition() Position { return t.last }

// KeyCount returns the number of distinct keys. Only the writer may call it.
func (t *Table) KeyCount() int { return t.keyCount }

// ByteCount returns the size of all rows. Only the writer may call it.
func (t *Table) ByteCount() int64 { return t.byteCount }

// Put copies a row into the table. key must not be empty. A table holds at
// least 2 GiB of rows, and Put panics when it is full.
func (t *Table) Put(key, value []byte) {
	slots := *t.slots.Load()
	if 2*t.keyCount >= len(slots) {
		slots = t.growIndex(slots)
	}
	hash := hashKey(key)
	slot, previous := t.findSlot(slots, hash, key)
	if previous == 0 {
		t.keyCount++
	}

	size := rowHeaderBytes + len(key) + len(value)
	if size > len(t.free) {
		t.addChunk(size)
	}
	binary.LittleEndian.PutUint32(t.free, uint32(previous))
	binary.LittleEndian.PutUint32(t.free[4:], uint32(len(key)))
	binary.LittleEndian.PutUint32(t.free[8:], uint32(len(value)))
	copy(t.free[rowHeaderBytes:], key)
	copy(t.free[rowHeaderBytes+len(key):], value)
	t.last = t.freePosition
	t.free, t.freePosition = t.free[size:], t.freePosition+Position(size)
	t.byteCount += int64(size)

	slot.Store(uint64(hash)<<32 | uint64(t.last))
}

func (t *Table) addChunk(rowBytes int) {
	chunks := *t.chunks.Load()
	if len(chunks) == maxChunkCount {
		panic("memtable: the table is full")
	}
	t.free = make([]byte, max(rowBytes, int(min(max(t.byteCount, minChunkBytes), maxChunkBytes))))
	t.freePosition = Position(len(chunks) << offsetBits)
	chunks = append(chunks, t.free)
	t.chunks.Store(&chunks)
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

// findSlot returns key's slot and newest row, or a free slot and zero.
func (t *Table) findSlot(slots []atomic.Uint64, hash uint32, key []byte) (*atomic.Uint64, Position) {
	mask := uint32(len(slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		entry := slots[index].Load()
		position := Position(entry)
		if entry == 0 || uint32(entry>>32) == hash && bytes.Equal(t.loadRow(position).key(), key) {
			return &slots[index], position
		}
	}
}

// row is the part of a chunk that starts at a row's header.
type row []byte

func (t *Table) loadRow(position Position) row {
	return (*t.chunks.Load())[position>>offsetBits][position&(maxChunkBytes-1):]
}

func (r row) previous() Position { return Position(binary.LittleEndian.Uint32(r)) }
func (r row) keyEnd() int        { return rowHeaderBytes + int(binary.LittleEndian.Uint32(r[4:])) }
func (r row) size() int          { return r.keyEnd() + int(binary.LittleEndian.Uint32(r[8:])) }
func (r row) key() []byte        { return r[rowHeaderBytes:r.keyEnd():r.keyEnd()] }
func (r row) value() []byte      { return r[r.keyEnd():r.size():r.size()] }

// View is the state of a Table after the row at Last was written. The slices
// that it returns are immutable and remain valid indefinitely.
type View struct {
	Table *Table
	Last  Position
}

// Get returns the value of key's newest row.
func (v View) Get(key []byte) (value []byte, found bool) {
	if v.Last == 0 {
		return nil, false
	}
	_, position := v.Table.findSlot(*v.Table.slots.Load(), hashKey(key), key)
	for position > v.Last {
		position = v.Table.loadRow(position).previous()
	}
	if position == 0 {
		return nil, false
	}
	return v.Table.loadRow(position).value(), true
}

// All yields each key once, with its newest value, in order of first insertion.
func (v View) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, key := range v.walkNewKeys(0) {
			if value, _ := v.Get(key); !yield(key, value) {
				return
			}
		}
	}
}

// walkNewKeys yields the position and key of each row that follows the row at
// position and is the first row of its key.
func (v View) walkNewKeys(position Position) iter.Seq2[Position, []byte] {
	return func(yield func(Position, []byte) bool) {
		for position < v.Last {
			position = v.Table.findNextRow(position)
			if r := v.Table.loadRow(position); r.previous() == 0 && !yield(position, r.key()) {
				return
			}
		}
	}
}

// findNextRow returns the position after position, which must not be the last.
// The unused end of a chunk is zero, so it reads as a row with an empty key.
func (t *Table) findNextRow(position Position) Position {
	if position != 0 {
		r := t.loadRow(position)
		if rest := r[r.size():]; len(rest) > rowHeaderBytes && rest.keyEnd() > rowHeaderBytes {
			return position + Position(r.size())
		}
	}
	return (position>>offsetBits + 1) << offsetBits
}
