package backup

import (
	"bytes"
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
	loaded chan struct{} // receives one value from each lane

	// Set once parsed is closed.
	lanes     [laneCount][]client.Record
	lineCount int
	lineErr   error // of the line after data
}

// Import loads the JSON Lines of input. Unless checkpointPath is empty, it
// records its position there, resumes from it, and deletes it on success.
func Import(ctx context.Context, store Store, input io.Reader, checkpointPath string, progress *Progress) error {
	position, err := readCheckpoint(checkpointPath)
	if err != nil {
		return err
	}
	if err := position.skipPrefix(input); err != nil {
		return err
	}
	if err := position.save(checkpointPath); err != nil {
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
		group.Go(func() error { return loadLane(ctx, store, lane, queue) })
	}
	group.Go(func() error { return dispatchChunks(ctx, chunks, queues) })
	group.Go(func() error { return commitChunks(ctx, dispatched, &position, checkpointPath, progress) })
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
			return err
		}
		data := buffer.Bytes()
		end := bytes.LastIndexByte(data, '\n') + 1
		if atEnd || len(data)-end > maxLineBytes {
			end = len(data)
		}
		next := &chunk{data: data[:end], parsed: make(chan struct{}), loaded: make(chan struct{}, laneCount)}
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

func loadLane(ctx context.Context, store Store, lane int, queue <-chan *chunk) error {
	for next := range queue {
		if err := loadRecords(ctx, store, next.lanes[lane]); err != nil {
			return err
		}
		next.loaded <- struct{}{}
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
			case <-next.loaded:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		progress.add(recordCount, len(next.data))
		position.advance(next.data, next.lineCount)
		if err := position.save(checkpointPath); err != nil {
			return err
		}
		if next.lineErr != nil {
			return &LineError{Number: position.LineCount + 1, Err: next.lineErr}
		}
	}
	return nil
}
