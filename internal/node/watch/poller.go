package watch

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// The queries of a feed that is current are apart, so that each reply serves many entries. The interval grows
	// with the work of the last reply. Another node's replica may serve many feeds, and so is asked less often.
	minLocalInterval, minRemoteInterval, maxFollowInterval = time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond
	intervalPerResponse, intervalPerRange                  = 20 * time.Microsecond, time.Microsecond
)

// poller has one query of its feed in flight or scheduled, while it is active.
type poller struct {
	feed *feed
	// compare puts first the subscription that a poller of a catch-up feed serves.
	compare func(a, b *subscription) int
	// servesRetries means that it takes the subscriptions that no node has served in a pass, which the others skip.
	servesRetries bool
	isActive      bool
	// first is the subscription for whose oldest position the poller searches a source, or nil.
	first *subscription
	// slots is set while the search of a start has one.
	slots *startSlots
	// These describe the last served reply.
	replyBytes int
	isBehind   bool
}

// newPollers gives a catch-up feed a poller for each thing that must not wait for the others.
func newPollers(f *feed) []*poller {
	if f.kind != peerpb.WatchQuery_KIND_CATCH_UP {
		return []*poller{{feed: f}}
	}
	return []*poller{
		// The oldest collects the others as it passes them, so that they share its reads.
		{feed: f, compare: compareIndexes},
		// The newest is soonest done.
		{feed: f, compare: func(a, b *subscription) int { return compareIndexes(b, a) }},
		// Those between get responses in turn.
		{feed: f, compare: func(a, b *subscription) int { return cmp.Compare(a.sequence, b.sequence) }},
		{feed: f, compare: func(a, b *subscription) int { return cmp.Compare(a.retryTime, b.retryTime) }, servesRetries: true},
	}
}

func (p *poller) wake() {
	if !p.isActive {
		p.isActive = true
		p.feed.hub.queue.Post(p.poll)
	}
}

// poll asks for the next reply, or deactivates the poller.
func (p *poller) poll() {
	f, h := p.feed, p.feed.hub
	switch f.removeDeparted(); {
	case f.kind == peerpb.WatchQuery_KIND_FOLLOW:
		p.first = f.selectFollower()
	case p.first == nil || p.first.feed != f:
		p.first = p.selectSubscription()
	}
	switch {
	case p.first == nil:
		p.isActive = false
		p.releaseStartSlot()
		if len(f.subscriptions) == 0 && h.feeds[f.feedKey] == f && !slices.ContainsFunc(f.pollers, func(other *poller) bool { return other.isActive }) {
			delete(h.feeds, f.feedKey)
		}
	case p.first.getIndex() == 0 && !p.acquireStartSlot():
	case f.kind == peerpb.WatchQuery_KIND_START || f.kind == peerpb.WatchQuery_KIND_FOLLOW && !p.isBehind,
		p.slots != nil && p.slots.isStalled:
		p.sendQuery(0)
	default:
		h.reads.enqueue(p)
	}
}

// selectSubscription returns nil if the feed has none for this poller.
func (p *poller) selectSubscription() (selected *subscription) {
	f := p.feed
	if p.compare == nil && len(f.subscriptions) > 0 {
		return f.subscriptions[0]
	}
	// The reply for one subscription usually serves all with its index.
	busyIndexes, now := make([]ids.Index, 0, 4), f.hub.Runtime.Elapsed()
	for _, other := range f.pollers {
		if other.first != nil && other.first.feed == f && !other.servesRetries && !p.servesRetries {
			busyIndexes = append(busyIndexes, other.first.getIndex())
		}
	}
	for _, s := range f.subscriptions {
		if (s.retryTime != 0) == p.servesRetries && s.retryTime <= now && (selected == nil || p.compare(s, selected) < 0) && !slices.Contains(busyIndexes, s.getIndex()) {
			selected = s
		}
	}
	return selected
}

// pollAfter ends the search for first.
func (p *poller) pollAfter(delay time.Duration) {
	p.releaseStartSlot()
	if p.first = nil; delay > 0 {
		p.feed.hub.postAfter(delay, p.poll)
	} else {
		p.feed.hub.queue.Post(p.poll)
	}
	p.feed.wakePollers()
}

