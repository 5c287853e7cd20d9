package server

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// The archive keeps the order of a client's writes because the client returns the hybrid time. A Go client before
// Release1 does not, so it gets the answer to a write only once every correct clock has passed that write's time.

const (
	// writeDelayMargin covers the offset between two correct clocks, and the lead of a timestamp over its node's time.
	writeDelayMargin = 250 * time.Millisecond
	// Writes that are maxWriteDelay apart are in order in any case.
	maxWriteDelay = 2 * time.Second
)

// getWriteDelay returns the time until every correct clock has passed the node's hybrid time. Without an archive, it is not positive.
func (s *Server) getWriteDelay() time.Duration {
	node, err := s.getNode()
	if err != nil {
		return 0
	}
	hybridTime := node.GetHybridTime()
	if hybridTime == 0 {
		return 0
	}
	now, isConfirmed := node.ReadClusterTime()
	if !isConfirmed {
		return writeDelayMargin
	}
	return min(hybridTime.Sub(now)+writeDelayMargin, maxWriteDelay)
}

// delayWriteResponse reports whether it has taken queued. The request then counts as executing, so the window bounds such responses.
func (a *admittedBatch) delayWriteResponse(queued queuedResponse) bool {
	getWriteDelay := a.window.connection.getWriteDelay
	if getWriteDelay == nil || !queued.isAppliedWrite() {
		return false
	}
	delay := getWriteDelay()
	if delay > 0 {
		a.releaseAfter(delay, queued)
	}
	return delay > 0
}

// releaseAfter is separate, so that only a delayed response escapes to the heap.
func (a *admittedBatch) releaseAfter(delay time.Duration, queued queuedResponse) {
	time.AfterFunc(delay, func() {
		a.window.mutex.Lock()
		defer a.window.mutex.Unlock()
		a.releaseRequestLocked(queued, false)
	})
}

func (q *queuedResponse) isAppliedWrite() bool {
	if q.response == nil {
		return q.plain.Conflict == nil
	}
	return q.response.Outcome == pb.Outcome_OUTCOME_APPLIED && q.response.Version != 0
}
