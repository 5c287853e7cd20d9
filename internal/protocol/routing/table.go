// Package routing keeps the newest known route for every key.
//
// Routes reach nodes and clients late, repeated and out of order: a redirect
// from before a split can follow one from after it, and a grandchild can arrive
// before its parent. A Table makes the order irrelevant by deciding for each key
// separately: the route with the highest generation wins. A route that is only
// partly superseded keeps serving the rest of its range, because a stale route
// still leads to a node that knows a newer one.
package routing

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// treeDegree is small because an update copies each tree node on its path.
	treeDegree = 8
	// Up to maxListedSegments, each update also builds a list, which is faster to search.
	maxListedSegments = 256
)

// Table maps keys and shard IDs to routes. It is safe for concurrent use, and
// reads take no lock. Routes passed in and returned must not be modified.
type Table struct {
	current atomic.Pointer[index] // a copy-on-write clone of draft
	// recoveryEpoch rises before a route of that epoch becomes visible.
	recoveryEpoch atomic.Uint64

	mutex sync.Mutex
	draft index
}

type index struct {
	segments *btree.BTreeG[segment] // disjoint, ordered by start
	shards   *btree.BTreeG[shardEntry]
	// listed is nil, or holds all segments.
	listed []segment
}

// segment is a maximal range of keys for which route is the newest.
type segment struct {
	keys.Range
	route *pb.Route
}

// shardEntry exists while a segment refers to its route, and for the system shard.
type shardEntry struct {
	id           ids.ShardID
	route        *pb.Route
	segmentCount int
}

// NewTable returns an empty table.
func NewTable() *Table {
	t := &Table{draft: index{
		segments: btree.NewG(treeDegree, func(a, b segment) bool { return bytes.Compare(a.Start, b.Start) < 0 }),
		shards:   btree.NewG(treeDegree, func(a, b shardEntry) bool { return a.id < b.id }),
	}}
	t.publishDraft()
	return t
}

// Lookup returns the newest route for a user key, or nil if none is known.
func (t *Table) Lookup(key []byte) *pb.Route {
	x := t.current.Load()
	if x.listed == nil {
		return x.findSegment(key).route
	}
	candidates := x.listed
	for len(candidates) > 1 {
		if middle := len(candidates) / 2; bytes.Compare(key, candidates[middle].Start) < 0 {
			candidates = candidates[:middle]
		} else {
			candidates = candidates[middle:]
		}
	}
	if !candidates[0].Contains(key) {
		return nil
	}
	return candidates[0].route
}

// Get returns the shard's route, or nil if it is unknown or wholly superseded.
func (t *Table) Get(id ids.ShardID) *pb.Route { return t.current.Load().getRoute(id) }

// List returns each route that is the newest for some key of span, once, in
// the order of the first such key.
func (t *Table) List(span keys.Range) []*pb.Route { return t.ListFirst(span, math.MaxInt) }

// ListFirst returns the first limit routes of List.
func (t *Table) ListFirst(span keys.Range, limit int) []*pb.Route {
	var routes []*pb.Route
	listed := map[*pb.Route]bool{}
	t.current.Load().visitSegments(span, func(s segment) bool {
		if s.route != nil && !listed[s.route] {
			listed[s.route] = true
			routes = append(routes, s.route)
		}
		return len(routes) < limit
	})
	return routes
}

// FindGap returns the widest range around key, which has no route, in which no key has one.
func (t *Table) FindGap(key []byte) (gap keys.Range) {
	segments, pivot := t.current.Load().segments, segment{Range: keys.Range{Start: key}}
	segments.DescendLessOrEqual(pivot, func(s segment) bool {
		gap.Start = s.End
		return false
	})
	segments.AscendGreaterOrEqual(pivot, func(s segment) bool {
		gap.End = s.Start
		return false
	})
	return gap
}

// IsSuperseded reports whether every key of shard is known to belong to other
// shards of a higher generation.
func (t *Table) IsSuperseded(shard *pb.Shard) bool {
	if ids.ShardID(shard.Id) == ids.SystemShard {
		return false
	}
	superseded := true
	t.current.Load().visitSegments(shard.Range(), func(s segment) bool {
		owner := s.route.GetShard()
		superseded = owner.GetId() != shard.Id && owner.GetGeneration() > shard.Generation
		return superseded
	})
	return superseded
}

// Update adopts route for each key for which it is newer than the known route,
// and reports whether there was such a key. Newer means a higher generation, or
// the same descriptor with a higher term or with the term's first known leader.
func (t *Table) Update(route *pb.Route) bool {
	return t.mayBeNewer(route) && t.adoptRoute(route)
}

// UpdateWithCopy is Update for a route that aliases a network buffer, which the table must not retain.
func (t *Table) UpdateWithCopy(route *pb.Route) bool {
	if !t.mayBeNewer(route) {
		return false
	}
	copied := route.CloneVT()
	for index, address := range copied.Addresses {
		copied.Addresses[index] = strings.Clone(address) // CloneVT shares strings.
	}
	return t.adoptRoute(copied)
}

// mayBeNewer takes no lock, because most updates repeat what is known.
func (t *Table) mayBeNewer(route *pb.Route) bool {
	if route.GetShard() == nil {
		return false
	}
	known := t.Get(route.Shard.ShardID())
	return known == nil || isNewer(route, known)
}

