package watch

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// maxNodeIDs bounds position.nodeIDs.
const maxNodeIDs = 12

// feedKey has a range for a start, and otherwise a shard.
type feedKey struct {
	kind       peerpb.WatchQuery_Kind
	shard      ids.ShardID
	start, end string
}

// feed is a group of subscriptions that share replies. It exists while it has a subscription or an active poller.
type feed struct {
	hub *Hub
	feedKey
	// subscriptions may also have some that have left, until the next query.
	subscriptions []*subscription
	// isSorted means that subscriptions is in key order, in which those of one range share their selection of events.
	isSorted bool
	// current has further subscriptions, if the feed follows the end of the log.
	current cohortSet
	source  source
	pollers []*poller
	// afterIndex is that of the last query. The last reply covered indexSpan entries, and took replyDuration.
	afterIndex, indexSpan ids.Index
	replyDuration         time.Duration

	// barrier is set while the starts through barrierSequence wait for intents.
	barrier         *peerpb.WatchBarrier
	barrierSequence uint64
}

// assignFeed moves s to the feed with key.
func (h *Hub) assignFeed(s *subscription, key feedKey) {
	f := h.feeds[key]
	if f == nil {
		f = &feed{hub: h, feedKey: key, source: source{queryDuration: maxHedgeDelay}}
		if h.feeds[key], f.pollers = f, newPollers(f); s.feed != nil {
			f.source = s.feed.source
		}
	}
	if s.feed != f {
		h.lastSequence++
		s.feed, s.sequence, s.retryTime, f.subscriptions, f.isSorted = f, h.lastSequence, 0, append(f.subscriptions, s), false
		f.wakePollers()
	}
}

func (f *feed) wakePollers() {
	for _, p := range f.pollers {
		p.wake()
	}
}

func (f *feed) removeDeparted() {
	f.subscriptions = slices.DeleteFunc(f.subscriptions, func(s *subscription) bool { return s.feed != f })
}

// releaseMembers moves up to maxCount members of current to subscriptions.
func (f *feed) releaseMembers(maxCount int) {
	for range maxCount {
		s := f.current.removeLast()
		if s == nil {
			return
		}
		f.subscriptions, f.isSorted = append(f.subscriptions, s), false
	}
}

// selectFollower returns the oldest subscription, whose position all followers of the log's end need, or nil.
func (f *feed) selectFollower() *subscription {
	// One member stands for the others in the search for a source.
	if !slices.ContainsFunc(f.subscriptions, func(s *subscription) bool { return s.getIndex() <= f.current.index }) {
		f.releaseMembers(1)
	}
	if len(f.subscriptions) == 0 {
		return nil
	}
	if !f.isSorted {
		slices.SortStableFunc(f.subscriptions, func(a, b *subscription) int { return bytes.Compare(a.positions[0].Start, b.positions[0].Start) })
		f.isSorted = true
	}
	return slices.MinFunc(f.subscriptions, compareIndexes)
}

func compareIndexes(a, b *subscription) int { return cmp.Compare(a.getIndex(), b.getIndex()) }

// separateChildren moves the followers of a shard that has split to its children's feeds, so that an unavailable child delays only its own.
func (f *feed) separateChildren(failed *subscription) {
	if failed.findShard() <= f.shard {
		return
	}
	f.releaseMembers(math.MaxInt)
	for _, s := range f.subscriptions {
		if s.feed == f {
			f.hub.assignFeed(s, feedKey{kind: f.kind, shard: max(s.findShard(), f.shard)})
		}
	}
}

// applyReply advances every subscription that changes, the answer to q, covers.
func (f *feed) applyReply(q *query, changes *changeBatch, now time.Duration) {
	h, through := f.hub, ids.Index(changes.ThroughIndex)
	if q.IsStart() {
		f.applyStarts(q, changes, now)
		return
	}
	if changes.Shard.ShardID() != f.shard || !changes.covered.Covers(f.current.Range) {
		f.releaseMembers(math.MaxInt)
	} else if len(f.current.cohorts) > 0 && ids.Index(q.AfterIndex) <= f.current.index && f.current.index <= through {
		f.current.applyChanges(h, changes, now)
	}
	// A watcher may have thousands of subscriptions here, and each response takes time for all of them.
	for _, s := range f.subscriptions {
		if s.feed == f && f.applyChanges(s, ids.Index(q.AfterIndex), changes) && !s.watcher.hasAdvanced {
			s.watcher.hasAdvanced, h.advancedWatchers = true, append(h.advancedWatchers, s.watcher)
		}
	}
	for _, w := range h.advancedWatchers {
		w.hasAdvanced = false
		w.joinSubscriptions()
		w.respond(now)
	}
	clear(h.advancedWatchers)
	h.advancedWatchers, f.indexSpan = h.advancedWatchers[:0], through-ids.Index(q.AfterIndex)
	if f.kind == peerpb.WatchQuery_KIND_FOLLOW && changes.IsCurrent {
		f.subscriptions = slices.DeleteFunc(f.subscriptions, func(s *subscription) bool {
			// One that has left the feed and returned is listed twice.
			return s.feed != f || s.cohort != nil || s.positions[0].index == through && f.current.tryAdd(s)
		})
	}
}

// applyChanges reports whether changes, which follow the index after, have advanced s.
func (f *feed) applyChanges(s *subscription, after ids.Index, changes *changeBatch) bool {
	h, shard := f.hub, changes.Shard.Range()
	inside, isCovered := s.positions, changes.covered.Covers(s.positions.getRange())
	if !isCovered {
		if !changes.covered.Overlaps(inside.getRange()) {
			return false
		}
		if inside = inside.intersect(shard); len(inside) == 0 || !changes.covered.Covers(inside.getRange()) {
			return false
		}
	}
	if index := inside.getOldest().index; index < after || index > ids.Index(changes.ThroughIndex) || !s.watcher.addEvents(changes.selectEvents(inside)) {
		return false
	}
	// The keys of other shards stay with this feed, for a later query.
	if whole := s.positions.getRange(); !isCovered && len(shard.End) > 0 && whole.Contains(shard.End) {
		h.assignFeed(s.splitAt(shard.End), f.feedKey)
	}
	if !isCovered && !shard.Contains(s.positions[0].Start) {
		s = s.splitAt(shard.Start)
	}
	h.lastSequence++
	s.positions, s.progress = changes.advancePositions(s.positions), maxProgress(s.progress, changes.getProgress())
	s.search, s.retryTime, s.sequence = sourceSearch{}, 0, h.lastSequence
	if f.kind == peerpb.WatchQuery_KIND_FOLLOW {
		h.assignFeed(s, feedKey{kind: f.kind, shard: changes.Shard.ShardID()})
	} else {
		h.followIfCurrent(s, changes)
	}
	return true
}

// followIfCurrent assigns the next feed of s, which changes has advanced.
func (h *Hub) followIfCurrent(s *subscription, changes *changeBatch) {
	next, index := feedKey{kind: peerpb.WatchQuery_KIND_FOLLOW, shard: changes.Shard.ShardID()}, s.getIndex()
	// A feed that waits for a later entry would leave s without the changes in between.
	if following := h.feeds[next]; !changes.IsCurrent || index < ids.Index(changes.ThroughIndex) || following != nil && following.afterIndex > index {
		next.kind = peerpb.WatchQuery_KIND_CATCH_UP
	}
	h.assignFeed(s, next)
}
