package tablefile

import (
	"bufio"
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BufferedFS batches the writes of compactions. Pebble makes a system call for
// each block, and blocks are small for the sake of point reads.
type BufferedFS struct{ vfs.FS }

// Create implements vfs.FS.
func (b BufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return newBufferedFile(&headroomFile{File: file, fs: b.FS, path: name}), nil
}

// Unwrap implements vfs.FS.
func (b BufferedFS) Unwrap() vfs.FS { return b.FS }

var bufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// bufferedFile is a file that is only appended to.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newBufferedFile(file vfs.File) *bufferedFile {
	buffer := bufferPool.Get().(*bufio.Writer)
	buffer.Reset(file)
	return &bufferedFile{File: file, buffer: buffer}
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f *bufferedFile) Sync() error                    { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error                { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

// SyncTo starts write-back. It is never a full sync, as bytes remain buffered.
func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *bufferedFile) Close() error {
	err := errors.Join(f.buffer.Flush(), f.File.Close())
	f.buffer.Reset(nil)
	bufferPool.Put(f.buffer)
	f.buffer = nil
	return err
}
