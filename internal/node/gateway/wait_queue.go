package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/replica"
)

const (
	// The queue holds a two-second pause at 60,000 writes/s.
	maxWaitingCalls = 128 << 10
	maxWaitingBytes = 128 << 20
	// pollInterval covers changes on other nodes, of which no notice comes.
	pollInterval = 20 * time.Millisecond
)

var queueFull = &pb.Failure{
	Reason: pb.Failure_REASON_OVERLOADED, Message: "too many requests are waiting for a leader", RetryDelayMs: 200,
}

// waitQueue holds calls that have no leader to go to yet.
type waitQueue struct {
	gateway     *Gateway
	changeCount atomic.Uint64

	mu                   sync.Mutex
	calls                []replica.Call
	size                 int
	isTimerSet, isPosted bool
	closed               bool
}

// add queues calls. If isUrgent, their route may have changed already.
func (q *waitQueue) add(calls []replica.Call, isUrgent bool) {
	if len(calls) == 0 {
		return
	}
	q.mu.Lock()
	for len(calls) > 0 && !q.closed && len(q.calls) < maxWaitingCalls && q.size < maxWaitingBytes {
		q.calls, q.size = append(q.calls, calls[0]), q.size+calls[0].Request().SizeVT()
		calls = calls[1:]
	}
	if isUrgent {
		q.postRetry()
	} else if !q.isTimerSet && !q.closed {
		q.isTimerSet = true
		q.gateway.Runtime.After(pollInterval, func() { q.retry(&q.isTimerSet) })
	}
	failure := queueFull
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
	q.calls, q.size, *flag = nil, 0, false
	q.mu.Unlock()
	q.gateway.dispatch(calls)
}

func (q *waitQueue) close() {
	q.mu.Lock()
	calls := q.calls
	q.calls, q.closed = nil, true
	q.mu.Unlock()
	q.add(calls, false)
}
