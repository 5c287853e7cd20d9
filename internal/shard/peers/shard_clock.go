package peers

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// ShardTime is a leader's knowledge of the present.
type ShardTime struct {
	// Earliest and Latest are as for BoundTime, and rest only on the clocks of the shard's own voters.
	Earliest, Latest ids.Timestamp
	// Estimate is the highest time that is known to have been reached. It lies between the two.
	// It may rest on the clocks of other shards, so it must expire no record.
	Estimate ids.Timestamp
	// DisputedLag is zero unless the voters' clocks contradict each other, and no lower bound shows
	// which is wrong. If the earlier one is, Estimate is behind by that much.
	DisputedLag time.Duration
}

// ShardClock keeps a shard's time running while a slow clock and a silent voter hold back the lower bound of each round.
// It belongs to one leader, so that a wrong log time reaches no other shard. The zero value is ready.
type ShardClock struct {
	// bounds.low is the highest lower bound since the last narrow round. It stays true through a freeze.
	bounds timeBounds
	// jumpTime is Runtime.Elapsed when that bound last rose in one step. Older readings may precede a freeze.
	jumpTime time.Duration
}

func (t *Tracker) setShardClockLocked(c *ShardClock, earliest ids.Timestamp, elapsed time.Duration) {
	if previous, _ := c.bounds.getAt(elapsed); earliest.Sub(previous) > ClockTolerance {
		c.jumpTime = t.stampPingLocked()
	}
	c.bounds = newReading(earliest, elapsed, elapsed)
}

// ReadShardTime is BoundTime for the leader that owns clock, and whose log has reached logTime.
func (t *Tracker) ReadShardTime(shard *pb.Shard, clock *ShardClock, logTime ids.Timestamp) (_ ShardTime, ok bool) {
	elapsed := t.Runtime.Elapsed()
	t.mu.Lock()
	defer t.unlock()
	set := t.findVoterSetLocked(shard)
	earliest, latest, ok := t.boundTimeLocked(set, elapsed)
	if !ok {
		return ShardTime{}, false
	}
	last := set.lastRound
	if !last.result.isWide(elapsed) {
		t.setShardClockLocked(clock, earliest, elapsed)
		return ShardTime{Earliest: earliest, Latest: latest, Estimate: earliest}, true
	}

	// A lower bound beyond limit came from a majority of wrong clocks.
	_, limit := last.result.getAt(elapsed)
	raiseBound := func(bound, candidate ids.Timestamp) ids.Timestamp {
		if candidate > limit.Add(maxClockOffset) {
			return bound
		}
		return max(bound, min(candidate, limit))
	}
	running, _ := clock.bounds.getAt(elapsed)
	earliest = raiseBound(raiseBound(earliest, running), logTime)
	t.setShardClockLocked(clock, earliest, elapsed)

	estimate := earliest
	if narrowed, ok := excludeSlowClocks(last.readings, len(set.nodes), earliest, elapsed); ok {
		if last.start < clock.jumpTime {
			if set.lastStart < clock.jumpTime {
				t.startRoundLocked(set, false)
			}
			return ShardTime{}, false
		}
		reached, _ := narrowed.getAt(elapsed)
		estimate = raiseBound(estimate, reached)
	}
	for _, node := range set.nodes {
		reached, _ := t.getClusterTimeOfLocked(node).getAt(elapsed)
		estimate = raiseBound(estimate, reached)
	}
	now := ShardTime{Earliest: earliest, Latest: max(latest, estimate), Estimate: estimate}
	if lag := limit.Sub(estimate); lag > maxConfirmedWidth && last.hasContradiction(elapsed) {
		now.DisputedLag = lag
	}
	return now, true
}

// getClusterTimeOfLocked returns the cluster time of node, which may be this one, or zero bounds.
func (t *Tracker) getClusterTimeOfLocked(node ids.NodeID) timeBounds {
	if known := t.clusterTime.Load(); node == t.Self && known != nil {
		return known.bounds
	} else if p := t.peers[node]; p != nil && p.isLive() {
		return p.clusterTime
	}
	return timeBounds{}
}
