package client

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const (
	// minRefusalDuration outlasts the reload of a renewed certificate.
	minRefusalDuration = 10 * time.Second
	// One address may have passed to another cluster while the client's own is down.
	minRefusingAddressCount = 2
)

// dialRefusals has the dials of a client without a connection that no retry can mend. A watch has no timeout, so these end it.
type dialRefusals struct {
	byAddress           map[string]*RejectedError
	firstTime, lastTime time.Duration
}

func (r *dialRefusals) recordFailure(address string, err error, now time.Duration) {
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	reason := ReasonUnavailable
	if alert, _ := errors.AsType[*net.OpError](err); alert != nil && alert.Op == "remote error" {
		reason = ReasonPermissionDenied
	} else if !isUnverified && !rpc.IsOtherCluster(err) {
		delete(r.byAddress, address)
		return
	}
	if len(r.byAddress) == 0 {
		r.byAddress, r.firstTime = map[string]*RejectedError{}, now
	}
	r.byAddress[address], r.lastTime = &RejectedError{Reason: reason, Message: "the nodes refuse the client: " + err.Error()}, now
}

// findLasting returns nil unless the refusals have lasted, for a client without a connection that knows addressCount addresses.
func (r *dialRefusals) findLasting(addressCount int) error {
	if r.lastTime-r.firstTime >= minRefusalDuration && len(r.byAddress) >= min(minRefusingAddressCount, addressCount) {
		for _, refusal := range r.byAddress {
			return refusal
		}
	}
	return nil
}
