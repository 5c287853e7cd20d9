package rpc

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// setLossBasedCongestionControl selects CUBIC, or Reno, which needs no privilege. BBR takes a brief shortage of
// bandwidth for a policer, and keeps its rate for 48 round trips. See journal/bug-load-3-capped-bandwidth.md.
func setLossBasedCongestionControl(socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		if unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
	return errors.Join(controlErr, err)
}
