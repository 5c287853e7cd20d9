package storage

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	// ErrClosed is the result of using a store after Close.
	ErrClosed = errors.New("store is closed")

	errCorruption = errors.New("store is corrupt")
	errHalted     = errors.New("storage halted after a fatal error")
)

// IsCorruption reports whether err means that a store's files are missing or
// damaged, so that a retry cannot succeed.
func IsCorruption(err error) bool {
	return errors.Is(err, errCorruption) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, pebble.ErrDBDoesNotExist) || pebble.IsCorruptionError(err)
}

// haltingFS refuses changes to directories once it is halted. Pebble expects
// a fatal error to end the process at once. If it continues after a failed
// manifest sync, it deletes files that the manifest on disk may name.
type haltingFS struct {
	vfs.FS
	halted atomic.Bool
}

func (h *haltingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if h.halted.Load() {
		return nil, errHalted
	}
	return h.FS.Create(name, category)
}

func (h *haltingFS) Link(oldName, newName string) error {
	if h.halted.Load() {
		return errHalted
	}
	return h.FS.Link(oldName, newName)
}

func (h *haltingFS) Remove(name string) error {
	if h.halted.Load() {
		return errHalted
	}
	return h.FS.Remove(name)
}

func (h *haltingFS) Unwrap() vfs.FS { return h.FS }
