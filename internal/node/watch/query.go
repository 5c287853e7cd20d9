package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// maxQueryTimeout bounds the timeout after a slow reply, and the time for which a late one is still applied.
const maxQueryTimeout = 20 * time.Second

// query is one question of a poller, which went to node at sendTime.
type query struct {
	*peerpb.WatchQuery
	poller   *poller
	node     ids.NodeID
	sendTime time.Duration
	// sequence is that of the last subscription that the reply can start.
	sequence      uint64
	reservedBytes int
	// hedgeIDs are those of the copies that went to other nodes.
	hedgeIDs                 []uint64
	cancelTimer, cancelHedge func()
	// hasTimedOut means that the poller has gone on. On a slow link, the late reply is still the first.
	hasTimedOut bool
}

type sentQuery struct {
	*query
	receiver ids.NodeID
}

// sendQuery asks the next candidate for the oldest position of first.
func (p *poller) sendQuery(reservedBytes int) {
	f, h, oldest := p.feed, p.feed.hub, p.first.positions.getOldest()
	node := p.first.search.selectNode(f.listCandidates(oldest))
	if node == 0 {
		p.endSearchPass()
		return
	}
	q := &query{
		WatchQuery: &peerpb.WatchQuery{Id: h.Runtime.Uint64(), Kind: f.kind, Key: oldest.Start, AfterIndex: uint64(oldest.index)},
		poller:     p, node: node, sendTime: h.Runtime.Elapsed(), reservedBytes: reservedBytes, cancelTimer: func() {}, cancelHedge: func() {},
	}
	if q.IsStart() {
		q.sequence = f.getStartSequence(p.first)
		q.Barrier = cmp.Or(f.barrier, &peerpb.WatchBarrier{})
	} else {
		oldest.Range = f.findQueryRange(oldest)
	}
	q.Start, q.End, f.afterIndex = oldest.Start, oldest.End, oldest.index
	h.queries[q.Id], h.reads.reservedBytes = sentQuery{q, node}, h.reads.reservedBytes+reservedBytes
	isFollowing := f.kind == peerpb.WatchQuery_KIND_FOLLOW
	if !isFollowing && h.probeIfSilent(node) || !h.SendQuery(node, q.WatchQuery) {
		q.ignoreReplies()
		h.queue.Post(func() { p.receiveFailure(q, &peerpb.WatchReply{}, h.Runtime.Elapsed()) })
		return
	}
	q.cancelTimer = h.postAfter(min(max(h.QueryTimeout, 2*f.replyDuration), maxQueryTimeout), q.handleTimeout)
	if isFollowing && reservedBytes == 0 {
		q.cancelHedge = h.postAfter(f.source.getHedgeDelay(), func() { q.sendHedges(oldest) })
	}
}

// findQueryRange covers the subscriptions that a reply from oldest on can probably reach.
func (f *feed) findQueryRange(oldest position) keys.Range {
	covered := oldest.Range
	for _, s := range f.subscriptions {
		if index := s.getIndex(); s.feed == f && (f.kind == peerpb.WatchQuery_KIND_FOLLOW || index >= oldest.index && index-oldest.index <= 2*f.indexSpan) {
			covered = covered.Extend(s.positions.getRange())
		}
	}
	if len(f.current.cohorts) > 0 {
		covered = covered.Extend(f.current.Range)
	}
	return covered
}

func (q *query) isAwaited() bool {
	_, isInFlight := q.poller.feed.hub.queries[q.Id]
	return isInFlight && !q.hasTimedOut
}

// sendHedges sends q, if it is still awaited, to the other candidates for oldest.
func (q *query) sendHedges(oldest position) {
	f, h := q.poller.feed, q.poller.feed.hub
	if !q.isAwaited() {
		return
	}
	oldest.Start = q.Key
	for _, node := range slices.Compact(slices.Sorted(slices.Values(f.listCandidates(oldest)))) {
		if node == 0 || node == q.node {
			continue
		}
		hedge := q.CloneVT()
		if hedge.Id = h.Runtime.Uint64(); h.SendQuery(node, hedge) {
			h.queries[hedge.Id], q.hedgeIDs = sentQuery{q, node}, append(q.hedgeIDs, hedge.Id)
		}
	}
}

func (q *query) releaseReservation() {
	q.poller.feed.hub.reads.reservedBytes -= q.reservedBytes
	q.reservedBytes = 0
}

// ignoreReplies may be called more than once.
func (q *query) ignoreReplies() {
	h := q.poller.feed.hub
	for _, id := range q.hedgeIDs {
		delete(h.queries, id)
	}
	delete(h.queries, q.Id)
	q.cancelTimer()
	q.cancelHedge()
	q.releaseReservation()
}

func (q *query) handleTimeout() {
	if h := q.poller.feed.hub; q.isAwaited() {
		if q.releaseReservation(); q.node != h.Self {
			h.silentNodes[q.node] = 0
		}
		q.hasTimedOut, q.cancelTimer = true, h.postAfter(maxQueryTimeout, q.ignoreReplies)
		q.poller.receiveFailure(q, &peerpb.WatchReply{}, h.Runtime.Elapsed())
	}
}

func (q *query) receiveReply(node ids.NodeID, reply *peerpb.WatchReply) {
	h := q.poller.feed.hub
	changes, now := &h.changes, h.Runtime.Elapsed()
	defer changes.releaseReply()
	if reply.Status == peerpb.WatchReply_STATUS_SERVED && changes.indexReply(reply) {
		q.ignoreReplies()
		q.poller.receiveChanges(q, node, changes, now)
	} else if node == q.node && !q.hasTimedOut {
		q.ignoreReplies()
		q.poller.receiveFailure(q, reply, now)
	}
}
