package server

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
)

// The refusals of a storm wait between delayStepCount-1 and delayStepCount times
// delayStep. Those of one step share a write, so their retries share a read.
const (
	delayStep      = 500 * time.Millisecond
	delayStepCount = 4
)

// delayedRefusals holds only request IDs, and takes no room in the window: a full
// window would also stop the requests that can be served. The rate at which a
// node reads bounds their memory. The window's mutex guards them.
type delayedRefusals struct {
	// steps[0] is released next.
	steps [delayStepCount][]uint64
	// count is positive exactly while a timer is set.
	count int
}

// refuseWrites answers writes that were shed before admission. last is one of them.
func (w *window) refuseWrites(refusals []refusal, last writeIdentity) {
	w.durations.Observe(0, len(refusals))
	failure, isStorm := w.storms.countRefusals(len(refusals), last, admission.OverloadedFailure)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	responses := make([]pb.Response, len(refusals))
	for index, refused := range refusals {
		response := &responses[index]
		response.Id, response.Outcome, response.Failure = refused.requestID, pb.Outcome_OUTCOME_REJECTED, refused.failure
		if !refused.failure.Transient {
			response.Failure = failure
		}
		if isStorm {
			w.delayRefusals(refused.requestID)
		} else {
			w.enqueueResponse(newQueuedResponse(response))
		}
	}
}

func (w *window) delayRefusals(requestIDs ...uint64) {
	if w.delayed.count == 0 {
		time.AfterFunc(delayStep, w.releaseRefusals)
	}
	newest := &w.delayed.steps[delayStepCount-1]
	*newest = append(*newest, requestIDs...)
	w.delayed.count += len(requestIDs)
}

func (w *window) releaseRefusals() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	steps := &w.delayed.steps
	due := steps[0]
	copy(steps[:], steps[1:])
	steps[delayStepCount-1] = nil
	w.enqueueRefusals(due, excessiveRetries)
	if w.delayed.count -= len(due); w.delayed.count > 0 {
		time.AfterFunc(delayStep, w.releaseRefusals)
	}
}

func (w *window) enqueueRefusals(requestIDs []uint64, failure *pb.Failure) {
	responses := make([]pb.Response, len(requestIDs))
	for index, id := range requestIDs {
		response := &responses[index]
		response.Id, response.Outcome, response.Failure = id, pb.Outcome_OUTCOME_REJECTED, failure
		w.enqueueResponse(newQueuedResponse(response))
	}
}
