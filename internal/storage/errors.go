package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
)

var (
	// ErrClosed is the result of using a store after Close.
	ErrClosed = errors.New("store is closed")

	errCorruption = errors.New("store is corrupt")
)

// IsCorruption reports whether err means that a store's files are missing or
// damaged, so that a retry cannot succeed.
func IsCorruption(err error) bool {
	return errors.Is(err, errCorruption) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, record.ErrZeroedChunk) || errors.Is(err, record.ErrUnexpectedEOF) ||
		pebble.IsCorruptionError(err)
}

// maxFailureCount is how often in a row a step may fail.
const maxFailureCount = 20

// FailureCounter puts an end to the retries of one step. It is safe for concurrent use.
type FailureCounter struct{ count atomic.Int32 }

// Observe takes the result of an attempt and returns it. After maxFailureCount
// failures in a row, the result satisfies IsCorruption, so that the replica is
// rebuilt. An exhausted resource does not count: it may affect every replica,
// and a rebuild would need more of it.
func (c *FailureCounter) Observe(err error) error {
	switch errno, _ := errors.AsType[syscall.Errno](err); {
	case err == nil:
		c.count.Store(0)
	case errors.Is(err, ErrClosed) || errors.Is(err, errHalted):
	case slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, errno):
	case c.count.Add(1) >= maxFailureCount:
		return fmt.Errorf("%w: %d attempts in a row failed: %w", errCorruption, maxFailureCount, err)
	}
	return err
}

// health collects the signs that a store is damaged. It is safe for concurrent use.
type health struct {
	// hasBadBlock is set inside the read that finds corruption, before any hook runs.
	hasBadBlock atomic.Bool

	compactionFailures, checkpointFailures FailureCounter

	mu           sync.Mutex
	corruption   error
	onCorruption func(error)
}

// setHook reports at once the corruption that was found before the call.
func (h *health) setHook(onCorruption func(error)) {
	h.mu.Lock()
	corruption := h.corruption
	h.onCorruption = onCorruption
	h.mu.Unlock()
	if corruption != nil && onCorruption != nil {
		onCorruption(corruption)
	}
}

func (h *health) reportCorruption(err error) {
	h.mu.Lock()
	isFirst, onCorruption := h.corruption == nil, h.onCorruption
	h.corruption = err
	h.mu.Unlock()
	if isFirst && onCorruption != nil {
		onCorruption(err)
	}
}

// observeResult is counter.Observe, and reports a result that means corruption.
func (h *health) observeResult(counter *FailureCounter, err error) error {
	if err = counter.Observe(err); IsCorruption(err) {
		h.reportCorruption(err)
	}
	return err
}

func newTableError(path string, err error) error {
	return fmt.Errorf("%w: %w", errCorruption, &fs.PathError{Op: "read", Path: path, Err: err})
}

// FindCorruptFile returns the path of the file that a corruption error names, or "".
func FindCorruptFile(err error) string {
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return info.Path
	}
	if pathError := (*fs.PathError)(nil); errors.As(err, &pathError) {
		return pathError.Path
	}
	return ""
}
