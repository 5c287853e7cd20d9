package watch

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// The queries of a feed that is current are apart, so that each reply serves many entries. The interval grows
	// with the work of the last reply. Another node's replica may serve many feeds, and so is asked less often.
	minLocalInterval, minRemoteInterval, maxFollowInterval = time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond
	intervalPerResponse, intervalPerRange                  = 20 * time.Microsecond, time.Microsecond
	// maxNodeIDs bounds position.nodeIDs.
	maxNodeIDs = 12
)

type feedKey struct {
	shard ids.ShardID
	kind  peerpb.WatchQuery_Kind
}

// feed polls for a group of subscriptions. While it exists, it has one query in flight or scheduled.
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

	// The query in flight is for the oldest position of first, and went to node at sendTime. subscriptions had earlierCount elements then.
	query                    *peerpb.WatchQuery
	first                    *subscription
	node                     ids.NodeID
	sendTime                 time.Duration
	earlierCount             int
	cancelTimer, cancelHedge func()
	// hedgeIDs are those of the copies of query that went to other nodes.
	hedgeIDs []uint64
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

func (f *feed) sendQuery() {
	h := f.hub
	f.removeDeparted()
	// One member stands for the others in the search for a source.
	if !slices.ContainsFunc(f.subscriptions, func(s *subscription) bool { return s.positions.getOldest().index <= f.current.index }) {
		f.releaseMembers(1)
	}
	if len(f.subscriptions) == 0 {
		delete(h.feeds, f.feedKey)
		return
	}
	// Followers of the log's end all need the oldest position. The others take turns.
	if f.first = f.subscriptions[0]; f.kind == peerpb.WatchQuery_KIND_FOLLOW {
		if !f.isSorted {
			slices.SortStableFunc(f.subscriptions, func(a, b *subscription) int { return bytes.Compare(a.positions[0].Start, b.positions[0].Start) })
			f.isSorted = true
		}
		f.first = slices.MinFunc(f.subscriptions, func(a, b *subscription) int {
			return cmp.Compare(a.positions.getOldest().index, b.positions.getOldest().index)
		})
	}
	oldest := f.first.positions.getOldest()
	if f.node = f.first.search.selectNode(f.listCandidates(oldest)); f.node == 0 {
		f.endSearchPass(oldest)
		return
	}
	query := &peerpb.WatchQuery{Id: h.Runtime.Uint64(), Kind: f.kind, Key: oldest.Start, AfterIndex: uint64(oldest.index)}
	if !query.IsStart() {
		for _, s := range f.subscriptions {
			oldest.Range = oldest.Extend(s.positions.getRange())
		}
	}
	if len(f.current.cohorts) > 0 {
		oldest.Range = oldest.Extend(f.current.Range)
	}
	query.Start, query.End = oldest.Start, oldest.End
	h.queries[query.Id], f.query, f.sendTime, f.earlierCount = sentQuery{f, f.node}, query, h.Runtime.Elapsed(), len(f.subscriptions)
	failQuery := func() { h.ReceiveReply(&peerpb.WatchReply{Id: query.Id}) }
	if f.cancelTimer = h.Runtime.After(h.QueryTimeout, failQuery); !h.SendQuery(f.node, query) {
		failQuery()
	} else if f.kind == peerpb.WatchQuery_KIND_FOLLOW {
		f.cancelHedge = h.postAfter(f.source.getHedgeDelay(), func() { f.hedgeQuery(query, oldest) })
	}
}

// endQuery makes the hub ignore further replies to the query in flight.
func (f *feed) endQuery() {
	for _, id := range f.hedgeIDs {
		delete(f.hub.queries, id)
	}
	delete(f.hub.queries, f.query.Id)
	f.hedgeIDs = nil
	f.cancelTimer()
	f.cancelHedge()
}

func (f *feed) endSearchPass(oldest position) {
	delay, isLost := f.first.search.endPass(f.hub.Runtime.Elapsed())
	if isLost {
		f.first.watcher.fail(status.Errorf(codes.OutOfRange,
			"the cursor is too old: the changes of %v since it are no longer kept, or their shard was lost; start a new watch", oldest.Range))
	}
	f.rotateFirst()
	f.hub.postAfter(delay, f.sendQuery)
}

// rotateFirst gives the other subscriptions their turns.
func (f *feed) rotateFirst() {
	if index := slices.Index(f.subscriptions, f.first); index >= 0 {
		f.subscriptions = append(slices.Delete(f.subscriptions, index, index+1), f.first)
	}
}

