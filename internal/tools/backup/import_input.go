package backup

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

const (
	// maxLineBytes fits the largest record with every byte escaped.
	maxLineBytes = 8 << 20
	// chunkBytes is the unit of parsing, loading and checkpoints. A record is
	// smaller than its line, so a chunk needs one request to each shard.
	chunkBytes = 1 << 20
	// maxChunksInFlight bounds memory and the parsers that run at once.
	maxChunksInFlight = 8
)

// chunk is a run of whole lines: at most chunkBytes of them, or one.
type chunk struct {
	data   []byte // cut before a bad line
	parsed chan struct{}

	// Set once parsed is closed.
	records   []client.Record
	lineCount int
	lineErr   error // of the line after data
}

func startParsing(data []byte) *chunk {
	next := &chunk{data: data, parsed: make(chan struct{})}
	go next.parseLines()
	return next
}

// newCancelableReader returns a reader that fails once ctx ends, even if a read of input blocks, as on a pipe.
func newCancelableReader(ctx context.Context, input io.Reader) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	return reader
}

// decompressInput returns a reader that is valid until ctx ends. It verifies a compressed input first, because
// the checksums follow the data. For that, it copies one that cannot be read twice to a temporary file.
func decompressInput(ctx context.Context, input io.Reader, progress *Progress) (io.Reader, error) {
	const gzipMagic = "\x1f\x8b"
	replay := newSecondReader(input)
	buffered := bufio.NewReader(newCancelableReader(ctx, input))
	if magic, err := buffered.Peek(len(gzipMagic)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(magic) != gzipMagic {
		return buffered, nil
	}
	progress.TotalBytes.Store(0)
	if input = buffered; replay == nil {
		file, err := os.CreateTemp("", "splitkv-import-")
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { file.Close() })
		if err := os.Remove(file.Name()); err != nil { // Its space is then freed even after a kill.
			return nil, err
		}
		input, replay = io.TeeReader(buffered, file), newSecondReader(file)
	}
	content, err := gzip.NewReader(input)
	if err == nil {
		_, err = io.Copy(io.Discard, content)
	}
	if err != nil {
		return nil, fmt.Errorf("verify the compressed input: %w", err)
	}
	return gzip.NewReader(newCancelableReader(ctx, replay))
}

// newSecondReader returns an independent reader of the rest of input, or nil if input is a stream.
func newSecondReader(input io.Reader) io.Reader {
	if file, isFile := input.(interface {
		io.ReaderAt
		io.Seeker
	}); isFile {
		if offset, err := file.Seek(0, io.SeekCurrent); err == nil {
			return io.NewSectionReader(file, offset, math.MaxInt64-offset)
		}
	}
	return nil
}

// chunkPosition counts the bytes in the last line and in the last chunk that readChunks would make of the written data.
type chunkPosition struct{ lineLength, chunkLength int }

func (p *chunkPosition) Write(data []byte) (int, error) {
	for line := range bytes.Lines(data) {
		p.lineLength += len(line)
		if p.chunkLength += len(line); p.chunkLength > chunkBytes {
			p.chunkLength = p.lineLength
		}
		if line[len(line)-1] == '\n' {
			p.lineLength = 0
		}
	}
	return len(data), nil
}

// readChunks cuts input at line ends, and starts to parse each chunk. The input continues at start, and
// is cut where a run that never resumed would cut it, because importHistory matches chunks by their ends.
func readChunks(ctx context.Context, input io.Reader, start chunkPosition, chunks chan<- *chunk) error {
	buffered := bufio.NewReaderSize(input, maxLineBytes+1)
	for limit := max(0, chunkBytes-start.chunkLength); ; limit = chunkBytes {
		data, err := buffered.Peek(limit)
		if err == nil {
			data = data[:bytes.LastIndexByte(data, '\n')+1]
		}
		if err == nil && len(data) == 0 {
			if limit < chunkBytes {
				continue
			}
			data, err = buffered.ReadSlice('\n')
		} else {
			_, _ = buffered.Discard(len(data)) // They are buffered.
		}
		// A full buffer holds a line that the parser refuses as too long.
		isLast := errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull)
		if err != nil && !isLast {
			return fmt.Errorf("read the input: %w", err)
		}
		if err := sendValue(ctx, chunks, startParsing(bytes.Clone(data))); err != nil || isLast {
			return err
		}
	}
}

func (c *chunk) parseLines() {
	defer close(c.parsed)
	offset := 0
	for line := range bytes.Lines(c.data) {
		if c.lineErr = c.addLine(line); c.lineErr != nil {
			c.data = c.data[:offset]
			return
		}
		offset += len(line)
		c.lineCount++
	}
}

func (c *chunk) addLine(line []byte) error {
	if len(line) > maxLineBytes {
		return fmt.Errorf("longer than the limit of %d bytes", maxLineBytes)
	}
	if recordjson.IsBlank(line) {
		return nil
	}
	record, err := recordjson.ParseRecord(line)
	if err == nil {
		c.records = append(c.records, record)
	}
	return err
}
