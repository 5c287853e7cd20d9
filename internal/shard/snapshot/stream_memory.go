package snapshot

import (
	"math"
	"math/bits"
	"sync"
)

// minShareBytes holds a window of three chunks, and tables of over half a MiB.
const minShareBytes = 4 << 20

// streamLimits keeps one stream within its share of the memory. A stream holds up to a window and two batches
// of chunks, and rewritten tables of a window, a batch and about three times tableBytes.
type streamLimits struct {
	windowChunks, batchChunks uint64
	tableBytes                int
}

func newStreamLimits(shareBytes int64) *streamLimits {
	shareChunks := uint64(shareBytes / chunkBytes)
	return &streamLimits{
		windowChunks: min(shareChunks/5, maxWindowChunks),
		batchChunks:  min(uint64(1)<<(bits.Len64(shareChunks/16)-1), batchChunks),
		tableBytes:   int(min(shareBytes/7, math.MaxInt32)),
	}
}

// streamMemory divides Options.MemoryBytes evenly among a node's outgoing streams. Each gets at least minShareBytes,
// even beyond that limit: if a stream waited or was refused, slow receivers would hold up the others. It is safe for concurrent use.
type streamMemory struct {
	limitBytes int64

	mu                        sync.Mutex
	streamCount, chargedBytes int64
}

// memoryShare belongs to one sender's queue.
type memoryShare struct {
	memory *streamMemory
	// A share that has shrunk stays charged until the chunks below releaseIndex are written.
	shareBytes, chargedBytes int64
	releaseIndex             uint64
}

func (m *streamMemory) openShare() *memoryShare {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.streamCount++
	return &memoryShare{memory: m}
}

// updateLimits returns nil unless the share has changed. It grows only into memory that the other streams have released.
func (s *memoryShare) updateLimits(preparedCount, writtenCount uint64) (limits *streamLimits) {
	m := s.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	m.chargedBytes -= s.chargedBytes
	shareBytes := max(min(m.limitBytes/m.streamCount, m.limitBytes-m.chargedBytes), minShareBytes)
	if shareBytes < s.shareBytes { // The next round is already being prepared.
		s.releaseIndex = preparedCount + 1
	}
	if shareBytes != s.shareBytes {
		s.shareBytes, limits = shareBytes, newStreamLimits(shareBytes)
	}
	if shareBytes > s.chargedBytes || writtenCount >= s.releaseIndex {
		s.chargedBytes = shareBytes
	}
	m.chargedBytes += s.chargedBytes
	return limits
}

func (s *memoryShare) close() {
	m := s.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	m.streamCount, m.chargedBytes = m.streamCount-1, m.chargedBytes-s.chargedBytes
}
