package storage

import (
	"sync"

	"github.com/finchline/splitkv/internal/base/env"
)

// PostIO runs task on the store's I/O queue, where the durable state does not
// change during a task. A flush uses the queue only to ingest its finished
// files, so task does not wait for one to write them. Tasks still run after Close.
func (s *Store) PostIO(task func()) { s.queue.post(task) }

// ioQueue is a queue that a split's child holds while it waits for its parent's.
type ioQueue struct {
	queue *env.Queue

	mu        sync.Mutex
	isHeld    bool
	heldTasks []func()
}

func (q *ioQueue) post(task func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.isHeld {
		q.heldTasks = append(q.heldTasks, task)
	} else {
		q.queue.Post(task)
	}
}

func (q *ioQueue) hold() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isHeld = true
}

func (q *ioQueue) release() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, task := range q.heldTasks {
		q.queue.Post(task)
	}
	q.isHeld, q.heldTasks = false, nil
}
