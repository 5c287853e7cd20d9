//go:build !linux

package rpc

import "syscall"

// setLossBasedCongestionControl does nothing outside Linux.
func setLossBasedCongestionControl(syscall.RawConn) error { return nil }
