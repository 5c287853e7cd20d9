package recordsort

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// ErrInputChanged means that a file no longer holds the lines that were validated.
var ErrInputChanged = errors.New("the input file has changed since it was validated")

// filePrefix is the run of a file's first chunks, as far as their keys ascend. It needs
// no spool: each block is one chunk, which is parsed again.
type filePrefix struct {
	file   io.ReaderAt
	run    run
	chunks []chunkLocation
	// isComplete means that no further chunk can join.
	isComplete bool
}

type chunkLocation struct {
	offset    int64
	byteCount int
	checksum  uint32
}

// newFilePrefix returns a prefix that stays empty if file is nil.
func newFilePrefix(file io.ReaderAt) *filePrefix {
	p := &filePrefix{file: file, isComplete: file == nil}
	p.run.blocks = p
	return p
}

// addChunk reports whether next, which starts at offset in the file, has joined the prefix.
func (p *filePrefix) addChunk(next *chunk, offset int64) bool {
	if next.recordCount == 0 {
		return true
	}
	if p.isComplete = p.isComplete || !next.isAscending || bytes.Compare(next.firstKey, p.run.lastKey) <= 0; p.isComplete {
		return false
	}
	r, byteCount := &p.run, int64(len(next.entries))
	r.index = append(r.index, indexPoint{key: bytes.Clone(next.firstKey), blockIndex: r.blockCount, byteCount: byteCount})
	r.lastKey, r.blockCount, r.byteCount = append(r.lastKey[:0], next.lastKey...), r.blockCount+1, r.byteCount+byteCount
	p.chunks = append(p.chunks, chunkLocation{offset, next.byteCount, next.checksum})
	return true
}

func (p *filePrefix) readBlock(blockIndex int, buffers *blockBuffers) ([]byte, error) {
	location := p.chunks[blockIndex]
	text := slices.Grow(buffers.stored[:0], location.byteCount)[:location.byteCount]
	readBytes, err := p.file.ReadAt(text, location.offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read the input: %w", err)
	}
	if readBytes < len(text) || crc32.Checksum(text, castagnoliTable) != location.checksum {
		return nil, fmt.Errorf("%w, in the %d bytes at offset %d", ErrInputChanged, len(text), location.offset)
	}
	parsed := parseLines(text, buffers.parsed)
	buffers.stored, buffers.parsed = text, parsed.entries
	return parsed.entries, parsed.lineErr
}

func (*filePrefix) close() {}