func (t *Table) adoptRoute(route *pb.Route) bool {
	id := ids.ShardID(route.Shard.Id)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known := t.draft.getRoute(id); known != nil {
		if !isNewer(route, known) {
			return false
		}
		route = inheritLeader(route, known)
	}
	if id == ids.SystemShard {
		t.draft.shards.ReplaceOrInsert(shardEntry{id: id, route: route})
	} else if !t.draft.claimKeys(route) {
		return false
	}
	t.recoveryEpoch.Store(max(t.recoveryEpoch.Load(), route.Shard.Generation/ids.RecoveryEpochStride))
	t.publishDraft()
	return true
}

// GetRecoveryEpoch returns the epoch of the last `shard recover` from which any adopted route descends, or zero.
func (t *Table) GetRecoveryEpoch() uint64 { return t.recoveryEpoch.Load() }

func (t *Table) publishDraft() {
	next := &index{segments: t.draft.segments.Clone(), shards: t.draft.shards.Clone()}
	if count := next.segments.Len(); 0 < count && count <= maxListedSegments {
		next.listed = make([]segment, 0, count)
		next.segments.Ascend(func(s segment) bool {
			next.listed = append(next.listed, s)
			return true
		})
	}
	t.current.Store(next)
}

func isNewer(route, known *pb.Route) bool {
	switch {
	case route.Shard.Generation != known.Shard.Generation:
		return route.Shard.Generation > known.Shard.Generation
	case route.Shard.Id != known.Shard.Id:
		return false
	case route.Term != known.Term:
		return route.Term > known.Term
	default:
		return known.LeaderNodeId == 0 && route.LeaderNodeId != 0
	}
}

// inheritLeader carries a leader hint across a membership change of one shard.
// The hint keeps its own term, so that any later leader replaces it.
func inheritLeader(route, known *pb.Route) *pb.Route {
	if route.LeaderNodeId != 0 || route.Shard.Generation == known.Shard.Generation ||
		!slices.ContainsFunc(route.Shard.Replicas, func(r *pb.Replica) bool { return r.NodeId == known.LeaderNodeId }) {
		return route
	}
	return &pb.Route{Shard: route.Shard, Addresses: route.Addresses, LeaderNodeId: known.LeaderNodeId, Term: known.Term}
}

func (x *index) getRoute(id ids.ShardID) *pb.Route {
	entry, _ := x.shards.Get(shardEntry{id: id})
	return entry.route
}

// findSegment returns the segment that contains key, or the zero segment.
func (x *index) findSegment(key []byte) (found segment) {
	x.segments.DescendLessOrEqual(segment{Range: keys.Range{Start: key}}, func(s segment) bool {
		if len(s.End) == 0 || bytes.Compare(key, s.End) < 0 {
			found = s
		}
		return false
	})
	return found
}

// visitSegments visits, in key order, the segments that overlap span and the
// gaps between them, which have a nil route, until visit returns false.
func (x *index) visitSegments(span keys.Range, visit func(segment) bool) {
	first := x.findSegment(span.Start)
	if first.route == nil {
		first.Start = span.Start
	}
	next, finished := span.Start, false
	x.segments.AscendGreaterOrEqual(first, func(s segment) bool {
		if !s.Overlaps(span) {
			return false
		}
		hasGap := bytes.Compare(next, s.Start) < 0
		finished = hasGap && !visit(segment{Range: keys.Range{Start: next, End: s.Start}}) || !visit(s) || len(s.End) == 0
		next = s.End
		return !finished
	})
	if !finished && span.Contains(next) {
		visit(segment{Range: keys.Range{Start: next, End: span.End}})
	}
}

// claimKeys gives route every key of its range that has no newer route.
func (x *index) claimKeys(route *pb.Route) bool {
	span := route.Shard.Range()
	var displaced []segment
	x.visitSegments(span, func(s segment) bool {
		// Update has already compared two routes of the same shard.
		if s.route == nil || s.route.Shard.Id == route.Shard.Id || isNewer(route, s.route) {
			displaced = append(displaced, s)
		}
		return true
	})
	var claimed []keys.Range
	for _, old := range displaced {
		part := old.Intersect(span)
		if old.route != nil {
			x.removeRange(old, part)
		}
		if last := len(claimed) - 1; last >= 0 && bytes.Equal(claimed[last].End, part.Start) {
			claimed[last].End = part.End
		} else {
			claimed = append(claimed, part)
		}
	}
	for _, part := range claimed {
		x.insertSegment(segment{part, route})
	}
	return len(claimed) > 0
}

// removeRange removes part from old and keeps the keys on either side of it.
func (x *index) removeRange(old segment, part keys.Range) {
	x.segments.Delete(old)
	x.addSegmentCount(old.route, -1)
	if !bytes.Equal(old.Start, part.Start) {
		x.insertSegment(segment{keys.Range{Start: old.Start, End: part.Start}, old.route})
	}
	if !bytes.Equal(old.End, part.End) {
		x.insertSegment(segment{keys.Range{Start: part.End, End: old.End}, old.route})
	}
}

func (x *index) insertSegment(s segment) {
	x.segments.ReplaceOrInsert(s)
	x.addSegmentCount(s.route, 1)
}

func (x *index) addSegmentCount(route *pb.Route, delta int) {
	entry := shardEntry{id: ids.ShardID(route.Shard.Id), route: route}
	previous, _ := x.shards.Get(entry)
	if entry.segmentCount = previous.segmentCount + delta; entry.segmentCount == 0 {
		x.shards.Delete(entry)
	} else {
		x.shards.ReplaceOrInsert(entry)
	}
}
