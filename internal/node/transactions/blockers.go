package transactions

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
)

const (
	// An attempt that blocks a request at maxLockAge is aborted, unless it has committed.
	// That takes two commits, so an abandoned lock delays others by less than 2 s.
	maxLockAge = time.Second
	// resubscribeInterval bounds the extra wait when a split or a snapshot replaces the table that would report the release.
	resubscribeInterval = 20 * time.Millisecond
	// A write can meet a lock that the replica has yet to apply. It runs again after unappliedDelay.
	unappliedDelay = time.Millisecond
)

// blocker is an intent for whose release calls wait.
type blocker struct {
	holder      *pb.LockHolder
	suspensions []*suspension
	// From resolveTime on, the waiter does not rely on the intent's coordinator. No call waits beyond endTime.
	resolveTime, endTime time.Duration
	isResolving          bool
	cancelTimer          func()
}

func (w *LockWaiter) awaitRelease(holder *pb.LockHolder, waiting *suspension) {
	b, now := w.blockers[getHolderKey(holder)], w.sender.Runtime.Elapsed()
	if b == nil {
		age := max(w.sender.GetClusterTime().Sub(holder.Attempt.StartTime()), 0)
		b = &blocker{holder: holder, resolveTime: now + maxLockAge - age}
		w.blockers[getHolderKey(holder)] = b
		w.subscribeToRelease(b)
	}
	b.suspensions, b.endTime = append(b.suspensions, waiting), now+admission.MaxWait
	if mustAbort(waiting.call.Request.Txn.GetPhase(), holder.Attempt) {
		// The holders of a shared lock usually finish by themselves, and one waiter would abort them all.
		if b.resolveTime = min(b.resolveTime, now+resubscribeInterval); waiting.remainingCount == 1 {
			b.resolveTime = now
		}
	}
	w.resolveIfDue(b)
}

// mustAbort reports whether the wait of phase, which may be nil, for holder could close a cycle.
func mustAbort(phase *pb.TxnPhase, holder *pb.TxnAttempt) bool {
	mayHoldLocks := phase.GetKind() == pb.TxnPhase_KIND_PREPARE || phase.GetMinVersion() != 0
	return mayHoldLocks && phase.Attempt.ComparePriority(holder) < 0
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
		case b.suspensions == nil:
		case w.sender.Runtime.Elapsed() > b.endTime:
			remove()
		default:
			w.subscribeToRelease(b)
			w.resolveIfDue(b)
		}
	})
}

func (w *LockWaiter) resolveIfDue(b *blocker) {
	if b.isResolving || w.sender.Runtime.Elapsed() < b.resolveTime {
		return
	}
	b.isResolving = true
	w.sender.resolveHolder(b.holder, func(response *pb.Response) {
		if b.isResolving = false; isApplied(response) {
			w.removeBlocker(b)
		}
	})
}

// removeBlocker may be called more than once.
func (w *LockWaiter) removeBlocker(b *blocker) {
	if b.suspensions != nil {
		b.cancelTimer()
		delete(w.blockers, getHolderKey(b.holder))
		w.resumeCalls(b.suspensions)
		b.suspensions = nil
	}
}
