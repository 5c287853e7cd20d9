package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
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
		pebble.IsCorruptionError(err)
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
