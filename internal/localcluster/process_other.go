//go:build !linux

package localcluster

import (
	"errors"
	"syscall"
)

func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func pinThread(int, int) error { return errors.New("pinning a node to cores needs Linux") }
