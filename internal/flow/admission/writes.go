package admission

import (
	"cmp"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
)

// WriteQueue holds one shard's writes. Small and large ones get equal shares of its
// bytes, and are refused separately. Its methods are those of a Queue.
type WriteQueue[T Item] struct {
	Execution ExecutionTimer

	queues [2]*Queue[T]
	// smallLead is the cost served of small writes minus that of large ones, while both wait.
	smallLead int
	// minTimeout is the last result of Execution.Update.
	minTimeout time.Duration
}

// EncodedWrite is what a server knows of a write before it decodes it.
type EncodedWrite struct {
	Key         []byte
	Generation  uint64
	Size        int
	RemainingMs uint32
	// IsLate says that the write has waited to be read.
	IsLate bool
	// IsInDoubt is that of its WriteID.
	IsInDoubt bool
	// Transit has been deducted from RemainingMs.
	Transit time.Duration
}

// staleTransitDivisor divides the remaining time into the longest transit of a write that is served in an overload.
const staleTransitDivisor = 4

// IsStale reports whether the write's way to the node was so slow that its response might not return in time.
func (w EncodedWrite) IsStale() bool {
	return w.IsLate || w.Transit > w.GetTimeout()/staleTransitDivisor
}

// GetClass returns the write's class.
func (w EncodedWrite) GetClass() Class { return GetWriteClass(w.Size).ForAttempt(w.IsInDoubt) }

// GetTimeout returns the timeout by which a Backlog would judge the write.
func (w EncodedWrite) GetTimeout() time.Duration {
	return cmp.Or(NewDeadline(0, w.RemainingMs).Timeout, unstatedTimeout)
}

// NewWriteQueue returns an empty WriteQueue whose memory comes from pool.
func NewWriteQueue[T Item](pool *budget.Pool) *WriteQueue[T] {
	return &WriteQueue[T]{queues: [2]*Queue[T]{NewQueue[T](pool), NewQueue[T](pool)}}
}

// Len returns the number of writes.
func (w *WriteQueue[T]) Len() int { return w.queues[SmallWrites].Len() + w.queues[LargeWrites].Len() }

// GetDelay returns how long the oldest write has been in the node.
func (w *WriteQueue[T]) GetDelay(now time.Duration) time.Duration {
	return max(w.queues[SmallWrites].GetDelay(now), w.queues[LargeWrites].GetDelay(now))
}

// Update takes the number of writes that have left the queue and are unanswered, and the age of the oldest.
func (w *WriteQueue[T]) Update(executingCount int, age, now time.Duration) {
	w.minTimeout = w.Execution.Update(executingCount, age, now)
	for _, queue := range w.queues {
		queue.Update()
	}
}

// Push appends item, or returns why it is refused.
func (w *WriteQueue[T]) Push(item T) *pb.Failure {
	deadline, size := item.GetDeadline(), item.GetSize()
	if deadline.Timeout != 0 && deadline.Timeout-deadline.CreditWait < w.minTimeout {
		return TooSlowFailure
	}
	return w.queues[GetWriteClass(size)].push(item, deadline, size)
}

// IsLargeNext reports whether Pop would return large writes.
func (w *WriteQueue[T]) IsLargeNext() bool {
	return w.queues[LargeWrites].Len() > 0 && (w.queues[SmallWrites].Len() == 0 || w.smallLead > 0)
}

// Pop is Queue.Pop on the class whose turn it is.
func (w *WriteQueue[T]) Pop(maxCount, maxSize int, now time.Duration) (items []T, size int, expired []T) {
	queue, sign := w.queues[SmallWrites], 1
	isContended := queue.Len() > 0 && w.queues[LargeWrites].Len() > 0
	if w.IsLargeNext() {
		queue, sign = w.queues[LargeWrites], -1
	}
	if items, size, expired = queue.Pop(maxCount, maxSize, now); isContended {
		w.smallLead += sign * (size + len(items)*RequestOverheadBytes)
	} else {
		w.smallLead = 0
	}
	return items, size, expired
}

// PopSmall is Queue.Pop on the small writes.
func (w *WriteQueue[T]) PopSmall(maxCount, maxSize int, now time.Duration) (items []T, size int, expired []T) {
	return w.queues[SmallWrites].Pop(maxCount, maxSize, now)
}

// Requeue is Queue.Requeue on the class of each item.
func (w *WriteQueue[T]) Requeue(items []T) {
	var itemsByClass [2][]T
	for _, item := range items {
		class := GetWriteClass(item.GetSize())
		itemsByClass[class] = append(itemsByClass[class], item)
	}
	for class, classItems := range itemsByClass {
		w.queues[class].Requeue(classItems)
	}
}

// RemoveExpired is Queue.RemoveExpired.
func (w *WriteQueue[T]) RemoveExpired(now time.Duration) []T {
	return append(w.queues[SmallWrites].RemoveExpired(now), w.queues[LargeWrites].RemoveExpired(now)...)
}

// RemoveAll is Queue.RemoveAll.
func (w *WriteQueue[T]) RemoveAll() []T {
	return append(w.queues[SmallWrites].RemoveAll(), w.queues[LargeWrites].RemoveAll()...)
}
