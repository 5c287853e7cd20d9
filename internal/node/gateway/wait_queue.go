package gateway

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// pollInterval covers changes of which no notice comes, such as those on other nodes.
const pollInterval = 20 * time.Millisecond

// waitQueue holds calls that have no leader to go to yet, and reads that have no room for their responses.
type waitQueue struct {
	gateway     *Gateway
	changeCount atomic.Uint64

	mu                   sync.Mutex
	calls                []replica.Call
	account              *budget.Account
	isTimerSet, isPosted bool
	closed               bool
}

// add queues calls. If isUrgent, their route may have changed already.
func (q *waitQueue) add(calls []replica.Call, isUrgent bool) {
	if len(calls) == 0 {
		return
	}
	q.mu.Lock()
	if !q.closed && q.account.HasRoom(0) {
		byteCount := len(calls) * admission.RequestOverheadBytes
		for _, c := range calls {
			byteCount += c.GetSize()
			q.calls = append(q.calls, c.(*call).detachFromBatch())
		}
		q.account.Add(byteCount)
		calls = nil
	}
	if isUrgent {
		q.postRetry()
	} else if !q.isTimerSet && !q.closed {
		q.isTimerSet = true
		q.gateway.Runtime.After(pollInterval, func() { q.retry(&q.isTimerSet) })
	}
	failure := admission.FullFailure
	if q.closed {
		failure = noLeader
	}
	q.mu.Unlock()
	for _, c := range calls {
		c.(*call).fail(pb.Outcome_OUTCOME_REJECTED, failure)
	}
}

func (q *waitQueue) notifyChange() {
	q.changeCount.Add(1)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.postRetry()
}

func (q *waitQueue) postRetry() {
	if len(q.calls) > 0 && !q.isPosted {
		q.isPosted = true
		q.gateway.Runtime.Go(func() { q.retry(&q.isPosted) })
	}
}

// retry dispatches every call again, and clears the flag that scheduled it.
func (q *waitQueue) retry(flag *bool) {
	q.mu.Lock()
	calls := q.calls
	q.calls, *flag = nil, false
	q.account.Add(-q.account.GetUsedBytes())
	q.mu.Unlock()
	now := q.gateway.Runtime.Elapsed()
	var deferred []replica.Call
	calls = slices.DeleteFunc(calls, func(element replica.Call) bool {
		switch c := element.(*call); {
		case !c.isDeferred || c.hasRoom():
			return false
		case now > c.GetDeadline().GetExpiry():
			c.fail(pb.Outcome_OUTCOME_REJECTED, admission.UnreadFailure)
		default:
			deferred = append(deferred, c)
		}
		return true
	})
	// The oldest calls, whose forwards were lost, are queued last.
	slices.SortStableFunc(calls, func(a, b replica.Call) int { return cmp.Compare(a.(*call).arrival, b.(*call).arrival) })
	// In one batch, the first child of a split would take the initial credit of all.
	for chunk := range slices.Chunk(calls, maxForwardCalls/4) {
		q.gateway.dispatch(chunk)
	}
	q.add(deferred, false)
}

func (q *waitQueue) close() {
	q.mu.Lock()
	calls := q.calls
	q.calls, q.closed = nil, true
	q.mu.Unlock()
	q.add(calls, false)
}
