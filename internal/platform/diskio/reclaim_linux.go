package diskio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// A file's blocks are freed reclaimStepBytes at a time, with a pause between steps.
	reclaimStepBytes = 2 << 20
	reclaimPause     = 4 * time.Millisecond
	// Beyond maxReclaimBacklog files, a removal frees its blocks at once.
	maxReclaimBacklog = 128
	// A file that is still open after openFileTimeout is left to its last reader.
	openFileTimeout = 2 * time.Second
)

// reclaimingFS frees the blocks of large removed files gradually.
type reclaimingFS struct {
	vfs.FS

	mu        sync.Mutex
	backlog   []removedFile
	isRunning bool
}

type removedFile struct {
	*os.File
	deadline time.Time
}

// ReclaimGradually wraps the operating system's file system. Names disappear
// as usual, but the blocks behind them are freed in small steps. A disk that is
// mounted with discard stalls the log's syncs for 10 ms for each table that is
// freed whole, and a compaction frees dozens together.
func ReclaimGradually(system vfs.FS) vfs.FS { return &reclaimingFS{FS: system} }

func (r *reclaimingFS) Unwrap() vfs.FS { return r.FS }

func (r *reclaimingFS) Remove(name string) error {
	info, err := os.Lstat(name)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= reclaimStepBytes {
		return r.FS.Remove(name)
	}
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return r.FS.Remove(name)
	}
	if err := r.FS.Remove(name); err != nil || !isUnlinked(file) || !r.enqueue(file) {
		return errors.Join(err, file.Close())
	}
	return nil
}

func (r *reclaimingFS) RemoveAll(name string) error {
	// RemoveAll reports whatever this pass cannot remove.
	_ = filepath.WalkDir(name, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			return r.Remove(path)
		}
		return nil
	})
	return r.FS.RemoveAll(name)
}

// isUnlinked reports that no other store shares the file by a hard link. A
// file without a name can never be linked or opened again.
func isUnlinked(file *os.File) bool {
	var status unix.Stat_t
	return unix.Fstat(int(file.Fd()), &status) == nil && status.Nlink == 0
}

func (r *reclaimingFS) enqueue(file *os.File) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.backlog) >= maxReclaimBacklog {
		return false
	}
	r.backlog = append(r.backlog, removedFile{file, time.Now().Add(openFileTimeout)})
	if !r.isRunning {
		r.isRunning = true
		go r.reclaimBacklog()
	}
	return true
}

func (r *reclaimingFS) reclaimBacklog() {
	for {
		r.mu.Lock()
		if r.isRunning = len(r.backlog) > 0; !r.isRunning {
			r.mu.Unlock()
			return
		}
		file := r.backlog[0]
		r.backlog = r.backlog[1:]
		r.mu.Unlock()
		file.reclaim()
	}
}

// reclaim ignores errors, because closing the file frees whatever is left.
func (f removedFile) reclaim() {
	defer f.Close()
	// The kernel grants a write lease only if no other descriptor has the file
	// open, so no reader can see it shrink.
	for {
		_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		if err == nil {
			break
		}
		if !errors.Is(err, unix.EAGAIN) || time.Now().After(f.deadline) {
			return
		}
		time.Sleep(reclaimPause)
	}
	info, err := f.Stat()
	if err != nil {
		return
	}
	for size := info.Size() - reclaimStepBytes; size > 0 && f.Truncate(size) == nil; size -= reclaimStepBytes {
		time.Sleep(reclaimPause)
	}
}
