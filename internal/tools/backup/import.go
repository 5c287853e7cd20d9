package backup

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

const (
	// maxLineBytes fits the largest record with every byte escaped.
	maxLineBytes = 8 << 20
	// chunkBytes is the unit of parsing and of checkpoints.
	chunkBytes = 4 << 20
	// maxChunksInFlight bounds memory and the parsers that run at once.
	maxChunksInFlight = 8
	// laneCount loads run at once. A key always takes the same lane, and a lane
	// loads chunks in order, so the last line for a key wins.
	laneCount = 4
)

// LineError reports the first bad line of an import. All lines before it have
// been imported, and none after it.
type LineError struct {
	// Number counts from 1.
	Number int
	Err    error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Number, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// chunk is a run of whole lines.
type chunk struct {
	data   []byte // cut before a bad line
	parsed chan struct{}
	loaded chan Omissions // receives one value from each lane

	// Set once parsed is closed.
	lanes     [laneCount][]client.Record
	lineCount int
	lineErr   error // of the line after data
}

// ImportOptions configures Import.
type ImportOptions struct {
	// CheckpointPath, unless empty, is where Import records its position and
	// resumes from. The file is deleted once the input has ended.
	CheckpointPath string
	// Overwrite replaces existing records that differ from the input's.
	Overwrite bool
}

// Omissions counts the records of an input that were not imported.
type Omissions struct {
	ExpiredCount int64 `json:"expired_count"`
	// ConflictCount counts those whose key has a different record, which was kept.
	ConflictCount int64 `json:"conflict_count"`
	// ConflictingKey is the lowest of those keys.
	ConflictingKey []byte `json:"conflicting_key_base64,omitempty"`
}

func (o *Omissions) add(other Omissions) {
	if o.ConflictingKey == nil || other.ConflictingKey != nil && bytes.Compare(other.ConflictingKey, o.ConflictingKey) < 0 {
		o.ConflictingKey = other.ConflictingKey
	}
	o.ExpiredCount += other.ExpiredCount
	if o.ConflictCount += other.ConflictCount; o.ConflictCount == 0 {
		o.ConflictingKey = nil
	}
}

// Import loads the JSON Lines of input, which may be compressed with gzip. Its
// result includes the runs that the checkpoint records.
func Import(ctx context.Context, store LineStore, input io.Reader, options ImportOptions, progress *Progress) (Omissions, error) {
	position, err := readCheckpoint(options.CheckpointPath, store.ClusterID(), options.Overwrite)
	if err != nil {
		return Omissions{}, err
	}
	if input, err = decompressInput(input, progress); err != nil {
		return Omissions{}, err
	}
	loader, err := newLineLoader(store, options.Overwrite)
	if err != nil {
		return Omissions{}, err
	}
	defer loader.close()
	err = importLines(ctx, loader, input, &position, options.CheckpointPath, progress)
	return position.Omissions, err
}

func decompressInput(input io.Reader, progress *Progress) (io.Reader, error) {
	const gzipMagic = "\x1f\x8b"
	buffered := bufio.NewReader(input)
	if magic, err := buffered.Peek(len(gzipMagic)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(magic) != gzipMagic {
		return buffered, nil
	}
	progress.TotalBytes.Store(0)
	return gzip.NewReader(buffered)
}

func importLines(
	ctx context.Context, loader *lineLoader, input io.Reader, position *checkpoint, checkpointPath string, progress *Progress,
) error {
	if err := position.skipPrefix(input, loader.addImportedLines); err != nil {
		return err
	}
	if err := position.save(checkpointPath); err != nil {
		return err
	}
	if err := loader.startEpoch(ctx); err != nil {
		return err
	}
	progress.TotalBytes.Add(-min(position.ByteCount, progress.TotalBytes.Load()))

	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan *chunk, maxChunksInFlight)
	var readErr error
	// This goroutine is not awaited, because a read of a pipe cannot be canceled.
	go func() {
		defer close(chunks)
		readErr = readChunks(ctx, input, chunks)
	}()
	dispatched := make(chan *chunk, maxChunksInFlight)
	queues := []chan *chunk{dispatched}
	for lane := range laneCount {
		queue := make(chan *chunk, maxChunksInFlight)
		queues = append(queues, queue)
		group.Go(func() error { return loadLane(ctx, loader, lane, queue) })
	}
	group.Go(func() error { return dispatchChunks(ctx, chunks, queues) })
	group.Go(func() error { return commitChunks(ctx, dispatched, position, checkpointPath, progress) })
	if err := group.Wait(); err != nil {
		return err
	}
	if readErr != nil || checkpointPath == "" {
		return readErr
	}
	return os.Remove(checkpointPath)
}

// readChunks cuts input at line ends, and starts to parse each chunk.
func readChunks(ctx context.Context, input io.Reader, chunks chan<- *chunk) error {
	var rest []byte
	for atEnd := false; !atEnd; {
		buffer := bytes.NewBuffer(append(make([]byte, 0, len(rest)+chunkBytes+bytes.MinRead), rest...))
		_, err := io.CopyN(buffer, input, chunkBytes)
		if atEnd = errors.Is(err, io.EOF); err != nil && !atEnd {
			return fmt.Errorf("read the input: %w", err)
		}
		data := buffer.Bytes()
		end := bytes.LastIndexByte(data, '\n') + 1
		if atEnd || len(data)-end > maxLineBytes {
			end = len(data)
		}
		next := &chunk{data: data[:end], parsed: make(chan struct{}), loaded: make(chan Omissions, laneCount)}
		rest = data[end:]
		go next.parseLines()
		if err := sendValue(ctx, chunks, next); err != nil {
			return err
		}
	}
	return nil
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
	if len(bytes.TrimSpace(line)) == 0 {
		return nil
	}
	record, err := recordjson.ParseRecord(line)
	if err != nil {
		return err
	}
	lane := &c.lanes[xxhash.Sum64String(record.Key)%laneCount]
	*lane = append(*lane, record)
	return nil
}

// dispatchChunks passes parsed chunks to every queue in input order, and stops
// after one that has a bad line.
func dispatchChunks(ctx context.Context, chunks <-chan *chunk, queues []chan *chunk) error {
	for _, queue := range queues {
		defer close(queue)
	}
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case next := <-chunks:
			if next == nil {
				return nil
			}
			<-next.parsed
			for _, queue := range queues {
				if err := sendValue(ctx, queue, next); err != nil {
					return err
				}
			}
			if next.lineErr != nil {
				return nil
			}
		}
	}
}

func loadLane(ctx context.Context, loader *lineLoader, lane int, queue <-chan *chunk) error {
	for next := range queue {
		omissions, err := loader.loadRecords(ctx, next.lanes[lane])
		if err != nil {
			return err
		}
		next.loaded <- omissions
	}
	return nil
}

// commitChunks moves the checkpoint past each chunk that every lane has loaded.
func commitChunks(
	ctx context.Context, dispatched <-chan *chunk, position *checkpoint, checkpointPath string, progress *Progress,
) error {
	for next := range dispatched {
		recordCount := 0
		for _, records := range next.lanes {
			recordCount += len(records)
			select {
			case omissions := <-next.loaded:
				recordCount -= int(omissions.ExpiredCount + omissions.ConflictCount)
				position.add(omissions)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		progress.add(recordCount, len(next.data))
		position.addLines(next.data, next.lineCount)
		if err := position.save(checkpointPath); err != nil {
			return err
		}
		if next.lineErr != nil {
			return &LineError{Number: position.LineCount + 1, Err: next.lineErr}
		}
	}
	return nil
}
