package writepipeline

import (
	"cmp"
	"time"
)

const (
	// flowTimeout is the longest gap between the entries of a busy leader.
	flowTimeout = 5 * time.Millisecond

	unpacedBytesPerSecond = 512 << 20
	// PacingInterval is the longest time after which a leader asks again whether an entry is due.
	PacingInterval = 2 * time.Millisecond
	// Under a limit, an entry ends with the write that takes it to maxEntryDuration of that rate.
	maxEntryDuration = 50 * time.Millisecond
	// maxEntryDelay bounds the delay that one entry causes. The followers' limit can exceed it, unless reads wait for an entry.
	maxEntryDelay = time.Second
)

// entryPacer slows a leader's entries under pressure: a number
// from 0 to 1 that says how far storage or a split has fallen behind.
type entryPacer struct {
	// No entry is proposed before pacedTime.
	pacedTime time.Duration
	entryTime time.Duration // of the last entry
	pacedRate float64       // the bytes per second from which pacedTime follows
	pressure  float64
	// These are in bytes per second. Zero means none.
	followerLimit, cutoverLimit float64
}

// SetFollowerLimit paces entries at bytesPerSecond, which may be infinite.
func (p *Pipeline[C]) SetFollowerLimit(bytesPerSecond float64) {
	p.pacer.followerLimit = bytesPerSecond
}

// SetCutoverLimit is SetFollowerLimit for a follower that no majority needs. An entry then delays the next by at most maxEntryDelay.
func (p *Pipeline[C]) SetCutoverLimit(bytesPerSecond float64) {
	p.pacer.cutoverLimit = bytesPerSecond
}

func getPressureRate(pressure float64) float64 {
	slack := 1 - pressure
	return unpacedBytesPerSecond * slack * slack * slack
}

func (p *entryPacer) getBytesPerSecond() float64 {
	return min(getPressureRate(p.pressure), p.getLimit())
}

func (p *entryPacer) getLimit() float64 {
	return min(cmp.Or(p.followerLimit, unpacedBytesPerSecond), cmp.Or(p.cutoverLimit, unpacedBytesPerSecond), unpacedBytesPerSecond)
}

// setPressure rescales the running delay, which must end with a brief peak that set it.
func (p *entryPacer) setPressure(pressure float64, now time.Duration) {
	p.pressure = pressure
	if rate := p.getBytesPerSecond(); now < p.pacedTime && rate > p.pacedRate {
		p.pacedTime, p.pacedRate = now+time.Duration(float64(p.pacedTime-now)*p.pacedRate/rate), rate
	}
}

func (p *entryPacer) isFlowing(now time.Duration) bool { return now < p.entryTime+flowTimeout }

func (p *entryPacer) getEntryLimit() int {
	return min(maxEntryBytes, 1+int(p.getBytesPerSecond()*PacingInterval.Seconds()))
}

func (p *entryPacer) countEntry(entryBytes int, now time.Duration) {
	p.entryTime = now
	if p.getBytesPerSecond() < unpacedBytesPerSecond {
		p.pacedRate = p.getBytesPerSecond()
		delay := min(time.Duration(float64(entryBytes)/p.pacedRate*float64(time.Second)), maxEntryDelay)
		if p.followerLimit > 0 { // With one large write a second from each shard, the backlog would still grow.
			delay = max(delay, time.Duration(float64(entryBytes)/p.followerLimit*float64(time.Second)))
		}
		p.pacedTime = max(p.pacedTime, now-PacingInterval) + delay
	}
}
