package replica

import (
	"sync/atomic"
	"time"
)

// On saturated cores, a round takes longer the more is in flight, so credits would raise
// themselves without end. If the cap leaves the cores idle, it lapses with the next sample.
const maxSaturatedRoundDuration = 20 * time.Millisecond

// flowSignals is what a leader and its node's gateway tell each other about credits.
type flowSignals struct {
	commitDuration, readRoundDuration smoothedDuration
	withheldCount                     atomic.Int64
	isCoreSaturated, isUnavailable    atomic.Bool
}

// smoothedDuration is an exponentially weighted mean with one writer.
type smoothedDuration struct{ nanoseconds atomic.Int64 }

func (d *smoothedDuration) addSample(sample time.Duration) {
	if mean := time.Duration(d.nanoseconds.Load()); mean != 0 {
		sample = mean + (sample-mean)/8
	}
	d.nanoseconds.Store(int64(sample))
}

// GetRoundDuration returns how long the replica, as the leader, has lately taken to commit an entry or to confirm reads.
func (r *Replica) GetRoundDuration(isWrite bool) time.Duration {
	duration := time.Duration(r.flowSignals.readRoundDuration.nanoseconds.Load())
	if isWrite {
		duration = time.Duration(r.flowSignals.commitDuration.nanoseconds.Load())
	}
	if r.flowSignals.isCoreSaturated.Load() {
		return min(duration, maxSaturatedRoundDuration)
	}
	return duration
}

// IsUnavailable reports whether the replica was a stalled or isolated leader at its last tick.
func (r *Replica) IsUnavailable() bool { return r.flowSignals.isUnavailable.Load() }

// CountWithheld adds requests that a gateway has not forwarded, for lack of credit, to the
// shard's demand, by which placement sizes its relief. count is negative while a backlog drains.
func (r *Replica) CountWithheld(count int) {
	if count != 0 && r.View().IsLeader {
		r.flowSignals.withheldCount.Add(int64(count))
	}
}
