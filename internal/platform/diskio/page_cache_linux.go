package diskio

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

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
