package peers

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// maxConfirmedWidth is the widest that the bounds of a confirmed cluster time may be.
	maxConfirmedWidth = 2 * time.Second
	// A node whose own shards have not confirmed the time for clusterTimeLifetime asks another node.
	clusterTimeLifetime = 5 * time.Second
)

// clusterTime is what a majority of some shard's clocks has shown, here or to another node.
// The bounds widen with age and with each hop, so nodes that only copy each other confirm nothing.
type clusterTime struct {
	bounds timeBounds
	// updateTime is Runtime.Elapsed when this node learned the bounds.
	updateTime time.Duration
}

func (b timeBounds) isConfirmedAt(elapsed time.Duration) bool {
	earliest, latest := b.getAt(elapsed)
	return latest.Sub(earliest) <= maxConfirmedWidth
}

// ClusterTime estimates the present. It is the node's own clock only until a
// majority has confirmed a time once. Expiry does not depend on it.
func (t *Tracker) ClusterTime() ids.Timestamp {
	now, _ := t.ReadClusterTime()
	return now
}

// ReadClusterTime returns ClusterTime, and whether a majority of some shard's clocks confirms it.
func (t *Tracker) ReadClusterTime() (now ids.Timestamp, isConfirmed bool) {
	known, elapsed := t.clusterTime.Load(), t.Runtime.Elapsed()
	if known == nil {
		return t.Runtime.Now(), false
	}
	earliest, _ := known.bounds.getAt(known.updateTime)
	return earliest.Add(elapsed - known.updateTime), known.bounds.isConfirmedAt(elapsed)
}

// updateClusterTimeLocked counts clocks by shard, because many peers may share one machine's clock.
func (t *Tracker) updateClusterTimeLocked(elapsed time.Duration) {
	var results []timeBounds
	readings, own := make(map[ids.NodeID]timeBounds), newReading(t.Runtime.Now(), elapsed, t.Runtime.Elapsed())
	for _, key := range slices.Sorted(maps.Keys(t.voterSets)) { // The order of pings must be deterministic.
		set := t.voterSets[key]
		clear(readings)
		for _, node := range set.nodes {
			if p := t.peers[node]; node == t.Self {
				readings[node] = own
			} else if p != nil && p.bootID != 0 && p.isLive() {
				readings[node] = p.clock
			}
		}
		result, ok := combineReadings(readings, len(set.nodes))
		if ok && t.contradictsClusterTime(result, elapsed) {
			// These readings differ in age, so clocks that were wrong in turn can form a majority. Those of a round cannot.
			if elapsed-set.lastStart >= t.getRoundRetryDelayLocked() {
				t.startRoundLocked(set, false)
			}
			// The set's bounds may precede a freeze, so only a round's own result sets the time back.
			if result, ok = set.bounds, set.isKnown(elapsed); ok && result.low < t.clusterTime.Load().bounds.low {
				result = set.lastRound.result
			}
		} else if ok && result.isWide(elapsed) {
			result = t.narrowByClusterTime(result, readings, len(set.nodes), elapsed)
		}
		if ok && result.isConfirmedAt(elapsed) {
			results = append(results, result)
		}
	}
	if len(results) > 0 {
		slices.SortFunc(results, func(a, b timeBounds) int { return cmp.Or(cmp.Compare(a.low, b.low), cmp.Compare(a.high, b.high)) })
		t.clusterTime.Store(&clusterTime{results[len(results)/2], elapsed})
	}
}

// narrowByClusterTime improves result, which is wide, by the known lower bound. So a slow clock
// beside a silent voter neither sets the time back, nor lets its confirmation lapse.
func (t *Tracker) narrowByClusterTime(result timeBounds, readings map[ids.NodeID]timeBounds, voterCount int, elapsed time.Duration) timeBounds {
	known := t.clusterTime.Load()
	if known == nil {
		return result
	}
	earliest, _ := known.bounds.getAt(elapsed)
	if narrowed, ok := excludeSlowClocks(readings, voterCount, earliest, elapsed); ok && !t.contradictsClusterTime(narrowed, elapsed) {
		result = narrowed
	}
	return timeBounds{max(result.low, known.bounds.low), result.high}
}

// contradictsClusterTime reports whether bounds are further from the known time than correct clocks can be.
func (t *Tracker) contradictsClusterTime(bounds timeBounds, elapsed time.Duration) bool {
	known := t.clusterTime.Load()
	if known == nil {
		return false
	}
	earliest, latest := timeBounds{max(known.bounds.low, bounds.low), min(known.bounds.high, bounds.high)}.getAt(elapsed)
	return earliest.Sub(latest) > maxClockOffset
}

func (t *Tracker) needsClusterTime(elapsed time.Duration) bool {
	known := t.clusterTime.Load()
	return known == nil || elapsed-known.updateTime >= clusterTimeLifetime
}

// RequestClusterTime pings node, to which a connection exists, if this node's own shards do not tell the time.
func (t *Tracker) RequestClusterTime(node ids.NodeID) {
	elapsed := t.Runtime.Elapsed()
	if !t.needsClusterTime(elapsed) {
		return
	}
	t.mu.Lock()
	defer t.unlock()
	if elapsed >= t.nextTimeRequest {
		t.nextTimeRequest = elapsed + pingInterval
		t.sendPingLocked(node, t.findOrAddPeerLocked(node), t.stampPingLocked())
	}
}

func (t *Tracker) addClusterTime(reply *peerpb.Ping) {
	if known := t.clusterTime.Load(); known != nil {
		earliest, latest := known.bounds.getAt(t.Runtime.Elapsed())
		reply.EarliestClusterMicros, reply.LatestClusterMicros = int64(earliest), int64(latest)
	}
}

// adoptClusterTimeLocked takes p's reply, which was made between the monotonic times sent and received.
func (t *Tracker) adoptClusterTimeLocked(p *peer, reply *peerpb.Ping, sent, received time.Duration) {
	if reply.EarliestClusterMicros == 0 {
		return
	}
	bounds := timeBounds{
		newReading(ids.Timestamp(reply.EarliestClusterMicros), sent, received).low,
		newReading(ids.Timestamp(reply.LatestClusterMicros), sent, received).high,
	}
	if p.clusterTime = bounds; !t.needsClusterTime(received) || !bounds.isConfirmedAt(received) {
		return
	}
	// A peer that was frozen still takes its stale bounds for confirmed, whereas the known lower bound stays true.
	if known := t.clusterTime.Load(); known != nil && bounds.low < known.bounds.low {
		if !t.contradictsClusterTime(bounds, received) {
			bounds.low = known.bounds.low
		} else if !t.mayBeAheadLocked(known, received) {
			return
		}
	}
	t.clusterTime.Store(&clusterTime{bounds, received})
}

// mayBeAheadLocked reports whether a peer's earlier time may replace known, which a majority of wrong
// clocks may have supplied. That takes the agreement of this node's clock, unless no round can ever correct known.
func (t *Tracker) mayBeAheadLocked(known *clusterTime, elapsed time.Duration) bool {
	earliest, _ := known.bounds.getAt(elapsed)
	return earliest.Sub(t.Runtime.Now()) > maxClockOffset || len(t.voterSets) == 0 && !known.bounds.isConfirmedAt(elapsed)
}
