package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errHalted = errors.New("storage halted after a fatal error")

// haltingFS refuses changes to directories after a failed sync or a fatal
// error of Pebble. Pebble expects such an error to end the process at once. If
// it continues, it deletes files that the manifest on disk may name.
type haltingFS struct {
	vfs.FS
	onFailure func(error)
	halted    atomic.Bool
	// readErrorCount reveals the failed reads that Pebble ignores; see CutByLink.
	readErrorCount atomic.Int64
}

func (h *haltingFS) halt(err error) {
	if !h.halted.Swap(true) {
		h.onFailure(err)
	}
}

func (h *haltingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if h.halted.Load() {
		return nil, errHalted
	}
	file, err := h.FS.Create(name, category)
	return h.wrapFile(name, file, err)
}

func (h *haltingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := h.FS.Open(name, options...)
	return h.wrapFile(name, file, err)
}

func (h *haltingFS) OpenDir(name string) (vfs.File, error) {
	file, err := h.FS.OpenDir(name)
	return h.wrapFile(name, file, err)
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

func (h *haltingFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &haltingFile{File: file, fs: h, name: name}, nil
}

type haltingFile struct {
	vfs.File
	fs   *haltingFS
	name string
}

func (f *haltingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	if byteCount < len(buffer) {
		f.fs.readErrorCount.Add(1)
	}
	return byteCount, err
}

func (f *haltingFile) Sync() error     { return f.checkSync(f.File.Sync()) }
func (f *haltingFile) SyncData() error { return f.checkSync(f.File.SyncData()) }

// checkSync lets a full disk pass, because a retry rewrites the whole file.
func (f *haltingFile) checkSync(err error) error {
	if err != nil && !errors.Is(err, syscall.ENOSPC) {
		f.fs.halt(fmt.Errorf("sync %s: %w", f.name, err))
	}
	return err
}
