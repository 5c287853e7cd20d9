//go:build linux && (amd64 || arm64)

package diskio

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syncThread writes and syncs one file on a thread that never holds one of the scheduler's processors.
// Its caller waits in the network poller, like the reader of a socket.
//
// Each return from callBlocking would wake the runtime's monitor thread, which then polls
// every 20 us until the process is idle. See journal/rounds.md.
type syncThread struct {
	// The thread blocks on the eventfd requests, and signals the eventfd results.
	descriptor, requests, results uintptr
	resultFile                    *os.File
	resultConn                    syscall.RawConn
	stopped                       chan struct{}

	// The thread owns these from a request to its result. Empty data stops it.
	data      []byte
	offset    int64
	isWritten bool
	syncErrno syscall.Errno
	endTime   time.Duration
}

func startSyncThread(descriptor uintptr) (*syncThread, error) {
	requests, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	results, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(requests))
	}
	t := &syncThread{
		descriptor: descriptor, requests: uintptr(requests), results: uintptr(results),
		resultFile: os.NewFile(uintptr(results), "eventfd"), stopped: make(chan struct{}),
	}
	t.resultConn, _ = t.resultFile.SyscallConn() // Fails only for a nil file.
	go func() {
		t.serveRequests()
		close(t.stopped)
	}()
	return t, nil
}

// serveRequests must neither grow its stack nor write a pointer, because it has no processor.
//
//go:nosplit
//go:norace
//go:nocheckptr
//go:noinline
func (t *syncThread) serveRequests() {
	entersyscallblock()
	for transferEvent(syscall.SYS_READ, t.requests) && len(t.data) > 0 {
		count, _, _ := syscall.RawSyscall6(syscall.SYS_PWRITE64, t.descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(t.data))), uintptr(len(t.data)), uintptr(t.offset), 0, 0)
		if t.isWritten, t.syncErrno = count == uintptr(len(t.data)), 0; t.isWritten {
			for t.syncErrno = syscall.EINTR; t.syncErrno == syscall.EINTR; {
				_, _, t.syncErrno = syscall.RawSyscall6(syscall.SYS_FDATASYNC, t.descriptor, 0, 0, 0, 0, 0)
			}
		}
		t.endTime = readMonotonicClock()
		transferEvent(syscall.SYS_WRITE, t.results)
	}
	exitsyscall()
}

//go:nosplit
//go:norace
//go:nocheckptr
func readMonotonicClock() time.Duration {
	var now syscall.Timespec
	_, _, _ = syscall.RawSyscall6(syscall.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&now)), 0, 0, 0, 0)
	return time.Duration(now.Sec)*time.Second + time.Duration(now.Nsec)
}

// transferEvent reads or signals an eventfd, and returns false if that would block.
//
//go:nosplit
//go:norace
//go:nocheckptr
func transferEvent(trap, descriptor uintptr) (ok bool) {
	for count := uint64(1); ; {
		if _, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count), 0, 0, 0); errno != syscall.EINTR {
			return errno == 0
		}
	}
}

// writeAndSync requires that data is not empty. It syncs only after a complete write.
// resumeDelay is how long the caller then waited for a core.
func (t *syncThread) writeAndSync(data []byte, offset int64) (isWritten bool, resumeDelay time.Duration, syncErr error) {
	t.data, t.offset = data, offset
	isRequested := false
	// Fails only on a closed file.
	_ = t.resultConn.Read(func(results uintptr) (isDone bool) {
		if isRequested {
			return transferEvent(syscall.SYS_READ, results)
		}
		isRequested = transferEvent(syscall.SYS_WRITE, t.requests)
		return false
	})
	t.data = nil
	if t.syncErrno != 0 {
		syncErr = os.NewSyscallError("fdatasync", t.syncErrno)
	}
	return t.isWritten, readMonotonicClock() - t.endTime, syncErr
}

func (t *syncThread) stop() error {
	transferEvent(syscall.SYS_WRITE, t.requests)
	<-t.stopped
	return errors.Join(unix.Close(int(t.requests)), t.resultFile.Close())
}
