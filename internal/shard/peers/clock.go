package peers

import (
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// maxClockOffset is the most by which two correct clocks differ.
const maxClockOffset = 200 * time.Millisecond

// voterClock brackets the present reading of one voter's clock.
type voterClock struct {
	interval
	// The clock was read after sampleTime, and has not jumped after steadySince.
	sampleTime, steadySince time.Duration
}

// BoundTime returns a time that a correct clock among shard's voters has
// reached, and one that a correct clock has not passed. A minority of wrong
// clocks can widen the interval but not move it off the present. ok is false
// while no majority of clocks is known.
func (t *Tracker) BoundTime(shard *pb.Shard) (earliest, latest ids.Timestamp, ok bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.boundTimeLocked(shard, 0)
}

// boundTimeLocked uses only the clocks that answered a ping sent at or after since.
func (t *Tracker) boundTimeLocked(shard *pb.Shard, since time.Duration) (earliest, latest ids.Timestamp, ok bool) {
	clocks, voterCount := make([]voterClock, 0, 8), 0
	elapsed := t.Runtime.Elapsed()
	for _, replica := range shard.Replicas {
		if !replica.IsVoter() {
			continue
		}
		voterCount++
		if replica.NodeID() == t.Self {
			now := t.Runtime.Now()
			clocks = append(clocks, voterClock{interval{now, now}, math.MaxInt64, 0})
		} else if p := t.peers[replica.NodeID()]; p.hasClockVote(elapsed) && p.clock.lastSent >= since {
			clocks = append(clocks, voterClock{p.clock.sample.add(elapsed), p.clock.sample.sent, p.clock.steadySince})
		}
	}
	if len(clocks) <= voterCount/2 {
		return 0, 0, false
	}
	earliest, latest = combineClocks(clocks, voterCount/2)
	return earliest, latest, true
}

// combineClocks returns the greatest low and the least high that maxWrongCount
// wrong clocks cannot have supplied alone.
//
// A clock that disagrees with more than maxWrongCount others is itself wrong, so
// fewer of the others can be. With three voters, the narrower of the two correct
// clocks then decides, and the network delay that widens the other has no effect.
func combineClocks(clocks []voterClock, maxWrongCount int) (earliest, latest ids.Timestamp) {
	lows, highs := make([]ids.Timestamp, 0, 8), make([]ids.Timestamp, 0, 8)
	rank := maxWrongCount
	for _, clock := range clocks {
		if countDisagreements(clock, clocks) > maxWrongCount {
			rank--
		} else {
			lows, highs = append(lows, clock.low), append(highs, clock.high)
		}
	}
	if rank < 0 { // No majority agrees. The median is the least harmful guess.
		lows, highs, rank = lows[:0], highs[:0], maxWrongCount
		for _, clock := range clocks {
			lows, highs = append(lows, clock.low), append(highs, clock.high)
		}
	}
	slices.Sort(lows)
	slices.Sort(highs)
	// The offset between correct clocks can put the low of one above the high of another.
	low, high := lows[len(lows)-1-rank], highs[rank]
	return min(low, high), max(low, high)
}

// countDisagreements compares two clocks only if neither has jumped since the other
// was read. A jump may be a freeze of this node, which puts the older sample behind.
func countDisagreements(clock voterClock, others []voterClock) (count int) {
	for _, other := range others {
		isComparable := other.steadySince <= clock.sampleTime && clock.steadySince <= other.sampleTime
		if isComparable && !clock.overlaps(other.interval, maxClockOffset) {
			count++
		}
	}
	return count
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
		if p.clock.sample.isValid(elapsed) {
			offsets = append(offsets, p.clock.sample.low)
		}
	}
	// Two clocks cannot outvote each other, so the last estimate stands.
	if len(offsets) >= 3 {
		slices.Sort(offsets)
		t.clusterOffset = offsets[len(offsets)/2]
	}
}
