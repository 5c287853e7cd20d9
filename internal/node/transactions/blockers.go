package transactions

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

const (
	// An attempt whose lock blocks a request at maxLockAge is aborted, unless it has committed.
	// That takes two commits, so an abandoned lock delays others by less than 2 s.
	maxLockAge = time.Second
	// A lock of maxClaimedLockAge has outlasted its resolution, unless that has only just begun.
	maxClaimedLockAge = 2 * time.Second
	// A blocker outlasts the wait of its last call, so that the retry learns how long the resolution has taken.
	blockerRetention = 2 * admission.MaxWait
	// resubscribeInterval bounds the extra wait when a split or a snapshot replaces the table that would report the release.
	resubscribeInterval = 20 * time.Millisecond
	// A write can meet a lock that the replica has yet to apply. It runs again after unappliedDelay.
	unappliedDelay = time.Millisecond
)

// blocker is an intent for whose release calls wait.
type blocker struct {
	holder      *pb.LockHolder
	suspensions []*suspension
	// From resolveTime on, the waiter does not rely on the intent's coordinator. The blocker is removed at endTime.
	resolveTime, endTime time.Duration
	// oldTime is when the lock reaches maxClaimedLockAge, and isOld is set once its waiters have dropped their claims.
	oldTime time.Duration
	isOld   bool
	// resolutionStart is zero until the first resolution.
	resolutionStart time.Duration
	isResolving     bool
	// sweepOnce is set if a request has met more locks than one failure names. The first resolution among its blockers calls it.
	sweepOnce func()
	// isDiskFull is set if the last resolution failed for lack of disk space.
	isDiskFull bool
	// At compactionLength, suspensions drops those that have ended.
	compactionLength int
	cancelTimer      func()
}

func (w *LockWaiter) awaitRelease(holder *pb.LockHolder, waiting *suspension, sweepOnce func()) *blocker {
	b, now := w.blockers[getHolderKey(holder)], w.sender.Runtime.Elapsed()
	if b == nil {
		age := w.measureLockAge(holder)
		b = &blocker{holder: holder, resolveTime: now + maxLockAge - age, oldTime: now + maxClaimedLockAge - age, isOld: age >= maxClaimedLockAge}
		w.blockers[getHolderKey(holder)] = b
		w.subscribeToRelease(b)
	}
	if b.addSuspension(waiting); b.resolutionStart == 0 && b.sweepOnce == nil {
		b.sweepOnce = sweepOnce
	}
	b.endTime = now + blockerRetention
	if c := waiting.call; !c.mayHoldLocks() {
		b.resolveTime = min(b.resolveTime, c.startTime+maxLockAge)
	} else if attempt := c.getAttempt(); attempt != nil && attempt.ComparePriority(holder.Attempt) < 0 { // The wait could close a cycle.
		// The holders of a shared lock usually finish by themselves, and one waiter would abort them all.
		if b.resolveTime = min(b.resolveTime, now+resubscribeInterval); waiting.remainingCount == 1 {
			b.resolveTime = now
		}
	}
	w.resolveIfDue(b)
	return b
}

// measureLockAge does not count the attempt's wait for the lock, or each of a long queue would be aborted as soon as it has the key.
func (w *LockWaiter) measureLockAge(holder *pb.LockHolder) time.Duration {
	intent := w.findIntent(holder)
	if intent == nil {
		return 0
	}
	return measureIntentAge(intent, w.sender.GetClusterTime())
}

func measureIntentAge(intent *statepb.TxnIntent, now ids.Timestamp) time.Duration {
	return max(now.Sub(max(intent.Attempt.StartTime(), ids.Timestamp(intent.LogTimeMicros))), 0)
}

// findIntent returns nil unless the node leads the shard of holder, and has applied its prepare.
func (w *LockWaiter) findIntent(holder *pb.LockHolder) *statepb.TxnIntent {
	return w.sender.FindTable(holder.Participant.Key).GetTable().FindIntent(holder.Participant.Key, holder.Attempt.ID())
}

// addSuspension keeps the list within twice the calls that wait at once, however long the lock stays.
func (b *blocker) addSuspension(added *suspension) {
	if len(b.suspensions) > b.compactionLength {
		b.suspensions = slices.DeleteFunc(b.suspensions, func(s *suspension) bool { return s.call == nil })
		b.compactionLength = 2 * len(b.suspensions)
	}
	b.suspensions = append(b.suspensions, added)
}

func (b *blocker) isRemoved() bool { return b.suspensions == nil }

// mayStay reports whether the lock's home may be unavailable.
func (b *blocker) mayStay() bool { return b.isOld && !b.isRemoved() }

func (w *LockWaiter) dropClaimsIfOld(b *blocker) {
	if b.isOld || w.sender.Runtime.Elapsed() < b.oldTime {
		return
	}
	b.isOld = true
	for _, waiting := range b.suspensions {
		if waiting.call != nil {
			w.updateClaims(waiting.call)
		}
	}
}

func (w *LockWaiter) subscribeToRelease(b *blocker) {
	remove := func() { w.removeBlocker(b) }
	table := w.sender.FindTable(b.holder.Participant.Key)
	if table == nil || !table.Subscribe(b.holder, func() { w.sender.queue.Post(remove) }) {
		b.cancelTimer = w.sender.postAfter(unappliedDelay, remove)
		return
	}
	b.cancelTimer = w.sender.postAfter(resubscribeInterval, func() {
		switch {
		case b.isRemoved():
		case w.sender.Runtime.Elapsed() > b.endTime:
			remove()
		default:
			w.subscribeToRelease(b)
			w.resolveIfDue(b)
			w.dropClaimsIfOld(b)
		}
	})
}

func (w *LockWaiter) resolveIfDue(b *blocker) {
	if b.isResolving || w.sender.Runtime.Elapsed() < b.resolveTime {
		return
	}
	if b.resolutionStart == 0 && b.sweepOnce != nil {
		b.sweepOnce()
	}
	b.isResolving, b.resolutionStart = true, cmp.Or(b.resolutionStart, w.sender.Runtime.Elapsed())
	w.sender.resolveHolder(b.holder, func(response *pb.Response) {
		b.isResolving, b.isDiskFull = false, response.Failure.GetReason() == pb.Failure_REASON_DISK_FULL
		if isApplied(response) {
			w.removeBlocker(b)
		}
	})
}

// removeBlocker may be called more than once.
func (w *LockWaiter) removeBlocker(b *blocker) {
	if !b.isRemoved() {
		b.cancelTimer()
		delete(w.blockers, getHolderKey(b.holder))
		w.resumeCalls(b.suspensions)
		b.suspensions = nil
	}
}
