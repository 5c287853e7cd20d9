//go:build linux && (amd64 || arm64)

package diskio

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// callBlocking makes a system call that waits for the disk.
//
// An ordinary call keeps its goroutine's processor until the runtime's monitor notices, which takes
// up to 20 ms, and a saturated core idles meanwhile. See journal/saturated-cores.md.
//
//go:nosplit
//go:norace
//go:nocheckptr
//go:noinline
func callBlocking(trap, descriptor uintptr, address *byte, third, fourth uintptr) (result uintptr, errno syscall.Errno) {
	entersyscallblock()
	for errno = syscall.EINTR; errno == syscall.EINTR; {
		result, _, errno = syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(address)), third, fourth, 0, 0)
	}
	exitsyscall()
	return result, errno
}

func callOnFile(name string, trap uintptr, file vfs.File, third, fourth uintptr) error {
	defer runtime.KeepAlive(file)
	if _, errno := callBlocking(trap, file.Fd(), nil, third, fourth); errno != 0 {
		return os.NewSyscallError(name, errno)
	}
	return nil
}

func syncFile(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return file.Sync()
	}
	return callOnFile("fsync", unix.SYS_FSYNC, file, 0, 0)
}

func syncFileData(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return file.SyncData()
	}
	return callOnFile("fdatasync", unix.SYS_FDATASYNC, file, 0, 0)
}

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
	err := callOnFile("sync_file_range", unix.SYS_SYNC_FILE_RANGE, file, uintptr(length), uintptr(flags))
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// readDirect bypasses the page cache, unless the file system refuses the flag.
func readDirect(file vfs.File, buffer []byte, offset int64) (int, error) {
	if descriptor, size := file.Fd(), uintptr(len(buffer)); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
		defer func() { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0) }()
		if count, _ := callBlocking(unix.SYS_PREAD64, descriptor, unsafe.SliceData(buffer), size, uintptr(offset)); count == size {
			return len(buffer), nil
		}
	}
	return file.ReadAt(buffer, offset) // It repeats a read that failed or was short.
}

// readFirstBlock reads a file of any size into the aligned buffer with one system call. It bypasses
// the page cache, unless the file system refuses the flag, and leaves file fit only to be closed.
func readFirstBlock(file vfs.File, buffer []byte) error {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		_, err := file.Read(buffer)
		return err
	}
	defer runtime.KeepAlive(file)
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	if _, errno := callBlocking(unix.SYS_PREAD64, descriptor, unsafe.SliceData(buffer), uintptr(len(buffer)), 0); errno != 0 {
		return os.NewSyscallError("pread", errno)
	}
	return nil
}
