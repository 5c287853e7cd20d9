//go:build !race

package eventloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// transferBytes skips the scheduler's bookkeeping, because the descriptor never blocks.
func transferBytes(call uintptr, descriptor int, buffer []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall(call, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}
