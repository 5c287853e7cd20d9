//go:build !linux

package daemon

import "errors"

func dropInboundPackets(rate float64) error {
	if rate > 0 {
		return errors.New("packet loss can be injected only on Linux")
	}
	return nil
}
