package admission

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
)

// In an overload, a request waits for credit for its timeout divided by senderWaitDivisor, up to maxOverloadWait.
const senderWaitDivisor = 8

// SenderQueue holds requests that wait to be forwarded, in order of their arrival in the node.
//
// A request waits for up to half of its timeout, which leaves the other half to its leader. Once
// requests have kept expiring for as long again, the backlog is an overload, and they wait only
// briefly. The oldest are refused, not the newest: credit returns in bursts, which a short queue
// could not fill. A SenderQueue is not safe for concurrent use.
type SenderQueue[T Item] struct {
	items   []T
	account *budget.Account
	// From refusalStart to refusalTime, no refusalMemory has passed without a refusal.
	refusalStart, refusalTime time.Duration
	// expiredWait is the longest wait of a request that has expired in that period.
	expiredWait time.Duration
}

// Refusal is a request that has left a SenderQueue unsent.
type Refusal[T Item] struct {
	Item    T
	Failure *pb.Failure
}

// NewSenderQueue returns an empty SenderQueue whose memory comes from pool.
func NewSenderQueue[T Item](pool *budget.Pool) *SenderQueue[T] {
	return &SenderQueue[T]{account: pool.NewAccount()}
}

// Len returns the number of requests.
func (q *SenderQueue[T]) Len() int { return len(q.items) }

// HasRoom reports whether there is memory for more requests.
func (q *SenderQueue[T]) HasRoom() bool { return q.account.HasRoom(0) }

// Push adds items, which are in order of arrival. Those that were sent back, or whose forward was lost, may be older than the queue.
func (q *SenderQueue[T]) Push(items []T) {
	olderCount := 0
	for _, item := range items {
		if q.account.Add(item.GetSize() + RequestOverheadBytes); len(q.items) > 0 && item.GetDeadline().Arrival < q.items[0].GetDeadline().Arrival {
			olderCount++
		}
	}
	q.items = append(slices.Insert(q.items, 0, items[:olderCount]...), items[olderCount:]...)
}

// PopWhile removes the oldest requests up to the first that fails predicate. It passes over those that have waited too long.
func (q *SenderQueue[T]) PopWhile(predicate func(T) bool, now time.Duration) (items []T, refusals []Refusal[T]) {
	for _, item := range q.items {
		if failure := q.checkWait(item.GetDeadline(), now); failure != nil {
			refusals = append(refusals, Refusal[T]{item, failure})
		} else if predicate(item) {
			items = append(items, item)
		} else {
			break
		}
		q.releaseMemory(item)
	}
	count := len(items) + len(refusals)
	clear(q.items[:count])
	q.items = q.items[count:]
	return items, refusals
}

// RemoveLate removes the requests that have waited too long, wherever they are.
func (q *SenderQueue[T]) RemoveLate(now time.Duration) (refusals []Refusal[T]) {
	q.items = slices.DeleteFunc(q.items, func(item T) bool {
		failure := q.checkWait(item.GetDeadline(), now)
		if failure != nil {
			refusals = append(refusals, Refusal[T]{item, failure})
			q.releaseMemory(item)
		}
		return failure != nil
	})
	return refusals
}

// RemoveAll empties the queue.
func (q *SenderQueue[T]) RemoveAll() (items []T) {
	items, q.items = q.items, nil
	q.account.Set(0)
	return items
}

func (q *SenderQueue[T]) releaseMemory(item T) { q.account.Add(-item.GetSize() - RequestOverheadBytes) }

// checkWait returns why a request with deadline may wait no longer, and records that refusal, or returns nil.
func (q *SenderQueue[T]) checkWait(deadline Deadline, now time.Duration) (failure *pb.Failure) {
	if now-q.refusalTime > refusalMemory || q.expiredWait == 0 {
		q.refusalStart, q.expiredWait = now, 0
	}
	timeout, wait := cmp.Or(deadline.Timeout, 2*MaxWait), now-deadline.Arrival
	maxWait := min(timeout/2, MaxWait)
	// That much shorter timeouts expire says nothing about this one.
	isOverloaded := now-q.refusalStart > timeout/2 && maxWait < 2*q.expiredWait
	switch {
	case isOverloaded && wait > min(timeout/senderWaitDivisor, maxOverloadWait):
		failure = OverloadedFailure
	case wait > maxWait:
		failure, q.expiredWait = ExpiredFailure, max(q.expiredWait, maxWait)
	default:
		return nil
	}
	q.refusalTime = now
	return failure
}
