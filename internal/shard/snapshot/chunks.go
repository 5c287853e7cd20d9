package snapshot

import (
	"math/bits"
	"sync"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Both ends reuse the memory of chunks. Fresh memory costs more CPU than the copy into it,
// in page faults and collections. See journal/file-snapshots.md.

const (
	// batchChunks share a read from the disk, and a pull.
	batchChunks = 16
	// readAlignment allows a read to bypass the page cache.
	readAlignment = 4 << 10
	// Less than minPooledBytes are allocated, so that a small store costs little memory.
	minPooledBytes = chunkBytes / 2
)

var (
	// batchBuffers[index] holds each *[]byte of chunkBytes<<index, up to batchChunks.
	batchBuffers [5]sync.Pool
	chunkBuffers = sync.Pool{New: func() any { return new([chunkBytes]byte) }}
)

// chunkBatch is consecutive chunks in a sender's memory.
type chunkBatch struct {
	firstIndex uint64
	// partSizes has the batch's bytes of each of its files.
	partSizes []int
	chunks    []*peerpb.SnapshotChunk
	pooled    *[]byte
	// isRepeated means that a chunk was sent twice, so the network may hold it after the receiver has written it.
	isRepeated bool
}

// countChunks returns the number of chunks of a file. Even an empty one has one.
func countChunks(byteCount uint64) uint64 { return (max(byteCount, 1)-1)/chunkBytes + 1 }

func alignSize(size int) int { return (size + readAlignment - 1) &^ (readAlignment - 1) }

func (b *chunkBatch) allocateBuffer() []byte {
	byteCount := 0
	for _, size := range b.partSizes {
		byteCount += alignSize(size)
	}
	if byteCount < minPooledBytes {
		return make([]byte, byteCount)
	}
	index := getPoolIndex(byteCount)
	if b.pooled, _ = batchBuffers[index].Get().(*[]byte); b.pooled == nil {
		b.pooled = new(make([]byte, chunkBytes<<index))
	}
	return *b.pooled
}

func getPoolIndex(byteCount int) int { return bits.Len64(countChunks(uint64(byteCount)) - 1) }

func (b *chunkBatch) readChunks(stream Stream) error {
	buffer := b.allocateBuffer()
	for _, size := range b.partSizes {
		if err := stream.ReadContent(buffer[:size]); err != nil {
			return err
		}
		for offset := 0; offset < max(size, 1); offset += chunkBytes {
			data := buffer[offset:min(offset+chunkBytes, size)]
			b.chunks = append(b.chunks, &peerpb.SnapshotChunk{Index: b.getEndIndex(), Data: data})
		}
		buffer = buffer[alignSize(size):]
	}
	return nil
}

func (b *chunkBatch) getEndIndex() uint64 { return b.firstIndex + uint64(len(b.chunks)) }

// release requires that the receiver has written the chunks.
func (b *chunkBatch) release() {
	if b.pooled != nil && !b.isRepeated {
		batchBuffers[getPoolIndex(len(*b.pooled))].Put(b.pooled)
	}
}

// cloneChunk detaches chunk from its frame.
func cloneChunk(chunk *peerpb.SnapshotChunk) *peerpb.SnapshotChunk {
	var buffer []byte
	if len(chunk.Data) >= minPooledBytes {
		buffer = chunkBuffers.Get().(*[chunkBytes]byte)[:0]
	}
	return &peerpb.SnapshotChunk{Index: chunk.Index, Data: append(buffer, chunk.Data...), Checksum: chunk.Checksum}
}

// releaseChunk takes a result of cloneChunk.
func releaseChunk(chunk *peerpb.SnapshotChunk) {
	if cap(chunk.Data) == chunkBytes {
		chunkBuffers.Put((*[chunkBytes]byte)(chunk.Data[:chunkBytes]))
	}
}
