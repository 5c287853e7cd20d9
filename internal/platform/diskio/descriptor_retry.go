package diskio

import (
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	descriptorRetryInterval = 5 * time.Millisecond
	// A shortage that outlasts descriptorTimeout is not caused by connections, which yield within a second.
	descriptorTimeout = 30 * time.Second
)

// WaitForDescriptors returns a file system that retries an open while the process or the machine has no
// free file descriptor. That says nothing about the disk, but the log and Pebble would treat it as fatal.
func WaitForDescriptors(system vfs.FS) vfs.FS { return descriptorRetryFS{system} }

type descriptorRetryFS struct{ vfs.FS }

func retryOpen[T any](open func() (T, error)) (T, error) {
	for remaining := descriptorTimeout; ; remaining -= descriptorRetryInterval {
		result, err := open()
		if remaining <= 0 || !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return result, err
		}
		time.Sleep(descriptorRetryInterval)
	}
}

func (d descriptorRetryFS) Unwrap() vfs.FS { return d.FS }

func (d descriptorRetryFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return retryOpen(func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d descriptorRetryFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return retryOpen(func() (vfs.File, error) { return d.FS.Open(name, options...) })
}

func (d descriptorRetryFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return retryOpen(func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

func (d descriptorRetryFS) OpenDir(name string) (vfs.File, error) {
	return retryOpen(func() (vfs.File, error) { return d.FS.OpenDir(name) })
}

func (d descriptorRetryFS) List(directory string) ([]string, error) {
	return retryOpen(func() ([]string, error) { return d.FS.List(directory) })
}

func (d descriptorRetryFS) Lock(name string) (io.Closer, error) {
	return retryOpen(func() (io.Closer, error) { return d.FS.Lock(name) })
}

func (d descriptorRetryFS) RemoveAll(name string) error {
	_, err := retryOpen(func() (struct{}, error) { return struct{}{}, d.FS.RemoveAll(name) })
	return err
}
