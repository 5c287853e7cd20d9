// Package recordsort validates JSON Lines, and returns the last record of each key in key order,
// for any range of keys and to many readers at once.
//
// The input becomes a list of sorted runs, which a Cursor merges. The ascending prefix of a file is
// a run that is read in place. All other lines are sorted in bounded memory and written to spool files.
package recordsort

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/internal/base/keys"
)

// LineError reports the first bad line of an input.
type LineError struct {
	// Number counts from 1.
	Number int64
	Err    error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Number, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// Options configures Sort.
type Options struct {
	// SpoolDirectory holds the spool files. If it is empty, the temporary directory does.
	SpoolDirectory string
	// ReportProgress, if set, receives the increments of the records parsed and of the
	// bytes read before decompression. It is called from several goroutines.
	ReportProgress func(recordCount, byteCount int)

	// Tests lower these from defaultRunBytes and defaultMergeWidth.
	runBytes, mergeWidth int
}

// Input is a validated and sorted input. It is safe for concurrent use.
type Input struct {
	// Digest depends only on the decompressed bytes.
	Digest [sha256.Size]byte
	// RecordCount includes the lines that a later one supersedes.
	RecordCount int64
	// ByteCount is the size after decompression.
	ByteCount int64

	// runs are in input order, and none is empty.
	runs   []*run
	sample keySample
}

// Sort reads all of source, which may be compressed with gzip. A file must stay open until the Input is closed.
func Sort(ctx context.Context, source io.Reader, options Options) (*Input, error) {
	if options.ReportProgress == nil {
		options.ReportProgress = func(int, int) {}
	}
	input := &Input{}
	group, ctx := errgroup.WithContext(ctx)
	spooler := newSpooler(ctx, group, options)
	group.Go(func() error {
		text, file, err := openText(ctx, source, options.ReportProgress)
		if err != nil {
			return err
		}
		return input.addChunks(ctx, text, file, spooler, options.ReportProgress)
	})
	err := group.Wait()
	if input.runs = append(input.runs, spooler.listRuns()...); err != nil {
		input.Close()
		return nil, err
	}
	return input, nil
}

// addChunks consumes text. file holds the same bytes, or is nil if they cannot be read again.
func (in *Input) addChunks(ctx context.Context, text io.Reader, file io.ReaderAt, spooler *spooler, reportProgress func(int, int)) error {
	digest, prefix := sha256.New(), newFilePrefix(file)
	var lineCount int64
	for next, err := range parseChunks(ctx, text) {
		if err != nil {
			return err
		}
		if lineCount += int64(next.lineCount); next.lineErr != nil {
			return &LineError{Number: lineCount + 1, Err: next.lineErr}
		}
		if prefix.addChunk(next, in.ByteCount) {
			entryBuffers.Put(&next.entries)
		} else {
			spooler.addChunk(next)
		}
		for _, sampled := range next.sample {
			in.sample.addKey(sampled.key)
		}
		digest.Write(next.digest[:])
		in.RecordCount += int64(next.recordCount)
		in.ByteCount += int64(next.byteCount)
		reportProgress(next.recordCount, 0)
	}
	if digest.Sum(in.Digest[:0]); len(prefix.run.index) > 0 {
		in.runs = append(in.runs, &prefix.run)
	}
	spooler.finishInput()
	return nil
}

// Close frees the spool files.
func (in *Input) Close() { closeRuns(in.runs) }

// ListQuantiles returns ascending keys that cut the input into at most partCount ranges of similar size.
func (in *Input) ListQuantiles(partCount int) (quantiles [][]byte) {
	var points []indexPoint
	var totalBytes, precedingBytes int64
	for _, r := range in.runs {
		points, totalBytes = append(points, r.index...), totalBytes+r.byteCount
	}
	slices.SortFunc(points, func(a, b indexPoint) int { return bytes.Compare(a.key, b.key) })
	for _, point := range points {
		if precedingBytes*int64(partCount) >= totalBytes*int64(len(quantiles)+1) {
			quantiles = append(quantiles, point.key)
		}
		precedingBytes += point.byteCount
	}
	return slices.CompactFunc(quantiles, bytes.Equal)
}

// GetFirstKey returns the lowest key. RecordCount must be positive.
func (in *Input) GetFirstKey() []byte {
	return slices.MinFunc(in.runs, func(a, b *run) int { return bytes.Compare(a.index[0].key, b.index[0].key) }).index[0].key
}

// GetLastKey returns the highest key. RecordCount must be positive.
func (in *Input) GetLastKey() []byte {
	return slices.MaxFunc(in.runs, func(a, b *run) int { return bytes.Compare(a.lastKey, b.lastKey) }).lastKey
}

// EstimateBytes returns about the part of ByteCount whose keys are in span.
func (in *Input) EstimateBytes(span keys.Range) int64 {
	var spanBytes, totalBytes int64
	for _, r := range in.runs {
		totalBytes += r.byteCount
		index, _ := slices.BinarySearchFunc(r.index, span.Start, func(point indexPoint, key []byte) int { return bytes.Compare(point.key, key) })
		for ; index < len(r.index) && span.Contains(r.index[index].key); index++ {
			spanBytes += r.index[index].byteCount
		}
	}
	return int64(float64(in.ByteCount) * float64(spanBytes) / float64(max(totalBytes, 1)))
}