func (f *feed) receiveReply(node ids.NodeID, reply *peerpb.WatchReply) {
	h, now := f.hub, f.hub.Runtime.Elapsed()
	changes := &h.changes
	defer changes.releaseReply()
	isServed := reply.Status == peerpb.WatchReply_STATUS_SERVED && changes.indexReply(reply)
	if !isServed && node != f.node {
		return
	}
	if f.endQuery(); !isServed {
		f.first.search.recordFailure(f.node, reply.Status, now)
		f.sendQuery()
		return
	}
	if f.source.setNode(node, now); f.kind == peerpb.WatchQuery_KIND_FOLLOW {
		f.source.recordQueryDuration(now - f.sendTime)
	}
	f.first.search, h.responseCount = sourceSearch{}, 0
	f.applyReply(changes, now)
	if f.removeDeparted(); f.kind != peerpb.WatchQuery_KIND_FOLLOW {
		f.rotateFirst()
	}
	if reply.IsCurrent && f.first.feed == f && reply.Shard.ShardID() == f.shard && !f.query.IsStart() {
		f.reviewSource(reply.Shard, ids.Timestamp(reply.LogTimeMicros), now)
		if delay := f.sendTime + f.getQueryInterval(h.responseCount) - now; delay > 0 {
			h.postAfter(delay, f.sendQuery)
			return
		}
	}
	f.sendQuery()
}

func (f *feed) getQueryInterval(responseCount int) time.Duration {
	minInterval := minRemoteInterval
	if f.source.node == f.hub.Self {
		minInterval = minLocalInterval
	}
	interval := time.Duration(responseCount)*intervalPerResponse + time.Duration(len(f.subscriptions)+len(f.current.cohorts))*intervalPerRange
	return min(max(interval, minInterval), maxFollowInterval)
}

// applyReply advances every subscription that changes covers.
func (f *feed) applyReply(changes *changeBatch, now time.Duration) {
	if changes.Shard.ShardID() != f.shard || !changes.covered.Covers(f.current.Range) {
		f.releaseMembers(math.MaxInt)
	} else if len(f.current.cohorts) > 0 && f.current.index <= ids.Index(changes.ThroughIndex) {
		f.current.applyChanges(f.hub, changes, now)
	}
	apply, subscriptions := f.applyChanges, f.subscriptions
	if f.query.IsStart() { // The index may precede a write that was acknowledged before a later watch opened.
		apply, subscriptions = f.applyStart, subscriptions[:f.earlierCount]
	}
	for _, s := range subscriptions {
		if s.feed == f {
			apply(s, changes)
			s.watcher.joinSubscriptions()
			s.watcher.respond(now)
		}
	}
	if f.kind == peerpb.WatchQuery_KIND_FOLLOW && changes.IsCurrent {
		f.subscriptions = slices.DeleteFunc(f.subscriptions, func(s *subscription) bool {
			// One that has left the feed and returned is listed twice.
			return s.feed != f || s.cohort != nil || s.positions[0].index == ids.Index(changes.ThroughIndex) && f.current.tryAdd(s)
		})
	}
}

func (f *feed) applyStart(s *subscription, changes *changeBatch) {
	last := len(s.positions) - 1
	unstarted := s.positions[last]
	started := position{Range: unstarted.Intersect(changes.covered), index: ids.Index(changes.ThroughIndex), nodeIDs: changes.memberIDs}
	if !started.Covers(unstarted.Range) && bytes.Equal(started.End, f.query.End) {
		started.End = keys.Partition(started.End) // Another watcher's range may end inside a partition.
	}
	if !started.Contains(unstarted.Start) || !s.watcher.addEvents(changes.selectEvents(positions{{Range: started.Range}})) {
		return
	}
	if s.positions[last] = started; !started.Covers(unstarted.Range) {
		s.positions = append(s.positions, position{Range: keys.Range{Start: started.End, End: unstarted.End}})
		// The pages of one partition follow the log together, once all have been read.
		if !keys.IsPartitionBoundary(started.End) {
			return
		}
		s.splitAt(started.End).joinFirstFeed()
	}
	if len(s.positions) == 1 { // Earlier pages are older than this one.
		s.progress = changes.getProgress()
	}
	f.hub.assignFeed(s, feedKey{changes.Shard.ShardID(), peerpb.WatchQuery_KIND_CATCH_UP})
}

func (f *feed) applyChanges(s *subscription, changes *changeBatch) {
	h, shard, through := f.hub, changes.Shard.Range(), ids.Index(changes.ThroughIndex)
	inside, isCovered := s.positions, changes.covered.Covers(s.positions.getRange())
	if !isCovered {
		if inside = inside.intersect(shard); len(inside) == 0 || !changes.covered.Covers(inside.getRange()) {
			return
		}
	}
	if index := inside.getOldest().index; index < ids.Index(f.query.AfterIndex) || index > through || !s.watcher.addEvents(changes.selectEvents(inside)) {
		return
	}
	// The keys of other shards stay with this feed, for a later query.
	if whole := s.positions.getRange(); !isCovered && len(shard.End) > 0 && whole.Contains(shard.End) {
		h.assignFeed(s.splitAt(shard.End), f.feedKey)
	}
	if !isCovered && !shard.Contains(s.positions[0].Start) {
		s = s.splitAt(shard.Start)
	}
	s.positions, s.progress, s.search = changes.advancePositions(s.positions), maxProgress(s.progress, changes.getProgress()), sourceSearch{}

	next := feedKey{changes.Shard.ShardID(), peerpb.WatchQuery_KIND_FOLLOW}
	// A feed that waits for a later entry would leave s without the changes in between.
	if following := h.feeds[next]; f.kind != next.kind && (!changes.IsCurrent || following != nil && following.query.GetAfterIndex() > uint64(through)) {
		next.kind = f.kind
	}
	h.assignFeed(s, next)
}
