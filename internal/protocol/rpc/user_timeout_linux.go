package rpc

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setUserTimeout makes the kernel fail the socket once sent data has been unacknowledged for timeout.
func setUserTimeout(socket syscall.RawConn, timeout time.Duration) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}
