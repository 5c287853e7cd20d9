package peers

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// ClockTolerance is how far a clock may be ahead of its bounds without
	// suggesting a freeze of this node. It is within the grace that each TTL gets.
	ClockTolerance = 50 * time.Millisecond
	// Bounds that are in use get a new round each refreshInterval, and are unknown boundsLifetime after the last.
	refreshInterval = time.Second
	boundsLifetime  = 3 * time.Second
)

// voterSet is what rounds have shown of the time, for all shards whose voters are on the same nodes.
type voterSet struct {
	nodes          []ids.NodeID
	referenceCount int

	bounds timeBounds
	expiry time.Duration
	// The starts of the last round, of the last that changed bounds, and of the last that did so with a narrow result.
	lastStart, lastUpdateStart, lastNarrowStart time.Duration
	// lastRound is the newest finished round that bounds includes. Unlike bounds, its result has no upper bound from before a freeze.
	lastRound *round
	// lateResultTime is when acceptLateResult last refused the first of a series of results.
	lateResultTime time.Duration
	// checkedClocks holds each voter's latest reading in a finished round.
	checkedClocks map[ids.NodeID]timeBounds
	// isDisputed means that a result since the start of the last round was wide, or that a round is being repeated.
	isDisputed bool
	waiters    []waiter
	// isTimerSet means that a round for waiters is delayed by minRoundInterval.
	isTimerSet bool
}

// appendVoterKey appends the key of shard's voterSet.
func appendVoterKey(key []byte, shard *pb.Shard) []byte {
	for _, node := range AppendVoterNodes(make([]ids.NodeID, 0, 8), shard) {
		key = binary.AppendUvarint(key, uint64(node))
	}
	return key
}

// AppendVoterNodes appends the nodes of shard's voters, and sorts the result.
func AppendVoterNodes(nodes []ids.NodeID, shard *pb.Shard) []ids.NodeID {
	for _, member := range shard.GetReplicas() {
		if member.IsVoter() {
			nodes = append(nodes, member.NodeID())
		}
	}
	slices.Sort(nodes)
	return nodes
}

// findVoterSetLocked returns nil unless Replace has added a shard with shard's voters.
func (t *Tracker) findVoterSetLocked(shard *pb.Shard) *voterSet {
	return t.voterSets[string(appendVoterKey(make([]byte, 0, 32), shard))]
}

func (t *Tracker) replaceVoterSetLocked(previous, next *pb.Shard) {
	if next != nil {
		if t.findVoterSetLocked(next) == nil {
			t.voterSets[string(appendVoterKey(nil, next))] = &voterSet{
				nodes: AppendVoterNodes(nil, next), checkedClocks: make(map[ids.NodeID]timeBounds),
			}
		}
		t.findVoterSetLocked(next).referenceCount++
	}
	if set := t.findVoterSetLocked(previous); set != nil {
		if set.referenceCount--; set.referenceCount == 0 {
			delete(t.voterSets, string(appendVoterKey(nil, previous)))
		}
	}
}

func (s *voterSet) isKnown(elapsed time.Duration) bool { return s != nil && elapsed < s.expiry }

// update takes r.result. The results of all rounds are true, so it keeps their
// intersection, unless they contradict each other, as after a freeze or with correct clocks that differ.
// An unfinished result may be wide. It can keep known bounds alive, but must not become the only ones.
//
// A freeze invalidates upper bounds, and a wide result that contains them does not show that.
// So only a newer narrow result prevents r from raising the time.
func (s *voterSet) update(r *round, elapsed time.Duration) {
	intersection := timeBounds{max(s.bounds.low, r.result.low), min(s.bounds.high, r.result.high)}
	switch earliest, latest := intersection.getAt(elapsed); {
	case s.isKnown(elapsed) && earliest <= latest:
		s.bounds = intersection
	case r.isFinished && (r.start >= s.lastUpdateStart || r.start >= s.lastNarrowStart && r.result.low > s.bounds.low):
		s.bounds = r.result
	default:
		return
	}
	s.expiry, s.lastUpdateStart = elapsed+boundsLifetime, max(s.lastUpdateStart, r.start)
	if !r.result.isWide(elapsed) {
		s.lastNarrowStart = max(s.lastNarrowStart, r.start)
	}
	if r.isFinished {
		maps.Copy(s.checkedClocks, r.readings)
		if s.lastRound == nil || r.start > s.lastRound.start {
			s.lastRound = r
		}
	}
}

// acceptLateResult reports whether a wide result, from replies that came late, may become the only
// bounds. The replies may have waited for a pause of this node, and then a new round does better.
// So it takes a second round, begun after the first late result, to show that the links are slow.
func (s *voterSet) acceptLateResult(r *round, elapsed time.Duration) bool {
	if s.lateResultTime == 0 || r.start-s.lateResultTime > boundsLifetime {
		s.lateResultTime, s.lastStart = elapsed, 0 // The next round is due at once.
	}
	return r.start >= s.lateResultTime
}

// BoundTime returns a time that a correct clock among shard's voters has reached
// and, unless this node has been frozen, one that a correct
// clock has not passed. ok is false until a round has been answered; a call starts
// the rounds that keep it true.
func (t *Tracker) BoundTime(shard *pb.Shard) (earliest, latest ids.Timestamp, ok bool) {
	elapsed := t.Runtime.Elapsed()
	t.mu.Lock()
	defer t.unlock()
	return t.boundTimeLocked(t.findVoterSetLocked(shard), elapsed)
}

func (t *Tracker) boundTimeLocked(set *voterSet, elapsed time.Duration) (earliest, latest ids.Timestamp, ok bool) {
	interval := t.getRoundRetryDelayLocked()
	if ok = set.isKnown(elapsed); ok {
		earliest, latest = set.bounds.getAt(elapsed)
		interval = refreshInterval
	}
	if set != nil && (set.lastStart == 0 || elapsed-set.lastStart >= interval) {
		// A carried ping may wait behind entries, or be replaced by a later one.
		t.startRoundLocked(set, !set.isDisputed && set.isKnown(elapsed+refreshInterval))
	}
	// The offset between correct clocks can put the low of one above the high of another.
	return min(earliest, latest), max(earliest, latest), ok
}

// GetReadTime returns the time by which a read decides that a record may have
// expired. That only makes it wait for an entry, so it may rest on one clock.
func (t *Tracker) GetReadTime(shard *pb.Shard) ids.Timestamp {
	if earliest, _, ok := t.BoundTime(shard); ok {
		return earliest
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	now := t.Runtime.Now()
	if set := t.findVoterSetLocked(shard); set != nil {
		earliest, _ := set.bounds.getAt(t.Runtime.Elapsed())
		now = max(now, earliest)
	}
	return now
}

// IsReadTimeBehind reports whether wall, which node's clock has read by now, may
// be ahead of GetReadTime in a way that no round has checked. ConfirmTime checks it.
func (t *Tracker) IsReadTimeBehind(shard *pb.Shard, node ids.NodeID, wall ids.Timestamp) bool {
	elapsed := t.Runtime.Elapsed()
	t.mu.RLock()
	defer t.mu.RUnlock()
	set := t.findVoterSetLocked(shard)
	if set == nil || !slices.Contains(set.nodes, node) {
		return false
	}
	if !set.isKnown(elapsed) {
		return wall.Sub(t.Runtime.Now()) > ClockTolerance
	}
	earliest, _ := set.bounds.getAt(elapsed)
	_, checked := set.checkedClocks[node].getAt(elapsed)
	return wall.Sub(max(earliest, checked)) > ClockTolerance
}
