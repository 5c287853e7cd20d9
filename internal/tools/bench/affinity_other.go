//go:build !linux

package bench

import "errors"

// PinProcess is available on Linux only.
func PinProcess([]int) error { return errors.New("pinning needs Linux") }
