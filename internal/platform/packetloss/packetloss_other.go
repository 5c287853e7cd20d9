//go:build !linux

package packetloss

import "errors"

// CheckSupport always fails.
func CheckSupport() error { return errors.New("packet loss can be injected only on Linux") }

// SetRate accepts only zero.
func SetRate(rate float64) error {
	if rate > 0 {
		return CheckSupport()
	}
	return nil
}
