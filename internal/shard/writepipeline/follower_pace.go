package writepipeline

import (
	"math"
	"time"

	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// LagDuration is how long a committed entry must stay unapplied for a follower to begin to lag.
	LagDuration = time.Second
	// A backlog of up to minLagBytes is no lag, so a quiet shard is never paced for one.
	minLagBytes = 256 << 10
	// applyRateHalfLife spans the flushes for which a lagging follower waits.
	applyRateHalfLife = 5 * time.Second
	// catchUpShare of a follower's apply rate is always admitted. Being below 1, it shrinks the backlog
	// however many shards share the disk. Being above 0, it lets a shard serve while it needs that follower.
	catchUpShare = 0.5
	// minFollowerBytesPerSecond is admitted even if the follower applies nothing.
	minFollowerBytesPerSecond = 16 << 10
	// After a lag, the limit doubles each rampDoublingTime, for rampDuration. Lifted
	// at once, it would release all queued writes before the next lag could show.
	rampDoublingTime, rampDuration = 500 * time.Millisecond, 5 * time.Second
)

// FollowerSample is what a leader knows of a follower at one moment.
type FollowerSample struct {
	// AppliedBytes of the log were applied since the previous sample.
	AppliedBytes int64
	// BacklogBytes are committed and in its log, but not applied. It is zero if the follower is current.
	BacklogBytes int64
	// IsLate is whether the oldest of those committed over LagDuration ago.
	IsLate bool
	// RecentBytes were appended to the leader's log within LagDuration. It is zero unless the backlog is of an earlier term.
	RecentBytes     int64
	StoragePressure float64
}

// FollowerPace estimates the rate of entries that one follower can sustain. An acknowledgement
// does not show that, because a node writes its log before it flushes. The zero value is ready for use.
type FollowerPace struct {
	last                                FollowerSample
	startTime, updateTime, progressTime time.Duration
	applyRate                           float64 // in bytes per second
	isLagging                           bool
	// lagEndTime is that of the last lag, and of the stalls that followed it, or zero.
	lagEndTime time.Duration
}

// Update must be called several times within each LagDuration while the shard takes writes.
func (f *FollowerPace) Update(sample FollowerSample, now time.Duration) {
	if f.startTime == 0 {
		f.startTime = now
	}
	f.applyRate = f.applyRate*signals.GetDecayFactor(now-f.updateTime, applyRateHalfLife) +
		float64(sample.AppliedBytes)*math.Ln2/applyRateHalfLife.Seconds()
	isLagging := sample.BacklogBytes > minLagBytes && (f.isLagging || sample.IsLate)
	if isLagging && !f.isLagging {
		// A new leader may not have seen one flush end, so the estimate starts from the shard's rate.
		f.applyRate = max(f.applyRate, float64(sample.RecentBytes)/LagDuration.Seconds())
	}
	if !f.isLagging || sample.AppliedBytes > 0 || sample.StoragePressure < f.last.StoragePressure {
		f.progressTime = now
	}
	if f.isLagging || f.isRamping() && (sample.IsLate || sample.StoragePressure >= 1) {
		f.lagEndTime = now
	}
	f.last, f.updateTime, f.isLagging = sample, now, isLagging
}

func (f *FollowerPace) isRamping() bool {
	return f.lagEndTime != 0 && f.updateTime-f.lagEndTime < rampDuration
}

// GetBytesPerSecond returns the rate at which the follower falls no further behind. It is infinite if it keeps up.
func (f *FollowerPace) GetBytesPerSecond() float64 {
	rate := max(catchUpShare*f.applyRate, minFollowerBytesPerSecond)
	if f.isLagging {
		return rate
	}
	limit := math.Inf(1)
	if f.isRamping() {
		limit = rate / catchUpShare / signals.GetDecayFactor(f.updateTime-f.lagEndTime, rampDoublingTime)
	}
	if f.last.StoragePressure > 0 {
		limit = min(limit, max(rate, getPressureRate(f.last.StoragePressure)))
	}
	return limit
}

// MayLag reports whether the follower lags, or has a backlog whose age a new leader cannot know yet,
// and which is larger than one burst of commits explains.
func (f *FollowerPace) MayLag() bool {
	return f.isLagging || f.last.BacklogBytes > 2*maxUnappliedBytes && f.updateTime-f.startTime < 2*LagDuration
}

// GetStallDuration returns for how long a lagging follower has neither applied nor flushed.
func (f *FollowerPace) GetStallDuration() time.Duration { return f.updateTime - f.progressTime }

// EstimateCatchUpSeconds returns how long the backlog lasts at GetBytesPerSecond.
func (f *FollowerPace) EstimateCatchUpSeconds() float64 {
	return float64(f.last.BacklogBytes) / max((1-catchUpShare)*f.applyRate, 1)
}
