package health

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrHalted is the result of a change that a HaltingFS refuses.
var ErrHalted = errors.New("storage halted after a fatal error")

// HaltingFS refuses changes to directories after a failed sync or a fatal
// error of Pebble. Pebble expects such an error to end the process at once. If
// it continues, it deletes files that the manifest on disk may name.
type HaltingFS struct {
	vfs.FS
	onFailure      func(error)
	haltOnce       sync.Once
	halted         atomic.Bool
	readErrorCount atomic.Int64
}

// NewHaltingFS wraps fs. It calls onFailure once, when it halts.
func NewHaltingFS(fs vfs.FS, onFailure func(error)) *HaltingFS {
	return &HaltingFS{FS: fs, onFailure: onFailure}
}

// IsHalted reports whether Halt was called or a sync has failed.
func (h *HaltingFS) IsHalted() bool { return h.halted.Load() }

// GetReadErrorCount reveals the failed reads that Pebble ignores.
func (h *HaltingFS) GetReadErrorCount() int64 { return h.readErrorCount.Load() }

// Halt refuses all further changes. Every caller waits for onFailure, which
// usually ends the process, so that none returns its error to Pebble first.
func (h *HaltingFS) Halt(err error) {
	h.halted.Store(true)
	h.haltOnce.Do(func() { h.onFailure(err) })
}

// Create implements vfs.FS.
func (h *HaltingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if h.halted.Load() {
		return nil, ErrHalted
	}
	file, err := h.FS.Create(name, category)
	return h.wrapFile(name, file, err)
}

// Open implements vfs.FS.
func (h *HaltingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := h.FS.Open(name, options...)
	return h.wrapFile(name, file, err)
}

// OpenDir implements vfs.FS.
func (h *HaltingFS) OpenDir(name string) (vfs.File, error) {
	file, err := h.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &haltingFile{File: file, fs: h, name: name, isDirectory: true}, nil
}

// Link implements vfs.FS.
func (h *HaltingFS) Link(oldName, newName string) error {
	if h.halted.Load() {
		return ErrHalted
	}
	return h.FS.Link(oldName, newName)
}

// Remove implements vfs.FS.
func (h *HaltingFS) Remove(name string) error {
	if h.halted.Load() {
		return ErrHalted
	}
	return h.FS.Remove(name)
}

// Unwrap implements vfs.FS.
func (h *HaltingFS) Unwrap() vfs.FS { return h.FS }

func (h *HaltingFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &haltingFile{File: file, fs: h, name: name}, nil
}

type haltingFile struct {
	vfs.File
	fs          *HaltingFS
	name        string
	isDirectory bool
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
// That does not hold for a directory, where Pebble panics at any error.
func (f *haltingFile) checkSync(err error) error {
	if err != nil && (f.isDirectory || !errors.Is(err, syscall.ENOSPC)) {
		f.fs.Halt(fmt.Errorf("sync %s: %w", f.name, err))
	}
	return err
}
