package peers

import (
	"slices"
	"time"
)

// baseRoundTripLifetime is how long the shortest round trip is kept, because the path may become longer.
const baseRoundTripLifetime = 10 * time.Minute

// roundTrips separates a peer's queueing delay from its distance, as LEDBAT does.
type roundTrips struct {
	last, base, baseExpiry time.Duration
	// queueingDelay is a moving average of the round trips' excess over base.
	queueingDelay time.Duration
}

func (r *roundTrips) observe(sent, received time.Duration) {
	roundTrip := max(received-sent, 0)
	r.last = roundTrip
	if roundTrip <= r.base || received >= r.baseExpiry {
		r.base, r.baseExpiry = roundTrip, received+baseRoundTripLifetime
	}
	// A reply that follows a pause or a partition must not count for longer than a few pings.
	r.queueingDelay += (min(roundTrip-r.base, pingInterval) - r.queueingDelay) / 2
}

// GetQueueingDelay returns how long this node's pings wait for a core or a
// link. Unlike CPU utilization, it rises with the load of other processes on the
// machine, and beyond saturation. It is a median, so one slow peer does not raise it.
func (t *Tracker) GetQueueingDelay() time.Duration {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var delays []time.Duration
	for _, p := range t.peers {
		if p.isLive() {
			delays = append(delays, p.roundTrips.queueingDelay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
