// Package health decides what a storage error means: a retry, a store that must be
// rebuilt, or a node that must stop.
//
// Only a read of a store's own files is evidence that the store is damaged. Replicas
// flush, cut and verify in step, so any other error may come on all of them at once.
package health

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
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

// IsCorruption reports whether err, from a read of files, means that they are missing or damaged.
func IsCorruption(err error) bool {
	return errors.Is(err, ErrCorruption) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, record.ErrZeroedChunk) || errors.Is(err, record.ErrUnexpectedEOF) ||
		pebble.IsCorruptionError(err)
}

// errUnclean is Linux's EUCLEAN, with which a file system reports damage to its own structures.
const errUnclean = syscall.Errno(117)

// IsMediaError reports whether err, from a read, blames the device or the file
// system, and not a lack of resources or permissions. It may be transient.
func IsMediaError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.ESTALE, errUnclean}, errno)
}

// NewTableError reports err as damage to the table file at path.
func NewTableError(path string, err error) error {
	return fmt.Errorf("%w: %w", ErrCorruption, &fs.PathError{Op: "read", Path: path, Err: err})
}

// LatentDamage is damage to a block that no request has read, so its store can still serve.
type LatentDamage struct{ Cause error }

func (d *LatentDamage) Error() string { return "the scrub has found damage: " + d.Cause.Error() }

// IsLatentDamage reports whether err is a LatentDamage.
func IsLatentDamage(err error) bool {
	_, isLatent := errors.AsType[*LatentDamage](err)
	return isLatent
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
