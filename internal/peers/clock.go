package peers

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/ids"
)

// sampleLifetime bounds the drift between two clocks that a sample ignores.
const sampleLifetime = 10 * time.Second

// clockSample brackets a peer's wall clock minus the local monotonic clock.
// The local wall clock plays no part, so its jumps do not move a sample.
type clockSample struct {
	low, high ids.Timestamp
	expiry    time.Duration
	// lastSent is when the latest ping that confirmed the sample was sent.
	lastSent time.Duration
}

func (s clockSample) isValid(elapsed time.Duration) bool { return elapsed < s.expiry }

// isBehind reports whether the peer's clock, which has read wall by now, is ahead of the sample.
func (s clockSample) isBehind(wall ids.Timestamp, elapsed time.Duration) bool {
	return s.isValid(elapsed) && wall > s.high.Add(elapsed+ClockTolerance)
}

// observe records that the peer's clock read wall between sent and received.
// A delayed reply does not replace a recent, narrower sample that agrees with it.
func (s *clockSample) observe(wall ids.Timestamp, sent, received time.Duration) {
	next := clockSample{low: wall.Add(-received), high: wall.Add(-sent), expiry: received + sampleLifetime}
	agrees := next.low <= s.high && s.low <= next.high
	if !agrees || next.high-next.low <= s.high-s.low || !s.isValid(received+sampleLifetime/2) {
		*s = next
	}
	s.lastSent = max(s.lastSent, sent)
}

// BoundTime returns the latest time that a majority of shard's voters have
// reached, and the earliest time that a majority have not passed. A minority
// of wrong clocks can widen the interval but not move it off the present. ok is
// false while no majority of clocks is known.
func (t *Tracker) BoundTime(shard *pb.Shard) (earliest, latest ids.Timestamp, ok bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.boundTimeLocked(shard, 0)
}

// boundTimeLocked uses only the samples of pings that were sent at or after since.
func (t *Tracker) boundTimeLocked(shard *pb.Shard, since time.Duration) (earliest, latest ids.Timestamp, ok bool) {
	lows, highs := make([]ids.Timestamp, 0, 8), make([]ids.Timestamp, 0, 8)
	voterCount := 0
	elapsed := t.Runtime.Elapsed()
	for _, replica := range shard.Replicas {
		if !replica.IsVoter() {
			continue
		}
		voterCount++
		if replica.NodeID() == t.Self {
			now := t.Runtime.Now()
			lows, highs = append(lows, now), append(highs, now)
		} else if p := t.peers[replica.NodeID()]; p != nil && p.isLive() && p.clock.isValid(elapsed) && p.clock.lastSent >= since {
			// A dead node's clock has no vote: its machine may be back as another node.
			lows, highs = append(lows, p.clock.low.Add(elapsed)), append(highs, p.clock.high.Add(elapsed))
		}
	}
	majority := voterCount/2 + 1
	if len(lows) < majority {
		return 0, 0, false
	}
	slices.Sort(lows)
	slices.Sort(highs)
	return lows[len(lows)-majority], highs[majority-1], true
}

// ClusterTime estimates the present from the median of the known clocks.
func (t *Tracker) ClusterTime() ids.Timestamp {
	t.mu.RLock()
	offset := t.clusterOffset
	t.mu.RUnlock()
	if offset == 0 {
		return t.Runtime.Now()
	}
	return offset.Add(t.Runtime.Elapsed())
}

func (t *Tracker) updateClusterOffset(peers []*peer, elapsed time.Duration) {
	offsets := []ids.Timestamp{t.Runtime.Now().Add(-elapsed)}
	for _, p := range peers {
		if p.clock.isValid(elapsed) {
			offsets = append(offsets, p.clock.low)
		}
	}
	// Two clocks cannot outvote each other, so the last estimate stands.
	if len(offsets) >= 3 {
		slices.Sort(offsets)
		t.clusterOffset = offsets[len(offsets)/2]
	}
}
