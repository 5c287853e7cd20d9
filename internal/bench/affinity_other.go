//go:build !linux

package bench

import "errors"

func pinProcess([]int) error { return errors.New("pinning needs Linux") }
