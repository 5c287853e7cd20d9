package storage

import (
	"errors"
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
