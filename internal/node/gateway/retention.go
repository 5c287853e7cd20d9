package gateway

import (
	"sync/atomic"
	"time"
)

// Most calls that wait for credit end sooner than minDetachDelay, and are not worth a copy. maxDetachDelay bounds the samples.
const minDetachDelay, maxDetachDelay = 250 * time.Millisecond, 10 * time.Second

// retentionMeter bounds the memory that waiting calls keep alive beside their own. A call shares allocations only
// with those that arrived with it, so all calls since some time retain at most what has arrived since then.
// While that fits, no call is copied: a copy of each took a tenth of the CPU of a node with a backlog.
type retentionMeter struct {
	arrivedBytes atomic.Int64
	// isStanding says that calls have waited at every tick since emptyTime, which is at least minDetachDelay ago.
	isStanding atomic.Bool
	emptyTime  time.Duration
	// samples are in order of time. The forwarder's mutex guards them.
	samples []arrivalSample
}

type arrivalSample struct {
	time         time.Duration
	arrivedBytes int64
}

// getDetachCutoff returns the arrival before which calls must be detached, so that the others retain at most maxBytes.
// The caller runs it at each tick. hasBacklog says that any call waits.
func (m *retentionMeter) getDetachCutoff(maxBytes int64, hasBacklog bool, now time.Duration) time.Duration {
	if !hasBacklog {
		m.samples, m.emptyTime = m.samples[:0], now
	}
	m.isStanding.Store(now-m.emptyTime >= minDetachDelay)
	arrivedBytes := m.arrivedBytes.Load()
	m.samples = append(m.samples, arrivalSample{now, arrivedBytes})
	for arrivedBytes-m.samples[0].arrivedBytes > max(maxBytes, 0) || now-m.samples[0].time > maxDetachDelay {
		m.samples = m.samples[1:]
	}
	return min(m.samples[0].time, now-minDetachDelay)
}

// HasStandingBacklog reports whether calls have been waiting for credit for a while.
func (g *Gateway) HasStandingBacklog() bool { return g.forwarder.retention.isStanding.Load() }
