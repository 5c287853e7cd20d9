package snapshot

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
)

// turnDuration is just below the scheduler's time slice. On a saturated core, the requests' turn lasts
// 10 to 100 ms, and a stream has hundreds of short steps. See journal/busy-cluster-relief.md.
const turnDuration = 8 * time.Millisecond

// stepQueue runs the steps of all of a node's streams one at a time, so that
// sending snapshots never takes more than one core from requests. On saturated cores,
// it takes turns with them. The oldest stream goes first: each finished move
// relieves the node, and streams with equal shares would all end late.
type stepQueue struct {
	runtime env.Runtime
	yielder *env.Yielder

	mu        sync.Mutex
	jobs      []job // ascending by startTime
	isRunning bool
}

// job prepares or reads a part of the stream that was offered at startTime.
type job struct {
	startTime time.Duration
	// isUrgent skips the requests' turn. Each step still waits behind the tasks that are ready.
	isUrgent bool
	runStep  func() (hasMore bool)
}

func (q *stepQueue) submit(next job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.jobs = slices.Insert(q.jobs, sort.Search(len(q.jobs), func(index int) bool { return q.jobs[index].startTime > next.startTime }), next)
	if !q.isRunning {
		q.isRunning = true
		q.runtime.Go(q.runNextStep)
	}
}

func (q *stepQueue) runNextStep() {
	q.mu.Lock()
	next := q.jobs[0]
	q.jobs = slices.Delete(q.jobs, 0, 1)
	q.mu.Unlock()
	if !next.isUrgent {
		q.yielder.YieldAfter(turnDuration)
	}
	if next.runStep() {
		q.submit(next)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.isRunning = len(q.jobs) > 0; q.isRunning {
		q.runtime.Go(q.runNextStep)
	}
}
