//go:build !linux

package localcluster

import (
	"errors"
	"syscall"
)

func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

var allowedCores []int

func pinThread([]int) error { return errors.New("pinning a node to cores needs Linux") }
