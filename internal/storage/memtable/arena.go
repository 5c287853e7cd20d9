package memtable

import "sync/atomic"

// position is an address in an arena: a chunk number and an offset in that
// chunk. Later allocations have greater positions, and none has position zero.
type position uint32

const (
	offsetBits    = 20
	minChunkBytes = 512
	maxChunkBytes = 1 << offsetBits // a larger allocation has a chunk of its own
	maxChunkCount = 1 << (32 - offsetBits)
	// No budget counts the unused end of the last chunk, so a chunk is a small part of its arena.
	growthDivisor = 8
)

// arena is append-only memory with one writer. It holds no pointers for the
// garbage collector to scan, and its chunks grow with its size.
type arena struct {
	chunks atomic.Pointer[[][]byte]

	_ [56]byte // keeps the writer's fields off the readers' cache line

	free         []byte   // the unused end of the last chunk
	freePosition position // the position of free[0]
	last         position
	byteCount    int64

	_ [24]byte
}

// allocate returns size zero bytes, and sets a.last to their position.
func (a *arena) allocate(size int) []byte {
	if size > len(a.free) {
		a.addChunk(size)
	}
	allocated := a.free[:size]
	a.last = a.freePosition
	a.free, a.freePosition = a.free[size:], a.freePosition+position(size)
	a.byteCount += int64(size)
	return allocated
}

func (a *arena) addChunk(minBytes int) {
	chunks := [][]byte{nil} // chunk 0 is empty
	if loaded := a.chunks.Load(); loaded != nil {
		chunks = *loaded
	}
	if len(chunks) == maxChunkCount {
		panic("memtable: the table is full")
	}
	a.free = make([]byte, max(minBytes, int(min(max(a.byteCount/growthDivisor, minChunkBytes), maxChunkBytes))))
	a.freePosition = position(len(chunks) << offsetBits)
	chunks = append(chunks, a.free)
	a.chunks.Store(&chunks)
}

// load returns the bytes from p to the end of its chunk.
func (a *arena) load(p position) []byte {
	return (*a.chunks.Load())[p>>offsetBits][p&(maxChunkBytes-1):]
}
