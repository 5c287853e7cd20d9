package replica

import (
	"math"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/changefeed"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// A start waits, as a read does, for the write intents that its range has at its read barrier and under
// its lease. Their transactions may have been acknowledged, and before the lease, later writes may have passed them.

const (
	// A replica holds a start until the first such intent has maxStartHold of age. Then the watcher's node asks again.
	maxStartHold = 20 * time.Millisecond
	// Existing records expire by log time, which stands still in an idle or unavailable shard.
	// A start waits while that is over maxLogTimeLag behind. Its renewal brings an entry.
	maxLogTimeLag = watchRenewalInterval + 100*time.Millisecond
)

func (w *watchQueries) requestLease(q *watchQuery) {
	if needed, isLeased := findLeasedRange(&w.replica.applied.Applied, q.WatchQuery); !isLeased {
		w.sendRenewal(&peerpb.WatchRenewal{AddsRange: true, Start: needed.Start, End: needed.End})
	}
}

// findLeasedRange returns the shard's part of query's range, and whether the lease covers that.
func findLeasedRange(applied *statemachine.Applied, query *peerpb.WatchQuery) (_ keys.Range, isLeased bool) {
	part := applied.Shard.Range().Intersect(keys.Range{Start: query.Start, End: query.End})
	return part, len(changefeed.ListRanges(applied.WatchLease, part).ListGaps(part)) == 0
}

// serveStart reports whether it has taken q.
func (w *watchQueries) serveStart(q *watchQuery) bool {
	r, applied := w.replica, &w.replica.applied
	part, isLeased := findLeasedRange(&applied.Applied, q.WatchQuery)
	if !isLeased || !q.isConfirmed || applied.IsFrozen() {
		return false
	}
	if q.Kind == peerpb.WatchQuery_KIND_START_WITH_RECORDS && applied.LogTime < min(applied.LatestExpiry, q.readTime.Add(-maxLogTimeLag)) {
		return false
	}
	isFirstCheck, now := q.barrier == nil, r.shared.Runtime.Elapsed()
	if isFirstCheck {
		if q.barrier = q.Barrier; q.barrier.GetShardId() != applied.Shard.Id { // The parents of a merge assign unrelated versions.
			q.barrier = &peerpb.WatchBarrier{ShardId: applied.Shard.Id, ThroughVersion: uint64(applied.LastVersion)}
		}
	}
	through := ids.Version(q.barrier.ThroughVersion)
	blockers := applied.Txns.FindPendingWrites(part, through, 1)
	if len(blockers) == 0 {
		r.applier.queue.Post(func() { w.readStart(q) })
		return true
	}
	if q.Barrier == nil { // Its sender would ask again with a new barrier, and so never start among overlapping locks.
		q.holdEnd = q.deadline
	} else if hold := maxStartHold - r.shared.Peers.ClusterTime().Sub(ids.Timestamp(blockers[0].LogTimeMicros)); isFirstCheck && hold > 0 {
		hold = min(hold, maxStartHold)
		q.holdEnd = now + hold
		r.shared.Runtime.After(hold, func() { r.post(func() {}) })
	}
	if now < q.holdEnd {
		return false
	}
	q.refuseLocked(applied.Txns.FindPendingWrites(part, through, math.MaxInt))
	return true
}

func (q *watchQuery) refuseLocked(blockers txntable.Blockers) {
	q.done(&peerpb.WatchReply{Status: peerpb.WatchReply_STATUS_LOCKED, Barrier: q.barrier, LockHolders: blockers.NewFailure().LockHolders})
}

// readStart runs on the apply queue, which has the state that matches a snapshot.
func (w *watchQueries) readStart(q *watchQuery) {
	a := w.replica.applier
	_, isLeased := findLeasedRange(&a.Applied, q.WatchQuery)
	reply := changefeed.NewReply(a.Shard, q.WatchQuery, a.Entry.Index)
	reply.CompleteBeforeMicros = int64(changefeed.GetCompleteBefore(&a.Applied, w.replica.shared.Host.GetClusterVersion()))
	if reply.LogTimeMicros, reply.IsCurrent = int64(a.LogTime), true; !isLeased || a.IsFrozen() {
		q.done(&peerpb.WatchReply{})
	} else if blockers := a.Txns.FindPostponingIntents(keys.Range{Start: reply.Start, End: reply.End}, a.LogTime); len(blockers) > 0 {
		q.refuseLocked(blockers) // Later entries would report writes that precede the start.
	} else if q.Kind == peerpb.WatchQuery_KIND_START {
		q.done(reply)
	} else if kv.CheckRestored(a.Txns, keys.Range{Start: reply.Start, End: reply.End}) != nil {
		q.done(&peerpb.WatchReply{}) // The records are half restored, so the start waits as for an unavailable shard.
	} else if snapshot, err := a.store.Snapshot(); err != nil {
		q.done(&peerpb.WatchReply{})
	} else {
		locks := a.Txns.Clone()
		w.submitCostlyRead(func() {
			defer snapshot.Close()
			snapshot.VisitsDeletions = true
			if blockers, err := changefeed.AddRecords(reply, snapshot, locks); err != nil {
				w.replica.handleStoreError(err)
				q.done(&peerpb.WatchReply{})
			} else if len(blockers) > 0 {
				q.refuseLocked(blockers)
			} else {
				q.done(reply)
			}
		})
	}
}
