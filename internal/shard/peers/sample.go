package peers

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// sampleLifetime bounds the drift between two clocks that a sample ignores.
	sampleLifetime = 10 * time.Second
	// sampleRetention is how long a sample is preferred to wider ones that agree with it.
	sampleRetention = sampleLifetime / 2
)

// interval brackets the reading of a clock.
type interval struct{ low, high ids.Timestamp }

func (i interval) add(duration time.Duration) interval {
	return interval{i.low.Add(duration), i.high.Add(duration)}
}

func (i interval) overlaps(other interval, tolerance time.Duration) bool {
	return i.low.Sub(other.high) <= tolerance && other.low.Sub(i.high) <= tolerance
}

// clockSample is one ping's reading of a peer's wall clock, minus the local
// monotonic clock. The local wall clock plays no part, so its jumps do not move a sample.
type clockSample struct {
	interval
	sent, expiry time.Duration
}

// newClockSample takes a clock that read wall between sent and received.
func newClockSample(wall ids.Timestamp, sent, received time.Duration) clockSample {
	return clockSample{interval{wall.Add(-received), wall.Add(-sent)}, sent, received + sampleLifetime}
}

func (s clockSample) isValid(elapsed time.Duration) bool { return elapsed < s.expiry }

// isBehind reports whether the peer's clock, which has read wall by now, is ahead of the sample.
func (s clockSample) isBehind(wall ids.Timestamp, elapsed time.Duration) bool {
	return s.isValid(elapsed) && wall > s.high.Add(elapsed+ClockTolerance)
}

// isBetterThan reports whether the sample is recent, and narrower than next, which agrees with it.
func (s clockSample) isBetterThan(next clockSample) bool {
	return next.expiry-s.expiry < sampleRetention && s.overlaps(next.interval, 0) && s.high-s.low < next.high-next.low
}

// peerClock is what the replies to pings have shown of a peer's wall clock.
type peerClock struct {
	sample clockSample
	// lastSample, lastSent and roundTrip belong to the latest ping that was answered.
	lastSample          clockSample
	lastSent, roundTrip time.Duration
	// Every sample after steadySince has agreed with baseline. So this node has
	// not been frozen since, unless the clock is wrong and was frozen with it.
	baseline    ids.Timestamp
	steadySince time.Duration
}

// discardSamples includes lastSample, which another shard's confirmation would otherwise restore.
func (c *peerClock) discardSamples() { c.sample, c.lastSample = clockSample{}, clockSample{} }

// observeClockLocked takes the reply to the ping that was sent to c's peer at sent.
func (t *Tracker) observeClockLocked(c *peerClock, wall ids.Timestamp, sent time.Duration) {
	if sent < max(c.lastSent, t.oldestUsablePing) {
		return // overtaken by a reply or a confirmation, so it may predate a jump
	}
	received := t.Runtime.Elapsed()
	next := newClockSample(wall, sent, received)
	if !next.overlaps(interval{c.baseline, c.baseline}, ClockTolerance) {
		c.baseline, c.steadySince = next.low, t.stampPingLocked()
	}
	if c.sample.isBehind(wall, received) {
		t.lastJumpTime = t.stampPingLocked()
	}
	// Only a sample from after a jump can tell a step of that clock from a freeze of this node.
	isFirstAfterJump := c.sample.sent < t.lastJumpTime && t.lastJumpTime < sent
	if isFirstAfterJump || !c.sample.isValid(received) || !c.sample.isBetterThan(next) {
		c.sample = next
	}
	c.lastSample, c.lastSent, c.roundTrip = next, sent, received-sent
}

// observeLocalClockLocked samples this node's wall clock. A jump of it may be the
// correction after a freeze, which a peer that was frozen too does not show.
func (t *Tracker) observeLocalClockLocked() {
	before := t.Runtime.Elapsed()
	t.observeClockLocked(&t.localClock, t.Runtime.Now(), before)
}
