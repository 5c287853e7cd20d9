package admission

import (
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/slab"
	"github.com/finchline/splitkv/internal/flow/budget"
)

// RequestOverheadBytes is the memory of a decoded request beside its keys and values.
const RequestOverheadBytes = 640

// Item is a request that waits in a Queue.
type Item interface {
	GetDeadline() Deadline
	// GetSize returns the bytes of its keys and values. They stand for its cost too.
	GetSize() int
}

// Queue holds requests of similar cost in arrival order. Its owner calls Update
// before each batch of Push calls, and after its last change to the queue. Only
// Update touches shared state. A Queue is not safe for concurrent use.
type Queue[T Item] struct {
	entries   []entry[T]
	storage   slab.FIFOStorage[entry[T]]
	byteCount int
	// No entry expires before nextExpiry.
	nextExpiry time.Duration

	// As of the last Update.
	account           *budget.Account
	isFull, canExceed bool
}

type entry[T Item] struct {
	item            T
	arrival, expiry time.Duration
	size            int
}

// NewQueue returns an empty Queue whose memory comes from pool.
func NewQueue[T Item](pool *budget.Pool) *Queue[T] { return &Queue[T]{account: pool.NewAccount()} }

// Len returns the number of requests.
func (q *Queue[T]) Len() int { return len(q.entries) }

// GetDelay returns how long the oldest request has been in the node.
func (q *Queue[T]) GetDelay(now time.Duration) time.Duration {
	if len(q.entries) == 0 {
		return 0
	}
	return now - q.entries[0].arrival
}

// Update charges the queue's memory, and decides whether the following Push calls find room.
func (q *Queue[T]) Update() {
	q.account.Set(q.byteCount)
	q.isFull = !q.account.HasRoom(0)
	q.canExceed = q.isFull && q.account.CanExceed()
}

// Push appends item, or returns why it is refused.
func (q *Queue[T]) Push(item T) *pb.Failure { return q.push(item, item.GetDeadline(), item.GetSize()) }

func (q *Queue[T]) push(item T, deadline Deadline, size int) *pb.Failure {
	if q.isFull && (!deadline.IsInDoubt || !q.canExceed) {
		return FullFailure
	}
	q.entries = append(q.storage.Grow(q.entries, 1), q.addEntry(item, deadline, size))
	return nil
}

// Requeue returns items that Pop gave out, and that were not served, to the head.
func (q *Queue[T]) Requeue(items []T) {
	entries := make([]entry[T], len(items))
	for index, item := range items {
		entries[index] = q.addEntry(item, item.GetDeadline(), item.GetSize())
	}
	q.entries = slices.Insert(q.storage.Grow(q.entries, len(entries)), 0, entries...)
}

// addEntry counts an entry, which the caller must insert.
func (q *Queue[T]) addEntry(item T, deadline Deadline, size int) entry[T] {
	added := entry[T]{item, deadline.Arrival, deadline.GetExpiry(), size}
	q.byteCount += added.size + RequestOverheadBytes
	q.nextExpiry = min(q.nextExpiry, added.expiry)
	return added
}

// Pop removes the oldest requests, until it has maxCount, or their size has reached
// maxSize. It passes over those that have expired, and returns them apart.
func (q *Queue[T]) Pop(maxCount, maxSize int, now time.Duration) (items []T, size int, expired []T) {
	items = make([]T, 0, min(maxCount, len(q.entries)))
	count := 0
	for ; count < len(q.entries) && len(items) < maxCount && size < maxSize; count++ {
		next := &q.entries[count]
		if q.byteCount -= next.size + RequestOverheadBytes; now > next.expiry {
			expired = append(expired, next.item)
		} else {
			items, size = append(items, next.item), size+next.size
		}
	}
	clear(q.entries[:count])
	if q.entries = q.entries[count:]; len(q.entries) == 0 {
		q.entries = q.storage.Reset()
	}
	return items, size, expired
}

// RemoveWhile removes the oldest requests, expired or not, up to the first that fails predicate.
func (q *Queue[T]) RemoveWhile(predicate func(T) bool) []T {
	count := 0
	for count < len(q.entries) && predicate(q.entries[count].item) {
		count++
	}
	items, _, _ := q.Pop(count, math.MaxInt, math.MinInt64)
	return items
}

// RemoveExpired removes the requests that have expired, wherever they are.
func (q *Queue[T]) RemoveExpired(now time.Duration) (expired []T) {
	if now <= q.nextExpiry {
		return nil
	}
	q.nextExpiry = math.MaxInt64
	q.entries = slices.DeleteFunc(q.entries, func(queued entry[T]) bool {
		if now <= queued.expiry {
			q.nextExpiry = min(q.nextExpiry, queued.expiry)
			return false
		}
		q.byteCount -= queued.size + RequestOverheadBytes
		expired = append(expired, queued.item)
		return true
	})
	return expired
}

// RemoveAll empties the queue, and releases its memory.
func (q *Queue[T]) RemoveAll() []T {
	items := make([]T, len(q.entries))
	for index := range q.entries {
		items[index] = q.entries[index].item
	}
	q.entries, q.storage, q.byteCount = nil, slab.FIFOStorage[entry[T]]{}, 0
	q.account.Set(0)
	return items
}
