package diskio

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriteBack starts the write-back of the file's first length bytes, after its running
// one if shouldWait is set. A later sync would not repeat an error that it returns.
func startWriteBack(file vfs.File, length int64, shouldWait bool) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	flags := unix.SYNC_FILE_RANGE_WRITE
	if shouldWait {
		flags |= unix.SYNC_FILE_RANGE_WAIT_BEFORE
	}
	err := unix.SyncFileRange(int(file.Fd()), 0, length, flags)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}

// readCached reports whether it could fill buffer from the page cache. It
// returns io.EOF at the end of the file, and another error if it cannot tell.
func readCached(file vfs.File, buffer []byte, offset int64) (bool, error) {
	if file.Fd() == vfs.InvalidFd {
		return false, nil
	}
	switch count, err := unix.Preadv2(int(file.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT); {
	case errors.Is(err, unix.EAGAIN):
		return false, nil
	case err == nil && count == 0:
		return false, io.EOF
	default:
		return count == len(buffer), err
	}
}

// readDirect bypasses the page cache, unless the file system refuses the flag.
func readDirect(file vfs.File, buffer []byte, offset int64) (int, error) {
	if file.Fd() != vfs.InvalidFd {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
		defer func() { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0) }()
	}
	return file.ReadAt(buffer, offset)
}
