package recordsort

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"runtime"
	"slices"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

const (
	// chunkBytes is the unit of parsing. Input.Digest depends on it, so an import
	// cannot be resumed by a release with another value.
	chunkBytes = 1 << 20
	// maxParserCount bounds the memory of the chunks in flight.
	maxParserCount = 16
)

// textBuffers spares the one goroutine that reads the input the clearing of new memory.
var textBuffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, chunkBytes+chunkBytes/8)) }}

// entryBuffers holds the entries of chunks that have joined a filePrefix, which keeps none.
var entryBuffers = sync.Pool{New: func() any { return new([]byte) }}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// chunk is the result of parsing consecutive lines.
type chunk struct {
	// entries holds the records in input order.
	entries                []byte
	recordCount, lineCount int
	// lineErr is the error of the line after the first lineCount.
	lineErr error
	// firstKey and lastKey alias entries.
	firstKey, lastKey []byte
	isAscending       bool
	sample            keySample

	// These describe the text.
	byteCount int
	digest    [sha256.Size]byte
	checksum  uint32
}

// parseLines overwrites buffer with the chunk's entries.
func parseLines(text, buffer []byte) *chunk {
	c := &chunk{entries: slices.Grow(buffer[:0], len(text)), isAscending: true, byteCount: len(text)}
	var parser recordjson.LineParser
	var record pb.Record
	for line := range bytes.Lines(text) {
		var isBlank bool
		if isBlank, c.lineErr = parser.ParseLine(line, &record); c.lineErr != nil {
			break
		}
		if c.lineCount++; isBlank {
			continue
		}
		c.isAscending = c.isAscending && bytes.Compare(c.lastKey, record.Key) < 0
		offset := len(c.entries)
		c.entries = appendEntry(c.entries, &record)
		if c.lastKey = getEntryKey(c.entries[offset:]); c.recordCount == 0 {
			c.firstKey = c.lastKey
		}
		c.sample.addKey(record.Key)
		c.recordCount++
	}
	return c
}

// parseChunks yields the chunks of text in order, and parses several at once.
func parseChunks(ctx context.Context, text io.Reader) iter.Seq2[*chunk, error] {
	return func(yield func(*chunk, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan chan *chunk, min(2*runtime.GOMAXPROCS(0), maxParserCount))
		var readErr error
		go func() {
			defer close(results)
			readErr = cutAtLineEnds(text, func(lines *bytes.Buffer) error {
				result := make(chan *chunk, 1)
				select {
				case results <- result:
					go func() { result <- parseChunk(lines) }()
				case <-ctx.Done():
				}
				return ctx.Err()
			})
		}()
		for result := range results {
			if !yield(<-result, nil) {
				return
			}
		}
		if readErr != nil {
			yield(nil, readErr)
		}
	}
}

func parseChunk(lines *bytes.Buffer) *chunk {
	defer textBuffers.Put(lines)
	text := lines.Bytes()
	c := parseLines(text, *entryBuffers.Get().(*[]byte))
	c.digest, c.checksum = sha256.Sum256(text), crc32.Checksum(text, castagnoliTable)
	return c
}

// cutAtLineEnds passes visit the whole lines of each chunkBytes of text. It stops after a line that is too long.
func cutAtLineEnds(text io.Reader, visit func(lines *bytes.Buffer) error) error {
	var partialLine []byte
	for {
		buffer := textBuffers.Get().(*bytes.Buffer)
		buffer.Reset()
		buffer.Write(partialLine)
		readBytes, err := buffer.ReadFrom(io.LimitReader(text, chunkBytes))
		if err != nil {
			return fmt.Errorf("read the input: %w", err)
		}
		data := buffer.Bytes()
		end := bytes.LastIndexByte(data, '\n') + 1
		if readBytes < chunkBytes || len(data)-end > recordjson.MaxLineBytes {
			return visit(buffer)
		}
		partialLine = append(partialLine[:0], data[end:]...)
		buffer.Truncate(end)
		if err := visit(buffer); err != nil {
			return err
		}
	}
}
