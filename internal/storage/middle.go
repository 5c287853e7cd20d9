package storage

import (
	"bytes"
	"errors"
	"math/big"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// maxScannedFileBytes is the size up to which MiddleKey reads every row.
	maxScannedFileBytes = 16 << 20
	maxBisectionCount   = 256
)

// MiddleKey returns a user key that divides the records about evenly by size,
// or nil if there are fewer than two. It blocks on I/O.
func (s *Store) MiddleKey() ([]byte, error) {
	snapshot, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	findMiddle := snapshot.bisectFiles
	if s.FileBytes() <= maxScannedFileBytes {
		findMiddle = snapshot.scanForMiddle
	}
	storeKey, err := findMiddle(keys.Range{}.RecordSpan())
	if storeKey == nil || err != nil {
		return nil, err
	}
	return keys.UserKey(storeKey), nil
}

func (s *Snapshot) scanForMiddle(span keys.Span) (middle []byte, err error) {
	var totalBytes, precedingBytes int
	if err := s.Scan(span, func(key, value []byte) bool {
		totalBytes += len(key) + len(value)
		return true
	}); err != nil {
		return nil, err
	}
	err = s.Scan(span, func(key, value []byte) bool {
		if precedingBytes > 0 {
			middle = append(middle[:0], key...)
		}
		more := 2*precedingBytes < totalBytes
		precedingBytes += len(key) + len(value)
		return more
	})
	return middle, err
}

// bisectFiles searches the key space with Pebble's size estimates. Both bounds
// move to existing keys, so empty regions of the key space cost no steps.
func (s *Snapshot) bisectFiles(span keys.Span) (middle []byte, err error) {
	db := s.files.store.db
	totalBytes, err := db.EstimateDiskUsage(span.Start, span.End)
	if err != nil {
		return nil, err
	}
	iterator, err := s.files.reader.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	cloneKey := func(valid bool) []byte {
		if !valid {
			return nil
		}
		return bytes.Clone(iterator.Key())
	}
	low, high := cloneKey(iterator.First()), cloneKey(iterator.Last())
	for step := 0; step < maxBisectionCount && low != nil && bytes.Compare(low, high) < 0; step++ {
		midpoint := computeMidpoint(low, high)
		precedingBytes, err := db.EstimateDiskUsage(span.Start, midpoint)
		if err != nil {
			return nil, err
		}
		if middle = cloneKey(iterator.SeekGE(midpoint)); 2*precedingBytes < totalBytes {
			low = middle
		} else {
			high = cloneKey(iterator.SeekLT(midpoint))
		}
	}
	return middle, nil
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
