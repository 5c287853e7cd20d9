package snapshot

import (
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
)

// stepQueue runs the steps of all of a node's streams one at a time, so that
// sending snapshots never takes more than one core from requests.
type stepQueue struct {
	runtime env.Runtime
	// getCoreShare is Options.GetCoreShare.
	getCoreShare func() float64

	mu sync.Mutex
	// steps starts with the one that is running, or whose pause has not ended.
	steps []func()
}

func (q *stepQueue) submit(step func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.steps = append(q.steps, step); len(q.steps) == 1 {
		q.runtime.Go(func() { q.runStep(step) })
	}
}

func (q *stepQueue) runStep(step func()) {
	start := q.runtime.Elapsed()
	step()
	share := q.getCoreShare()
	if share >= 1 {
		q.startNextStep()
		return
	}
	// A longer step has waited for the disk or for a core, and has not used one.
	const maxStepDuration = 5 * time.Millisecond
	duration := min(q.runtime.Elapsed()-start, maxStepDuration)
	q.runtime.After(time.Duration(float64(duration)*(1/share-1)), q.startNextStep)
}

func (q *stepQueue) startNextStep() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.steps = q.steps[1:]; len(q.steps) > 0 {
		next := q.steps[0]
		q.runtime.Go(func() { q.runStep(next) })
	}
}
