package storage

import (
	"bytes"
	"errors"
	"math/big"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/memtable"
)

const (
	// maxScannedFileBytes is the size up to which ListSizeQuantiles reads every row.
	maxScannedFileBytes = 16 << 20
	maxBisectionCount   = 256
	// A quantile may be off by one quantileTolerance-th of a part.
	quantileTolerance = 64
	// memoryMarkBytes is the distance between the keys that stand for the memory tables' rows.
	memoryMarkBytes = 32 << 10
)

// EstimateFileBytes returns the size of the records of keyRange in table files. It blocks on I/O.
func (s *Store) EstimateFileBytes(keyRange keys.Range) (byteCount uint64, err error) {
	err = s.db.Use(func() error {
		byteCount, err = s.db.EstimateBytes(keyRange.RecordSpan())
		return err
	})
	return byteCount, err
}

// ListSizeQuantiles returns up to partCount-1 ascending user keys that divide
// the records about evenly by size. It blocks on I/O.
func (s *Store) ListSizeQuantiles(partCount int) ([][]byte, error) {
	snapshot, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	findQuantiles := snapshot.bisectForQuantiles
	if s.FileBytes() <= maxScannedFileBytes {
		findQuantiles = snapshot.scanForQuantiles
	}
	quantiles, err := findQuantiles(keys.Range{}.RecordSpan(), uint64(partCount))
	for index, storeKey := range quantiles {
		quantiles[index] = keys.UserKey(storeKey)
	}
	slices.SortFunc(quantiles, bytes.Compare)
	return slices.CompactFunc(quantiles, bytes.Equal), err
}

func (s *Snapshot) scanForQuantiles(span keys.Span, partCount uint64) (quantiles [][]byte, err error) {
	var totalBytes, precedingBytes uint64
	if err := s.Scan(span, func(key, value []byte) bool {
		totalBytes += uint64(len(key) + len(value))
		return true
	}); err != nil {
		return nil, err
	}
	err = s.Scan(span, func(key, value []byte) bool {
		// A row belongs to the part that holds its middle.
		rowBytes := uint64(len(key) + len(value))
		if precedingBytes > 0 && (precedingBytes+rowBytes/2)*partCount >= totalBytes*uint64(len(quantiles)+1) {
			quantiles = append(quantiles, bytes.Clone(key))
		}
		precedingBytes += rowBytes
		return uint64(len(quantiles)+1) < partCount
	})
	return quantiles, err
}

// sizeEstimator combines Pebble's estimates with the rows of the memory tables.
type sizeEstimator struct {
	db       *database.DB
	iterator *pebble.Iterator
	span     keys.Span
	// memoryMarks holds the key after each memoryMarkBytes of the memory tables.
	memoryMarks [][]byte
}

func (s *Snapshot) bisectForQuantiles(span keys.Span, partCount uint64) (quantiles [][]byte, err error) {
	e := sizeEstimator{db: s.files.store.db, span: span}
	if e.iterator, err = s.files.GetReader().NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End}); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, e.iterator.Close()) }()
	memoryBytes := 0
	for _, part := range clipSpans(s.spans, span) {
		cursor := memtable.NewCursor(s.views, part.Start, part.End)
		for key, value := cursor.Next(); key != nil; key, value = cursor.Next() {
			for memoryBytes += len(key) + len(value); len(e.memoryMarks) < memoryBytes/memoryMarkBytes; {
				e.memoryMarks = append(e.memoryMarks, bytes.Clone(key))
			}
		}
	}
	totalBytes, err := e.estimateBytesBefore(span.End)
	for index := uint64(1); index < partCount && err == nil; index++ {
		var key []byte
		if key, err = e.findKey(totalBytes/partCount*index, totalBytes/partCount/quantileTolerance); key != nil {
			quantiles = append(quantiles, key)
		}
	}
	return quantiles, err
}

func (e *sizeEstimator) estimateBytesBefore(key []byte) (uint64, error) {
	markCount, _ := slices.BinarySearchFunc(e.memoryMarks, key, bytes.Compare)
	fileBytes, err := e.db.EstimateBytes(keys.Span{Start: e.span.Start, End: key})
	return fileBytes + uint64(markCount)*memoryMarkBytes, err
}

// findNeighbors returns the last known key below key, and the first from key on. Either may be nil.
func (e *sizeEstimator) findNeighbors(key []byte) (previous, next []byte) {
	if e.iterator.SeekLT(key) {
		previous = bytes.Clone(e.iterator.Key())
	}
	if e.iterator.SeekGE(key) {
		next = bytes.Clone(e.iterator.Key())
	}
	index, _ := slices.BinarySearchFunc(e.memoryMarks, key, bytes.Compare)
	if index > 0 && bytes.Compare(e.memoryMarks[index-1], previous) > 0 {
		previous = e.memoryMarks[index-1]
	}
	if index < len(e.memoryMarks) && (next == nil || bytes.Compare(e.memoryMarks[index], next) < 0) {
		next = e.memoryMarks[index]
	}
	return previous, next
}

// findKey bisects the key space for a key that targetBytes precede. Both bounds
// move to existing keys, so empty regions of the key space cost no steps.
func (e *sizeEstimator) findKey(targetBytes, toleranceBytes uint64) (key []byte, err error) {
	_, low := e.findNeighbors(e.span.Start)
	high, _ := e.findNeighbors(e.span.End)
	for step := 0; step < maxBisectionCount && low != nil && bytes.Compare(low, high) < 0; step++ {
		midpoint := computeMidpoint(low, high)
		precedingBytes, err := e.estimateBytesBefore(midpoint)
		previous, next := e.findNeighbors(midpoint)
		switch key = next; {
		case err != nil:
			return nil, err
		case precedingBytes+toleranceBytes < targetBytes:
			low = next
		case precedingBytes > targetBytes+toleranceBytes:
			high = previous
		default:
			return key, nil
		}
	}
	return key, nil
}

// computeMidpoint returns the mean of two keys read as base-256 fractions.
func computeMidpoint(low, high []byte) []byte {
	buffer := make([]byte, max(len(low), len(high))+1)
	sum := new(big.Int)
	for _, key := range [][]byte{low, high} {
		clear(buffer[copy(buffer, key):])
		sum.Add(sum, new(big.Int).SetBytes(buffer))
	}
	return sum.Rsh(sum, 1).FillBytes(buffer)
}
