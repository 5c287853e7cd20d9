package storage

import (
	"slices"
	"sync"
)

const maxIdleStreamBufferCount = 4

// streamBuffers recycles the memory of a FileStream's files. Fresh memory costs more CPU
// than the copy into it, in page faults and collections. It is safe for concurrent use.
type streamBuffers struct {
	mu   sync.Mutex
	idle [][]byte // oldest first
}

// take returns an empty slice with a capacity of at least byteCount.
func (b *streamBuffers) take(byteCount int) []byte {
	if buffer := b.takeIdle(byteCount); buffer != nil {
		return buffer[:0]
	}
	// Tables of one level have about the same size.
	return make([]byte, 0, byteCount+byteCount/8)
}

func (b *streamBuffers) takeIdle(byteCount int) (buffer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if index := slices.IndexFunc(b.idle, func(idle []byte) bool { return byteCount <= cap(idle) && cap(idle) <= 4*byteCount }); index >= 0 {
		buffer = b.idle[index]
		b.idle = slices.Delete(b.idle, index, index+1)
	}
	return buffer
}

func (b *streamBuffers) put(buffer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.idle = append(slices.Delete(b.idle, 0, max(len(b.idle)+1-maxIdleStreamBufferCount, 0)), buffer)
}
