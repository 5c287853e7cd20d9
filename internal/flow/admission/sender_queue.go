package admission

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
)

// In an overload, a queue keeps at most what its busiest recent sendPeriod sent, or minKeptCount.
// Any more would be refused only after maxOverloadWait, by when the overload may have ended.
const (
	sendPeriod   = maxOverloadWait * 3 / 4
	minKeptCount = 512
)

// A queue that is empty for minIdleDuration within refusalMemory holds only bursts. Their refusals would keep an overload from ever ending.
const minIdleDuration = refusalMemory / 4

// SenderQueue holds requests that wait for credit, in order of their arrival in the node. Outside an
// overload, a request leaves half of its timeout to its leader, or MaxWait if that is
// less. A SenderQueue is not safe for concurrent use.
type SenderQueue[T Item] struct {
	// MaxWait bounds the wait of a request with any timeout.
	MaxWait time.Duration

	entries []senderEntry[T]
	account *budget.Account
	backlog Backlog
	// sentCount requests have been sent since periodStart. peakSentCount is its decaying maximum.
	sentCount, peakSentCount int
	periodStart              time.Duration
	// busyTime is when the queue last held or refused a request. It has been empty for idleDuration between idlePeriodStart and then.
	busyTime, idleDuration, idlePeriodStart time.Duration
}

// senderEntry repeats what the scans of a queue read, so that they miss the CPU's cache for no item.
type senderEntry[T Item] struct {
	item             T
	arrival, timeout time.Duration
	memoryBytes      int32
	isReplaced       bool
}

// Refusal is a request that has left a SenderQueue unsent.
type Refusal[T Item] struct {
	Item    T
	Failure *pb.Failure
}

// NewSenderQueue returns an empty SenderQueue whose memory comes from pool.
func NewSenderQueue[T Item](pool *budget.Pool) *SenderQueue[T] {
	return &SenderQueue[T]{MaxWait: maxCreditWait, account: pool.NewAccount()}
}

// Len returns the number of requests.
func (q *SenderQueue[T]) Len() int { return len(q.entries) }

// Push adds items, which are in order of arrival, or refuses them for lack of memory.
// Those that were sent back, or whose forward was lost, may be older than the queue.
func (q *SenderQueue[T]) Push(items []T, now time.Duration) (refusals []Refusal[T]) {
	if len(q.entries) == 0 {
		q.endIdlePeriod(now)
	}
	if !q.account.HasRoom(0) && (len(items) == 0 || !items[0].GetDeadline().IsInDoubt || !q.account.CanExceed()) {
		q.backlog.recordFullQueue(now)
		for _, item := range items {
			refusals = append(refusals, Refusal[T]{item, FullFailure})
		}
		return refusals
	}
	previousCount, byteCount := len(q.entries), 0
	for _, item := range items {
		deadline, memoryBytes := item.GetDeadline(), item.GetSize()+RequestOverheadBytes
		q.entries = append(q.entries, senderEntry[T]{item: item, arrival: deadline.Arrival, timeout: deadline.Timeout, memoryBytes: int32(memoryBytes)})
		byteCount += memoryBytes
	}
	q.account.Add(byteCount)
	mergeByArrival(q.entries, previousCount)
	return nil
}

// endIdlePeriod precedes a request that finds the queue empty.
func (q *SenderQueue[T]) endIdlePeriod(now time.Duration) {
	if q.busyTime-q.idlePeriodStart >= refusalMemory {
		q.idlePeriodStart, q.idleDuration = q.busyTime, 0
	}
	if q.idleDuration, q.busyTime = q.idleDuration+now-q.busyTime, now; q.idleDuration >= minIdleDuration {
		q.backlog, q.idlePeriodStart, q.idleDuration = Backlog{}, now, 0
	}
	q.backlog.RecordDelay(0, now)
}

// PopWhile removes the oldest requests up to the first that fails predicate. It passes over those that have waited too long.
func (q *SenderQueue[T]) PopWhile(predicate func(T) bool, now time.Duration) (items []T, refusals []Refusal[T]) {
	if len(q.entries) > 0 {
		q.backlog.RecordDelay(now-q.entries[0].arrival, now)
		q.busyTime = now
	}
	if now-q.periodStart >= sendPeriod {
		q.periodStart, q.sentCount, q.peakSentCount = now, 0, q.peakSentCount/8*7
	}
	for index, next := range q.entries {
		item := next.item
		if failure := q.checkWait(next, now); failure != nil {
			refusals = append(refusals, Refusal[T]{item, failure})
		} else if predicate(item) {
			items, q.sentCount = append(items, item), q.sentCount+1
			q.peakSentCount = max(q.peakSentCount, q.sentCount)
		} else if len(q.entries)-index > max(q.peakSentCount, minKeptCount) && cmp.Or(next.timeout, unstatedTimeout) <= q.GetRefusedTimeout(now) {
			refusals = append(refusals, Refusal[T]{item, OverloadedFailure})
			q.RecordRefusal(now)
		} else {
			break
		}
		q.account.Add(-int(next.memoryBytes))
	}
	count := len(items) + len(refusals)
	clear(q.entries[:count])
	q.entries = q.entries[count:]
	return items, refusals
}

// RemoveLate removes the requests that have waited too long, wherever they are.
func (q *SenderQueue[T]) RemoveLate(now time.Duration) (refusals []Refusal[T]) {
	_, refusals = q.PopWhile(func(T) bool { return false }, now)
	q.entries = slices.DeleteFunc(q.entries, func(next senderEntry[T]) bool {
		failure := q.checkWait(next, now)
		if failure != nil {
			refusals = append(refusals, Refusal[T]{next.item, failure})
			q.account.Add(-int(next.memoryBytes))
		}
		return failure != nil
	})
	return refusals
}

// ReplaceOlder applies replace, once, to each request that arrived before cutoff.
func (q *SenderQueue[T]) ReplaceOlder(cutoff time.Duration, replace func(T) T) {
	for index := 0; index < len(q.entries) && q.entries[index].arrival < cutoff; index++ {
		if next := &q.entries[index]; !next.isReplaced {
			next.item, next.isReplaced = replace(next.item), true
		}
	}
}

// RemoveAll empties the queue.
func (q *SenderQueue[T]) RemoveAll() []T {
	items := make([]T, len(q.entries))
	for index := range q.entries {
		items[index] = q.entries[index].item
	}
	q.entries = nil
	q.account.Set(0)
	return items
}

func (q *SenderQueue[T]) checkWait(next senderEntry[T], now time.Duration) *pb.Failure {
	maxWait := min(cmp.Or(max(next.timeout/2, next.timeout-MaxWait), MaxWait), q.MaxWait)
	return q.backlog.CheckWait(now-next.arrival, maxWait, cmp.Or(next.timeout, unstatedTimeout), now)
}

// GetRefusedTimeout returns the longest timeout that the queue is refusing as an overload, or zero.
func (q *SenderQueue[T]) GetRefusedTimeout(now time.Duration) time.Duration {
	if now >= q.backlog.refusingUntil {
		return 0
	}
	return q.backlog.getOverloadedTimeout(now)
}

// RecordRefusal notes that requests within GetRefusedTimeout were refused before they reached the queue.
func (q *SenderQueue[T]) RecordRefusal(now time.Duration) {
	q.backlog.refusingUntil, q.busyTime = now+refusalMemory, now
}
