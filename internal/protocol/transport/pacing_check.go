package transport

import (
	"time"

	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// BBR takes steady loss for a traffic policer, and then paces at that rate for 48 round trips with data. After a link's
// fault, a connection can so keep 100 kbit/s for a minute. See journal/bug-load-3-capped-bandwidth.md.
const (
	pacingCheckInterval = 250 * time.Millisecond
	// In any other state, BBR paces at about the highest rate at which it has lately delivered.
	staleRateFactor = 8
)

// pacingCheck belongs to the holder of connection.writeMutex.
type pacingCheck struct {
	nextTime            time.Duration
	retransmissionCount uint32
}

func (p *pacingCheck) runIfDue(conn *rpc.Conn, now time.Duration) {
	if now >= p.nextTime {
		p.nextTime = now + pacingCheckInterval
		p.restartIfStale(conn)
	}
}

// isRateStale reports whether the link has lost nothing since the last call, and delivers far faster than the kernel paces.
func (p *pacingCheck) isRateStale(pacingRate, deliveryRate uint64, retransmissionCount uint32) bool {
	hasLost := retransmissionCount != p.retransmissionCount
	p.retransmissionCount = retransmissionCount
	return !hasLost && deliveryRate/staleRateFactor > pacingRate
}
