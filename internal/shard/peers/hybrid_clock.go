package peers

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// A node's hybrid time is the highest timestamp that it has given to an entry, applied, or seen on a request or a
// response. So no entry has a lower one than an entry that caused it, whatever the clocks do, and the entries up
// to any time are a consistent state. Only archived shards stamp their entries. Expiry never depends on it.

const (
	// MaxHybridOffset is the distance from the confirmed time beyond which a hybrid time is ignored, so that one shard with a majority
	// of wrong clocks cannot move the whole archive for good. A frozen node ignores true times, so transactions carry their own.
	MaxHybridOffset = 10 * time.Minute
	// maxClientLead bounds how far a client can move the hybrid time ahead.
	maxClientLead = 750 * time.Millisecond
)

func (t *Tracker) isPlausible(hybridTime ids.Timestamp) bool {
	now, isConfirmed := t.ReadClusterTime()
	return !isConfirmed || hybridTime > now.Add(-MaxHybridOffset) && hybridTime < now.Add(MaxHybridOffset)
}

// GetHybridTime returns the time that a request or response must carry, or zero.
func (t *Tracker) GetHybridTime() ids.Timestamp {
	if current := ids.Timestamp(t.hybridTime.Load()); current != 0 && t.isPlausible(current) {
		return current
	}
	return 0
}

// ObserveHybridTime takes the time of an applied entry or of a node's message, or zero.
func (t *Tracker) ObserveHybridTime(observed ids.Timestamp) {
	for observed != 0 {
		current := ids.Timestamp(t.hybridTime.Load())
		if observed == current || observed < current && t.isPlausible(current) || !t.isPlausible(observed) ||
			t.hybridTime.CompareAndSwap(int64(current), int64(observed)) {
			return
		}
	}
}

// ObserveClientTime is ObserveHybridTime for a client, which may send anything.
func (t *Tracker) ObserveClientTime(observed ids.Timestamp) {
	if observed > 0 {
		t.ObserveHybridTime(min(observed, t.ClusterTime().Add(maxClientLead)))
	}
}

// AdvanceHybridTime returns the timestamp for the next entry of shard. It is zero only if the node knows no time.
func (t *Tracker) AdvanceHybridTime(shard *pb.Shard) ids.Timestamp {
	// While only one other voter answers, a wrong clock is within the bounds. The last confirmed time excludes it.
	var now ids.Timestamp
	if t.clusterTime.Load() != nil {
		now = t.ClusterTime()
		now = min(max(t.Runtime.Now(), now), now.Add(ClockTolerance))
	}
	earliest, latest, ok := t.BoundTime(shard)
	if ok {
		now = min(max(now, earliest), latest)
	} else {
		latest = t.Runtime.Now()
	}
	t.ObserveHybridTime(now)
	// A shard's timestamps never fall, and the node's time may come from the wrong clocks of another shard.
	if observed := max(now, t.GetHybridTime()); observed <= latest.Add(MaxHybridOffset) {
		return observed
	}
	return min(now, latest)
}
