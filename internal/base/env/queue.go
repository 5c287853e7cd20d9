package env

import (
	"sync"
	"time"
)

// Queue runs tasks one at a time, in the order posted. State that only one
// Queue's tasks touch needs no lock. An empty Queue holds no goroutine.
type Queue struct {
	runtime    Runtime
	afterBatch func()
	drainTask  func() // q.drain, bound once to avoid an allocation per wake-up
	// busyDuration belongs to the queue's tasks.
	busyDuration time.Duration

	mu      sync.Mutex
	tasks   []func()
	spare   []func()
	running bool
}

// NewQueue returns an empty Queue.
func NewQueue(runtime Runtime) *Queue { return NewBatchQueue(runtime, func() {}) }

// NewBatchQueue returns a Queue that calls afterBatch after each run of tasks
// that were waiting together, so that they share its cost.
func NewBatchQueue(runtime Runtime, afterBatch func()) *Queue {
	q := &Queue{runtime: runtime, afterBatch: afterBatch}
	q.drainTask = q.drain
	return q
}

// Post appends task to the queue. It never blocks and never runs task itself.
func (q *Queue) Post(task func()) {
	q.mu.Lock()
	q.tasks = append(q.tasks, task)
	wasRunning := q.running
	q.running = true
	q.mu.Unlock()
	if !wasRunning {
		q.runtime.Go(q.drainTask)
	}
}

// GetBusyDuration returns how long the finished batches have taken in all. Only the queue's tasks may call it.
func (q *Queue) GetBusyDuration() time.Duration { return q.busyDuration }

func (q *Queue) drain() {
	start := q.runtime.Elapsed()
	q.mu.Lock()
	for len(q.tasks) > 0 {
		batch := q.tasks
		q.tasks = q.spare[:0]
		q.mu.Unlock()
		for _, task := range batch {
			task()
		}
		q.afterBatch()
		clear(batch)
		end := q.runtime.Elapsed()
		q.busyDuration, start = q.busyDuration+end-start, end
		q.mu.Lock()
		q.spare = batch
	}
	q.running = false
	q.mu.Unlock()
}
