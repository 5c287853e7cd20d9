package gateway

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node/transactions"
)

// A request waits for a lock on the leader's node, which sees the release. If it kept its credit
// meanwhile, the waiters of one key would hold back their whole flow, and with it the commit that frees them.

// waitForLocks takes a response that names lock holders, and reports whether the call will get another.
func (c *call) waitForLocks(locked *pb.Response) bool {
	waiter := c.gateway.Transactions.LockWaiter
	if !waiter.CanWait(c.Request(), c.responder) {
		return false
	}
	waiter.AddLockedCall(c.detachFromBatch().describeForLockWaiter(), locked)
	return true
}

func (c *call) describeForLockWaiter() transactions.Call {
	return transactions.Call{
		Request: c.Request(), Deadline: c.GetDeadline(), Origin: c.responder, Respond: c.sendResponse, HasRoom: c.hasRoom, ReportWait: c.reportWait,
	}
}

// waitObserver is a Responder that counts the requests in flight, but not those that wait for a lock. ReportWait must not block.
type waitObserver interface{ ReportWait(requestID uint64) }

func (c *call) reportWait() {
	responder := c.responder
	for inDoubt, isWrapped := responder.(inDoubtResponder); isWrapped; inDoubt, isWrapped = responder.(inDoubtResponder) {
		responder = inDoubt.next
	}
	if observer, isObserver := responder.(waitObserver); isObserver {
		observer.ReportWait(c.ID)
	}
}

// lockWaits has the IDs of those of a forward's requests that have met a lock, or have changed their class.
type lockWaits struct {
	requestIDs    []uint32
	reportedCount int
}

func (w *lockWaits) isWaiting(requestID uint64) bool {
	return slices.Contains(w.requestIDs, uint32(requestID))
}

func (w *lockWaits) takeUnreported() (requestIDs []uint32) {
	requestIDs, w.reportedCount = w.requestIDs[w.reportedCount:], len(w.requestIDs)
	return requestIDs
}

// ReportWait implements waitObserver.
func (c *replyCollector) ReportWait(requestID uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lockWaits.isWaiting(requestID) {
		return
	}
	c.lockWaits.requestIDs, c.remaining = append(c.lockWaits.requestIDs, uint32(requestID)), c.remaining-1
	c.scheduleFlushLocked()
}

// markWaiting returns the unanswered calls among requestIDs.
func (f *forward) markWaiting(requestIDs []uint32) (waiting []*call) {
	for _, id := range requestIDs {
		if f.isWaiting == nil {
			f.isWaiting = make([]bool, len(f.calls))
		}
		if int(id) < len(f.calls) {
			f.returnCreditOnce(int(id))
			f.isWaiting[id] = true
			if c, isPending := f.calls[id].(*call); isPending {
				waiting = append(waiting, c)
			}
		}
	}
	return waiting
}

func (f *forward) returnCreditOnce(index int) {
	if f.isWaiting == nil || !f.isWaiting[index] {
		f.returnCredit(f.calls[index])
	}
}
