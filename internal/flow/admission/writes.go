package admission

import (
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
	policy    WritePolicy
	// refusingUntil is refusalMemory after the last refusal by policy.
	updateTime, refusingUntil time.Duration
}

// WritePolicy is the state by which a WriteQueue refuses. Other tasks apply a copy of
// it, so that the excess of an overload never reaches the queue's own task.
type WritePolicy struct {
	// lateThresholds apply to writes that have waited to be read.
	thresholds, lateThresholds [2]Threshold
	execution                  Threshold
}

// EncodedWrite is what a server knows of a write before it decodes it.
type EncodedWrite struct {
	Key         []byte
	Generation  uint64
	Size        int
	RemainingMs uint32
	// IsLate says that the write has waited to be read.
	IsLate bool
}

// CheckWrite returns why a write is refused, or nil. An overloaded shard refuses one that
// isLate even if its own queue is short, which gives the CPU to the late reader.
func (p *WritePolicy) CheckWrite(size int, remainingMs uint32, isLate bool) *pb.Failure {
	switch class := getWriteClass(size); {
	case p.thresholds[class].Refuses(remainingMs), isLate && p.lateThresholds[class].Refuses(remainingMs):
		return OverloadedFailure
	case remainingMs != 0 && p.execution.Refuses(remainingMs):
		return TooSlowFailure
	}
	return nil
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
	w.updateTime, w.policy.execution = now, w.Execution.Update(executingCount, age, now)
	for class, queue := range w.queues {
		w.policy.thresholds[class], w.policy.lateThresholds[class] = queue.Update(now), 0
		if now < queue.backlog.refusingUntil {
			w.policy.lateThresholds[class] = Threshold(now - queue.backlog.start)
		}
	}
}

// SetNetworkDelay takes the time by which round trips to the followers have grown. A backlog
// is no overload until the windows of replication have had a few of them to grow too.
func (w *WriteQueue[T]) SetNetworkDelay(delay time.Duration) {
	const roundTripCount = 8
	for _, queue := range w.queues {
		queue.backlog.graceDuration = roundTripCount * delay
	}
}

// CopyPolicy returns nil unless the queue has refused a write recently.
func (w *WriteQueue[T]) CopyPolicy() *WritePolicy {
	if w.updateTime >= w.refusingUntil {
		return nil
	}
	return new(w.policy)
}

// RecordOverload notes that a copy of the policy has refused writes with OverloadedFailure.
func (w *WriteQueue[T]) RecordOverload() {
	w.refusingUntil = w.updateTime + refusalMemory
	for class, queue := range w.queues {
		if w.policy.thresholds[class]+w.policy.lateThresholds[class] > 0 {
			queue.backlog.recordRefusal()
		}
	}
}

// Pause is Queue.Pause.
func (w *WriteQueue[T]) Pause(now time.Duration) {
	w.queues[SmallWrites].Pause(now)
	w.queues[LargeWrites].Pause(now)
}

// Push appends item, or returns why it is refused.
func (w *WriteQueue[T]) Push(item T) *pb.Failure {
	failure := TooSlowFailure
	if deadline, size := item.GetDeadline(), item.GetSize(); deadline.Timeout == 0 || !w.policy.execution.refusesDeadline(deadline) {
		failure = w.queues[getWriteClass(size)].push(item, deadline, size)
	}
	return w.recordFailure(failure)
}

// PushLarge is Push for an admitted item whose size is small, but which would log large stored values.
func (w *WriteQueue[T]) PushLarge(item T) *pb.Failure {
	return w.recordFailure(w.queues[LargeWrites].Push(item))
}

func (w *WriteQueue[T]) recordFailure(failure *pb.Failure) *pb.Failure {
	if failure != nil {
		w.refusingUntil = w.updateTime + refusalMemory
	}
	return failure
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
		class := getWriteClass(item.GetSize())
		itemsByClass[class] = append(itemsByClass[class], item)
	}
	for class, classItems := range itemsByClass {
		w.queues[class].Requeue(classItems)
	}
}

// RequeueLarge is Queue.Requeue on the large writes.
func (w *WriteQueue[T]) RequeueLarge(items []T) { w.queues[LargeWrites].Requeue(items) }

// RemoveExpired is Queue.RemoveExpired.
func (w *WriteQueue[T]) RemoveExpired(now time.Duration) []T {
	return append(w.queues[SmallWrites].RemoveExpired(now), w.queues[LargeWrites].RemoveExpired(now)...)
}

// RemoveAll is Queue.RemoveAll.
func (w *WriteQueue[T]) RemoveAll() []T {
	return append(w.queues[SmallWrites].RemoveAll(), w.queues[LargeWrites].RemoveAll()...)
}
