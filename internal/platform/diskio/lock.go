package diskio

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LockDataDirectory locks the file at lockPath. If another process holds it, the error names that as holderKind.
func LockDataDirectory(fs vfs.FS, lockPath, holderKind string) (io.Closer, error) {
	lock, err := fs.Lock(lockPath)
	switch directory := fs.PathDir(lockPath); {
	case errors.Is(err, syscall.EAGAIN):
		return nil, fmt.Errorf("data directory %s is in use by another %s: %w", directory, holderKind, err)
	case err != nil:
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	return lock, nil
}
