package replica

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/changefeed"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

const (
	// watchRenewalInterval separates a replica's renewals, and so the entries of a watched shard that is idle.
	watchRenewalInterval = 400 * time.Millisecond
	// WatchQueryTimeout is the longest that a query waits. Its sender then tries another replica.
	WatchQueryTimeout = 3 * watchRenewalInterval
)

// watchQueries holds the queries that wait for a replica to apply entries. The Raft queue owns it.
type watchQueries struct {
	replica *Replica
	waiting []*watchQuery
	// The last renewal went to leaderID.
	leaderID    ids.ReplicaID
	nextRenewal time.Duration
	isTimerSet  bool
	flow        admission.Flow
	marks       changefeed.MarkHistory
}

type watchQuery struct {
	*peerpb.WatchQuery
	done     func(*peerpb.WatchReply)
	deadline time.Duration
	// isConfirmed means that the replica has applied all that was committed before the query.
	isConfirmed bool
	// readTime is the time with which a read would then have been served.
	readTime ids.Timestamp
	// A start waits for the intents of barrier, which is nil until it is confirmed and leased, until holdEnd.
	barrier *peerpb.WatchBarrier
	holdEnd time.Duration
}

// HasChangesAfter reports whether the shard's log has, or will have, the entry that follows index.
// isTruncated means that the log begins later.
func (r *Replica) HasChangesAfter(index ids.Index) (hasChanges, isTruncated bool) {
	first, _ := r.group.log.FirstIndex()
	cutover, isTruncated := ids.Index(r.applier.frozenIndex.Load()), uint64(index)+1 < first
	return !isTruncated && (cutover == 0 || index < cutover), isTruncated
}

// ServeWatchQuery calls done once, from any task.
func (r *Replica) ServeWatchQuery(query *peerpb.WatchQuery, done func(*peerpb.WatchReply)) {
	r.queue.Post(func() {
		q := &watchQuery{WatchQuery: query, done: done, deadline: r.shared.Runtime.Elapsed() + WatchQueryTimeout}
		// The position of a catch-up comes from a client, and may be one that the log will not reach.
		needsBarrier := q.IsStart() || q.Kind == peerpb.WatchQuery_KIND_CATCH_UP && ids.Index(q.AfterIndex) > r.applied.Entry.Index
		if r.closed || needsBarrier && !r.watches.requestBarrier(q) {
			done(&peerpb.WatchReply{})
			return
		}
		if r.watches.waiting = append(r.watches.waiting, q); q.IsStart() {
			r.watches.requestLease(q)
		}
	})
}

// requestBarrier reports whether the replica can get a read index for q.
func (w *watchQueries) requestBarrier(q *watchQuery) bool {
	r := w.replica
	barrier := func(index ids.Index) {
		if q.isConfirmed = index != 0; !q.isConfirmed {
			q.deadline = 0
		} else if r.leader != nil {
			q.readTime = r.leader.reads.getReadTime()
		} else if r.followerReads != nil {
			q.readTime = r.followerReads.readTime
		}
	}
	if r.leader != nil {
		r.wake()
		r.leader.reads.AddBarrier(barrier)
	} else if follower := r.getFollowerReads(); follower != nil {
		follower.AddBarrier(barrier)
	} else {
		return false
	}
	return true
}

func (w *watchQueries) sendRenewal(renewal *peerpb.WatchRenewal) {
	if r := w.replica; r.leader != nil {
		r.leader.lease.receiveRenewal(renewal)
		r.post(func() {}) // The leader may have had its turn in this batch.
	} else if r.group.leaderID != 0 {
		r.ExpectHeartbeat()
		r.group.send(r.group.leaderID, &peerpb.ReplicaMessage{WatchRenewal: renewal})
	}
}

func (w *watchQueries) advance() {
	if len(w.waiting) == 0 {
		return
	}
	r := w.replica
	now := r.shared.Runtime.Elapsed()
	if now >= w.nextRenewal || w.leaderID != r.group.leaderID {
		w.nextRenewal, w.leaderID = now+watchRenewalInterval, r.group.leaderID
		w.sendRenewal(&peerpb.WatchRenewal{})
	}
	w.waiting = slices.DeleteFunc(w.waiting, func(q *watchQuery) bool {
		switch {
		case q.IsStart() && w.serveStart(q) || !q.IsStart() && w.serveChanges(q):
		case now >= q.deadline || r.applied.IsFrozen():
			q.done(&peerpb.WatchReply{})
		default:
			return false
		}
		return true
	})
	if len(w.waiting) > 0 && !w.isTimerSet {
		w.isTimerSet = true
		r.shared.Runtime.After(w.nextRenewal-now, func() { r.post(func() { w.isTimerSet = false }) })
	}
}

// serveChanges reports whether it has taken q.
func (w *watchQueries) serveChanges(q *watchQuery) bool {
	r := w.replica
	source, after := changefeed.NewSource(&r.applied.Applied, r.group.log), ids.Index(q.AfterIndex)
	if after > source.Through && source.IsRunning && q.isConfirmed {
		q.done(&peerpb.WatchReply{Status: peerpb.WatchReply_STATUS_BEYOND_LOG})
		return true
	}
	if after > source.Through || after == source.Through && source.IsRunning && q.Kind == peerpb.WatchQuery_KIND_FOLLOW {
		return false
	}
	if source.IsRunning {
		source.CompleteBefore = changefeed.GetCompleteBefore(&r.applied.Applied, r.shared.Host.GetClusterVersion())
		w.marks.AddMark(source.Through, source.CompleteBefore)
	}
	source.Marks = w.marks
	if read := func() { q.done(source.ReadChanges(q.WatchQuery)) }; q.Kind == peerpb.WatchQuery_KIND_FOLLOW {
		r.shared.Runtime.Go(read)
	} else {
		w.submitCostlyRead(read)
	}
	return true
}

func (w *watchQueries) submitCostlyRead(read func()) {
	w.replica.shared.ReadSchedulers[costlyReads].Submit(&w.flow, func() (isDone bool) { read(); return true })
}

func (w *watchQueries) close() {
	for _, q := range w.waiting {
		q.done(&peerpb.WatchReply{})
	}
	w.waiting = nil
}

// DescribeRetainedLog returns what watches and the archive may need of the log, or nil. Only the done callback of Close may call it.
func (r *Replica) DescribeRetainedLog() *statepb.RetainedLog {
	return r.describeNeededLog(&r.applier.Applied)
}

func (r *Replica) describeNeededLog(applied *statemachine.Applied) *statepb.RetainedLog {
	if applied.WatchLease == nil && applied.Archive == nil {
		return nil
	}
	source := changefeed.NewSource(applied, nil)
	retained := &statepb.RetainedLog{
		SinceIndex: uint64(source.Since), ThroughIndex: uint64(min(source.Through, r.group.log.LastEntry().Index)),
		ExpiresAtMicros: applied.WatchLease.GetExpiresAtMicros(), Archive: applied.Archive, Shard: applied.Shard,
	}
	if retained.ThroughIndex == uint64(source.Through) {
		if retained.ChildIndex = uint64(source.ChildIndex); applied.Archive != nil {
			retained.Children = applied.ListChildren()
		}
	}
	return retained
}
