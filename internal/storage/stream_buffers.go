package storage

import (
	"bytes"
	"slices"
)

const maxIdleStreamBufferCount = 4

// streamBuffers recycles the memory of a FileStream's files. Fresh memory costs more CPU
// than the copy into it, in page faults and collections.
type streamBuffers struct {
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
	if index := slices.IndexFunc(b.idle, func(idle []byte) bool { return byteCount <= cap(idle) && cap(idle) <= 2*byteCount }); index >= 0 {
		buffer = b.idle[index]
		b.idle = slices.Delete(b.idle, index, index+1)
	}
	return buffer
}

// memoryContent is a file whose memory is recycled when it is closed.
type memoryContent struct {
	*bytes.Reader
	data    []byte
	buffers *streamBuffers
}

func (b *streamBuffers) newContent(data []byte) *memoryContent {
	return &memoryContent{bytes.NewReader(data), data, b}
}

func (c *memoryContent) Close() error {
	c.buffers.put(c.data)
	return nil
}

func (b *streamBuffers) put(buffer []byte) {
	b.idle = append(slices.Delete(b.idle, 0, max(len(b.idle)+1-maxIdleStreamBufferCount, 0)), buffer)
}
