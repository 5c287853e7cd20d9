package diskio

import (
	"errors"
	"io"
	"runtime"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// maxRawReadBytes bounds how long a read can keep a goroutine from being preempted.
const maxRawReadBytes = 64 << 10

// readCached reports whether it could fill buffer from the page cache. It
// returns io.EOF at the end of the file, and another error if it cannot tell.
func readCached(file vfs.File, buffer []byte, offset int64) (bool, error) {
	if file.Fd() == vfs.InvalidFd {
		return false, nil
	}
	switch count, err := readWithoutWaiting(file, buffer, offset); {
	case errors.Is(err, unix.EAGAIN):
		return false, nil
	case err == nil && count == 0:
		return false, io.EOF
	default:
		return count == len(buffer), err
	}
}

// readWithoutWaiting does not announce a small read to the scheduler. That would wake the runtime's
// monitor thread, which then polls every 20 us, and hands the processor to another thread.
func readWithoutWaiting(file vfs.File, buffer []byte, offset int64) (int, error) {
	if len(buffer) > maxRawReadBytes {
		return unix.Preadv2(int(file.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	}
	defer runtime.KeepAlive(file)
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	// A 64-bit kernel ignores the offset's high word.
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, file.Fd(), uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