// endSearchPass follows the failure of every candidate for first.
func (p *poller) endSearchPass() {
	f, h, s, now := p.feed, p.feed.hub, p.first, p.feed.hub.Runtime.Elapsed()
	isTruncated := s.search.isTruncated
	delay, isLost := s.search.endPass(now)
	switch {
	case isLost:
		s.watcher.fail(status.Errorf(codes.OutOfRange,
			"the cursor is too old: the changes of %v since it are no longer kept, or their shard was lost; start a new watch", s.positions.getOldest().Range))
		delay = 0
	// The failure may be that of this position alone, so the feed's other subscriptions do not wait.
	case f.kind == peerpb.WatchQuery_KIND_CATCH_UP || f.kind == peerpb.WatchQuery_KIND_FOLLOW && isTruncated:
		h.assignFeed(s, feedKey{kind: peerpb.WatchQuery_KIND_CATCH_UP, shard: f.shard})
		h.postAfter(delay, s.feed.pollers[len(s.feed.pollers)-1].wake)
		s.retryTime, delay = now+delay, 0
	case f.kind == peerpb.WatchQuery_KIND_FOLLOW:
		if index := slices.Index(f.subscriptions, s); index >= 0 { // Another node may have the position of the next.
			f.subscriptions = append(slices.Delete(f.subscriptions, index, index+1), s)
		}
	}
	p.pollAfter(delay)
}

// receiveFailure takes the answer of the node that q went to, or an empty one.
func (p *poller) receiveFailure(q *query, reply *peerpb.WatchReply, now time.Duration) {
	f, s := p.feed, p.first
	switch {
	case s.feed != f || !q.IsStart() && s.getIndex() != ids.Index(q.AfterIndex): // Another reply has advanced it.
		p.pollAfter(0)
	case reply.Status == peerpb.WatchReply_STATUS_LOCKED:
		f.source.setNode(q.node, now)
		f.barrier, f.barrierSequence = reply.Barrier, q.sequence // With a new one for each retry, a busy range could starve the start.
		delay, _ := s.search.endPass(now)
		p.pollAfter(delay)
	case reply.Status == peerpb.WatchReply_STATUS_BEYOND_LOG:
		s.watcher.fail(status.Errorf(codes.OutOfRange,
			"the cursor is ahead of the log of %v: it is damaged, or the shard has returned to an earlier state; start a new watch", s.positions.getOldest().Range))
		p.pollAfter(0)
	default:
		if !q.hasTimedOut && now-q.sendTime >= f.hub.QueryTimeout/4 { // A timeout may mean a full link.
			p.slots.setStalled(true)
		}
		if s.search.recordFailure(q.node, reply.Status, now); f.kind == peerpb.WatchQuery_KIND_FOLLOW {
			f.separateChildren(s)
		}
		p.poll()
	}
}

// receiveChanges takes a served reply to q, which may have timed out.
func (p *poller) receiveChanges(q *query, node ids.NodeID, changes *changeBatch, now time.Duration) {
	f, h := p.feed, p.feed.hub
	p.replyBytes, f.replyDuration = len(changes.Events), now-q.sendTime
	p.isBehind, h.responseCount = !changes.IsCurrent && p.replyBytes >= minReservedBytes/2, 0
	p.slots.setStalled(false)
	if f.applyReply(q, changes, now); q.hasTimedOut {
		f.wakePollers()
		return
	}
	if f.source.setNode(node, now); f.kind == peerpb.WatchQuery_KIND_FOLLOW {
		f.source.recordQueryDuration(f.replyDuration)
	}
	var delay time.Duration
	switch p.first.search = (sourceSearch{}); {
	case q.IsStart():
		if p.replyBytes > 0 && !h.hasStartMemory() {
			delay = startMemoryDelay
		}
	case changes.IsCurrent && p.first.feed == f && changes.Shard.ShardID() == f.shard:
		f.reviewSource(changes.Shard, ids.Timestamp(changes.LogTimeMicros), now)
		delay = q.sendTime + f.getQueryInterval(h.responseCount) - now
	}
	p.pollAfter(delay)
}

func (f *feed) getQueryInterval(responseCount int) time.Duration {
	minInterval := minRemoteInterval
	if f.source.node == f.hub.Self {
		minInterval = minLocalInterval
	}
	interval := time.Duration(responseCount)*intervalPerResponse + time.Duration(len(f.subscriptions)+len(f.current.cohorts))*intervalPerRange
	return min(max(interval, minInterval), maxFollowInterval)
}
