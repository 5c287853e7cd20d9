//go:build race

package eventloop

import (
	"errors"
	"syscall"
)

// transferBytes uses the calls that tell the race detector that a write precedes the read of its bytes.
func transferBytes(call uintptr, descriptor int, buffer []byte) (int, syscall.Errno) {
	transfer := syscall.Read
	if call == syscall.SYS_WRITE {
		transfer = syscall.Write
	}
	count, err := transfer(descriptor, buffer)
	errno, _ := errors.AsType[syscall.Errno](err)
	return max(count, 0), errno
}
