package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// baseRoundTripLifetime is how long the shortest round trip is kept, because the path may become longer.
	baseRoundTripLifetime = 10 * time.Minute
	// summaryInterval is the period of the medians over all peers.
	summaryInterval = 200 * time.Millisecond
	// Timeouts allow for ordinaryQueueingDelay. They grow by extensionFactor times any more.
	ordinaryQueueingDelay = 50 * time.Millisecond
	extensionFactor       = 4
)

// roundTrips separates a peer's queueing delay from its distance, as LEDBAT does.
type roundTrips struct {
	base, baseExpiry time.Duration
	// The first and the last reply that exceeded promptReplyTimeout since the last prompt one, or zero.
	slowSince, lastSlowTime time.Duration
	// queueingDelay is a moving average of the round trips' excess over base.
	queueingDelay time.Duration
}

func (r *roundTrips) addSample(sent, received time.Duration) {
	roundTrip := max(received-sent, 0)
	if roundTrip <= r.base || received >= r.baseExpiry {
		r.base, r.baseExpiry = roundTrip, received+baseRoundTripLifetime
	}
	// A reply that follows a pause or a partition must not count for longer than a few pings.
	r.queueingDelay += (min(roundTrip-r.base, pingInterval) - r.queueingDelay) / 2
}

// observeReply ignores a late reply if it was carried, because it may have waited behind entries.
func (r *roundTrips) observeReply(roundTrip, received time.Duration, isCarried bool) {
	if roundTrip < promptReplyTimeout {
		r.slowSince, r.lastSlowTime = 0, 0
	} else if !isCarried {
		r.slowSince, r.lastSlowTime = cmp.Or(r.slowSince, received), received
	}
}

// isSlow requires more late replies than the burst that ends a stall. needsPing keeps the verdict current.
func (r *roundTrips) isSlow() bool { return r.lastSlowTime-r.slowSince >= roundRetryDelay }

// GetQueueingDelay returns how long this node's pings wait for a core or a
// link. Unlike CPU utilization, it rises with the load of other processes on the
// machine, and beyond saturation. It is a median, so one slow peer does not raise it.
func (t *Tracker) GetQueueingDelay() time.Duration {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.queueingDelay
}

// GetRoundTrip returns the median distance to the live peers, plus GetQueueingDelay.
func (t *Tracker) GetRoundTrip() time.Duration {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.baseRoundTrip + t.queueingDelay
}

// GetTimeoutExtension returns how much longer than usual node may be silent
// before that suggests a failure. It is zero unless recent round trips, to that
// node or to most, have waited in queues. Overload then causes no election.
func (t *Tracker) GetTimeoutExtension(node ids.NodeID) time.Duration {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.getTimeoutExtensionLocked(t.findPeerLocked(node))
}

func (t *Tracker) getTimeoutExtensionLocked(p *peer) time.Duration {
	delay := t.queueingDelay
	if p != nil && p.isLive() {
		delay = max(delay, p.roundTrips.queueingDelay)
	}
	return extensionFactor * max(delay-ordinaryQueueingDelay, 0)
}

func (t *Tracker) updateQueueingDelayLocked() {
	var delays, bases []time.Duration
	for _, p := range t.peers {
		if p.isLive() {
			delays, bases = append(delays, p.roundTrips.queueingDelay), append(bases, p.roundTrips.base)
		}
	}
	t.queueingDelay, t.baseRoundTrip = findMedian(delays), findMedian(bases)
}

// findMedian sorts durations. It returns the lower of two middle values, and zero if there is none.
func findMedian(durations []time.Duration) time.Duration {
	if slices.Sort(durations); len(durations) == 0 {
		return 0
	}
	return durations[(len(durations)-1)/2]
}
