package snapshot

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
)

// stepQueue runs the steps of all of a node's streams one at a time, so that
// sending snapshots never takes more than one core from requests. The oldest stream
// goes first: each finished move relieves the node, and equal shares would all end late.
type stepQueue struct {
	runtime env.Runtime
	// getCoreShare is Options.GetCoreShare.
	getCoreShare func() float64

	mu sync.Mutex
	// jobs starts with the one that is running, or whose pause has not ended.
	jobs []job
}

// job builds one file of the stream that was offered at startTime.
type job struct {
	startTime time.Duration
	runStep   func() (hasMore bool)
}

// maxStepDuration bounds what a step is charged. A longer one has waited for the disk or for a core.
const maxStepDuration = 5 * time.Millisecond

func (q *stepQueue) submit(next job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.jobs = append(q.jobs, next); len(q.jobs) == 1 {
		q.startJob(next)
	}
}

// startJob counts the job's wait for a core as a pause. On a starved node, that
// wait is far longer than a step, and the move that would end it must not starve too.
func (q *stepQueue) startJob(next job) {
	postTime := q.runtime.Elapsed()
	q.runtime.Go(func() {
		start, share := q.runtime.Elapsed(), min(q.getCoreShare(), 1)
		pause, hasMore := postTime-start, true
		for isDue := true; isDue; isDue = hasMore && pause < 0 && share < 1 {
			hasMore = next.runStep()
			end := q.runtime.Elapsed()
			pause, start = pause+time.Duration(float64(min(end-start, maxStepDuration))*(1/share-1)), end
		}
		if pause > 0 {
			q.runtime.After(pause, func() { q.startNextJob(hasMore) })
		} else {
			q.startNextJob(hasMore)
		}
	})
}

// startNextJob continues an unfinished job, so that its file is complete sooner.
func (q *stepQueue) startNextJob(isUnfinished bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !isUnfinished {
		q.jobs = q.jobs[1:]
		slices.SortStableFunc(q.jobs, func(a, b job) int { return cmp.Compare(a.startTime, b.startTime) })
	}
	if len(q.jobs) > 0 {
		q.startJob(q.jobs[0])
	}
}
