package sim

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or directory of a Disk. It implements vfs.File.
type file struct {
	disk     *Disk
	path     string
	inode    *inode // nil once closed
	position int64
}

func (f *file) withInode(operation string, action func(*inode) error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	err := fs.ErrClosed
	if f.inode != nil {
		if err = action(f.inode); err == nil {
			return nil
		}
	}
	return &fs.PathError{Op: operation, Path: f.path, Err: err}
}

func (f *file) Close() error {
	return f.withInode("close", func(*inode) error {
		f.inode = nil
		return nil
	})
}

func (f *file) Read(buffer []byte) (int, error) {
	byteCount, err := f.ReadAt(buffer, f.position)
	if f.position += int64(byteCount); byteCount > 0 {
		return byteCount, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	if err := f.disk.checkAccess("read", f.path); err != nil {
		return 0, err
	}
	err = f.withInode("read", func(n *inode) error {
		byteCount = n.readAt(buffer, offset)
		return nil
	})
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

func (f *file) Write(data []byte) (int, error) {
	byteCount, err := f.WriteAt(data, f.position)
	f.position += int64(byteCount)
	return byteCount, err
}

// WriteAt writes the prefix of data that fits on the disk.
func (f *file) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	f.disk.checkSpace(f.path, len(data))
	err = f.withInode("write", func(n *inode) error {
		oldSize := n.size
		byteCount = int(max(min(int64(len(data)), oldSize+f.disk.freeBytes-offset), 0))
		if byteCount > 0 {
			n.writeAt(data[:byteCount], offset)
		}
		if f.disk.freeBytes -= n.size - oldSize; byteCount < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return byteCount, err
}

func (f *file) Sync() error {
	var injected error
	if f.disk.OnSync != nil {
		injected = f.disk.OnSync(f.path)
	}
	return f.withInode("sync", func(n *inode) error {
		if injected != nil {
			n.failSync()
		} else {
			n.sync()
		}
		return injected
	})
}

func (f *file) Stat() (info vfs.FileInfo, err error) {
	err = f.withInode("stat", func(n *inode) error {
		info = fileInfo{name: path.Base(f.path), size: n.size, isDirectory: n.isDirectory()}
		return nil
	})
	return info, err
}

func (f *file) SyncData() error              { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)     { return false, nil }
func (*file) Preallocate(int64, int64) error { return nil }
func (*file) Prefetch(int64, int64) error    { return nil }
func (*file) Fd() uintptr                    { return vfs.InvalidFd }

type fileInfo struct {
	name        string
	size        int64
	isDirectory bool
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.isDirectory }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
