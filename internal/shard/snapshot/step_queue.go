package snapshot

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
)

const (
	// turnDuration is just below the scheduler's time slice. On a saturated core, the requests' turn lasts
	// 10 to 100 ms, and a stream has hundreds of short steps. See journal/busy-cluster-relief.md.
	turnDuration = 8 * time.Millisecond
	// A job that has waited for maxJobWait goes first, because a leader gives up a move without progress.
	maxJobWait = 2 * time.Second
)

// stepQueue runs the steps of all of a node's streams one at a time, so that
// sending snapshots never takes more than one core from requests. On saturated cores,
// it takes turns with them. The stream with the lowest rank goes first.
type stepQueue struct {
	runtime env.Runtime
	yielder *env.Yielder

	mu        sync.Mutex
	jobs      []*job
	isRunning bool
}

// job prepares or reads a part of a stream.
type job struct {
	rank rank
	// submitTime is renewed after each step with a result.
	submitTime time.Duration
	runStep    func() (hasResult, hasMore bool)
}

func (q *stepQueue) submit(next job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	next.submitTime = q.runtime.Elapsed()
	if q.jobs = append(q.jobs, &next); !q.isRunning {
		q.isRunning = true
		q.runtime.Go(q.runNextStep)
	}
}

func (q *stepQueue) takeJob() *job {
	q.mu.Lock()
	defer q.mu.Unlock()
	next := slices.MinFunc(q.jobs, func(a, b *job) int { return cmp.Compare(a.submitTime, b.submitTime) })
	if q.runtime.Elapsed()-next.submitTime < maxJobWait {
		next = slices.MinFunc(q.jobs, func(a, b *job) int {
			return a.rank.compare(b.rank)
		})
	}
	q.jobs = slices.DeleteFunc(q.jobs, func(other *job) bool { return other == next })
	return next
}

func (q *stepQueue) runNextStep() {
	next := q.takeJob()
	if !next.rank.isUrgent { // An urgent step still waits behind the tasks that are ready.
		q.yielder.YieldAfter(turnDuration)
	}
	hasResult, hasMore := next.runStep()
	q.mu.Lock()
	defer q.mu.Unlock()
	if hasResult {
		next.submitTime = q.runtime.Elapsed()
	}
	if hasMore {
		q.jobs = append(q.jobs, next)
	}
	if q.isRunning = len(q.jobs) > 0; q.isRunning {
		q.runtime.Go(q.runNextStep)
	}
}
