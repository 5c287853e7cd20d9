package server

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// The refusals of a storm wait between delayStepCount-1 and delayStepCount times
// delayStep. Those of one step share a write, so their retries share a read.
const (
	delayStep      = 500 * time.Millisecond
	delayStepCount = 4
)

// delayedRefusals holds no requests, and takes no room in the window: a full
// window would also stop the requests that can be served. The rate at which a
// node reads bounds their memory. The window's mutex guards them.
type delayedRefusals struct {
	// steps[0] is released next.
	steps [delayStepCount][]refusal
	// count is positive exactly while a timer is set.
	count int
}

// refuseRequests answers requests that were shed before admission. last is the identity of the last one.
func (w *window) refuseRequests(refusals []refusal, last writeIdentity) {
	w.durations.Observe(0, len(refusals))
	isStorm := w.storms.recordRefusal(last, refusals[len(refusals)-1].failure.RetryDelay())
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isStorm {
		w.delayRefusals(refusals...)
	} else {
		w.enqueueRefusals(refusals)
	}
}

func (w *window) delayRefusals(refusals ...refusal) {
	if w.delayed.count == 0 {
		time.AfterFunc(delayStep, w.releaseRefusals)
	}
	newest := &w.delayed.steps[delayStepCount-1]
	*newest = append(*newest, refusals...)
	w.delayed.count += len(refusals)
}

func (w *window) releaseRefusals() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	steps := &w.delayed.steps
	due := steps[0]
	copy(steps[:], steps[1:])
	steps[delayStepCount-1] = nil
	w.enqueueRefusals(due)
	if w.delayed.count -= len(due); w.delayed.count > 0 {
		time.AfterFunc(delayStep, w.releaseRefusals)
	}
}

func (w *window) enqueueRefusals(refusals []refusal) {
	responses := make([]pb.Response, len(refusals))
	for index, refused := range refusals {
		response := &responses[index]
		response.Id, response.Outcome, response.Failure = refused.requestID, pb.Outcome_OUTCOME_REJECTED, refused.failure
		w.enqueueResponse(newQueuedResponse(response))
	}
}
