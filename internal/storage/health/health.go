// Package health decides what a storage error means: a retry, a store that must be
// rebuilt, or a node that must stop.
package health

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

	// ErrCorruption is wrapped by the errors that report damage, except Pebble's. Test for it with IsCorruption.
	ErrCorruption = errors.New("store is corrupt")
)

// IsCorruption reports whether err means that a store's files are missing or
// damaged, so that a retry cannot succeed.
func IsCorruption(err error) bool {
	return errors.Is(err, ErrCorruption) || errors.Is(err, fs.ErrNotExist) ||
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
	case errors.Is(err, ErrClosed) || errors.Is(err, ErrHalted):
	case slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, errno):
	case c.count.Add(1) >= maxFailureCount:
		return fmt.Errorf("%w: %d attempts in a row failed: %w", ErrCorruption, maxFailureCount, err)
	}
	return err
}

// Monitor collects the signs that a store is damaged. It is safe for concurrent use.
type Monitor struct {
	// HasBadBlock is set inside the read that finds corruption, before any hook runs.
	HasBadBlock atomic.Bool

	mu           sync.Mutex
	corruption   error
	onCorruption func(error)
}

// SetHook reports at once the corruption that was found before the call.
func (m *Monitor) SetHook(onCorruption func(error)) {
	m.mu.Lock()
	corruption := m.corruption
	m.onCorruption = onCorruption
	m.mu.Unlock()
	if corruption != nil && onCorruption != nil {
		onCorruption(corruption)
	}
}

// ReportCorruption calls the hook, for the first error only.
func (m *Monitor) ReportCorruption(err error) {
	m.mu.Lock()
	isFirst, onCorruption := m.corruption == nil, m.onCorruption
	m.corruption = err
	m.mu.Unlock()
	if isFirst && onCorruption != nil {
		onCorruption(err)
	}
}

// ObserveResult is counter.Observe, and reports a result that means corruption.
func (m *Monitor) ObserveResult(counter *FailureCounter, err error) error {
	if err = counter.Observe(err); IsCorruption(err) {
		m.ReportCorruption(err)
	}
	return err
}

// NewTableError reports err as damage to the table file at path.
func NewTableError(path string, err error) error {
	return fmt.Errorf("%w: %w", ErrCorruption, &fs.PathError{Op: "read", Path: path, Err: err})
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
