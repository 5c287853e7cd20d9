package server

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// admittedBatch is the Responder of requests that were admitted together. Their
// bytes alias one buffer, so they are released together.
type admittedBatch struct {
	window                                *window
	start                                 time.Time
	requestCount, pendingCount, byteCount int
	memoryBytes                           int
	// The last request is the stormDetector's sample if it is refused.
	lastRequestID uint64
	lastWrite     writeIdentity
}

// admit returns nil if the window has closed, and then requests must not be
// executed. The reader checks for room first. A response can fill the window
// after that check, but admit must not wait: an event loop is also the writer.
func (w *window) admit(requests kv.RequestBatch, encodedBytes int) *admittedBatch {
	admitted := &admittedBatch{
		window: w, start: time.Now(), requestCount: requests.Len(), pendingCount: requests.Len(), byteCount: encodedBytes,
		memoryBytes: encodedBytes + estimateDecodedBytes(requests.Messages...),
	}
	for _, flat := range requests.FlatWrites {
		admitted.memoryBytes += estimateElementBytes(flat.Write.CountElements())
	}
	if count := len(requests.FlatWrites); count > 0 {
		last := requests.FlatWrites[count-1]
		admitted.lastRequestID, admitted.lastWrite = last.ID, getFlatIdentity(last.Write)
	} else {
		last := requests.Messages[len(requests.Messages)-1]
		admitted.lastRequestID, admitted.lastWrite = last.Id, getWriteIdentity(last.WriteID())
	}
	w.connection.recordRequest(admitted.start)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.closed {
		return nil
	}
	w.executingCount += requests.Len()
	w.executingBytes += admitted.byteCount
	w.connection.executing.Add(admitted.memoryBytes)
	return admitted
}

// estimateDecodedBytes returns the memory of requests beside their encoding, which they alias.
func estimateDecodedBytes(requests ...*pb.Request) (byteCount int) {
	for _, request := range requests {
		byteCount += estimateElementBytes(request.CountElements())
	}
	return byteCount
}

func estimateElementBytes(counts pb.ElementCounts) int {
	// RequestOverheadBytes covers one condition and one mutation.
	return admission.RequestOverheadBytes + rpc.DecodedKeyBytes*counts.Keys + rpc.DecodedMessageBytes*max(counts.Messages-2, 0) +
		rpc.DecodedIntegerBytes*counts.Integers
}

// HasRoom implements gateway.BoundedResponder.
func (a *admittedBatch) HasRoom(_ uint64, byteCount int) bool {
	unsent := &a.window.connection.unsent
	return unsent.GetUsedBytes() < maxWindowBytes && unsent.HasRoom(byteCount)
}

func (a *admittedBatch) Respond(response *pb.Response) {
	if response.Failure.GetReason() == pb.Failure_REASON_RESTORING && a.window.connection.retriesFencedRequests {
		// A pending write would hold the client's watermark, and so fill the shard's retry table. This reason is final there.
		response.Failure = response.Failure.CloneVT()
		response.Failure.Reason = pb.Failure_REASON_RESULTS_MISSING
	}
	isDelayed := a.countRefusal(response)
	if len(response.Routes) == 0 {
		a.finishRequest(newQueuedResponse(response), isDelayed)
		return
	}
	a.window.mutex.Lock()
	defer a.window.mutex.Unlock()
	a.window.removeRepeatedRoutes(response)
	a.finishRequestLocked(newQueuedResponse(response), isDelayed)
}

func (a *admittedBatch) finishRequest(queued queuedResponse, isDelayed bool) {
	a.window.mutex.Lock()
	defer a.window.mutex.Unlock()
	a.finishRequestLocked(queued, isDelayed)
}

func (a *admittedBatch) finishRequestLocked(queued queuedResponse, isDelayed bool) {
	if !a.delayWriteResponse(queued) {
		a.releaseRequestLocked(queued, isDelayed)
	}
}

func (a *admittedBatch) releaseRequestLocked(queued queuedResponse, isDelayed bool) {
	w := a.window
	wasFull := isDelayed && w.isFullLocked()
	w.executingCount--
	if a.pendingCount--; a.pendingCount == 0 {
		w.executingBytes -= a.byteCount
		w.connection.executing.Add(-a.memoryBytes)
		w.durations.Observe(time.Since(a.start), a.requestCount)
	}
	if isDelayed {
		w.delayRefusals(refusal{queued.response.Id, queued.response.Failure})
		// The window has more room, which the reader learns through the writer.
		if wasFull {
			w.wakeWriter()
		}
	} else {
		w.enqueueResponse(queued)
	}
}

// countRefusal reports whether response is the refusal of a storm.
func (a *admittedBatch) countRefusal(response *pb.Response) (isStorm bool) {
	if response.Outcome != pb.Outcome_OUTCOME_REJECTED || response.Failure.GetReason() != pb.Failure_REASON_OVERLOADED {
		return false
	}
	var write writeIdentity
	if response.Id == a.lastRequestID {
		write = a.lastWrite
	}
	return a.window.storms.recordRefusal(write, response.Failure.RetryDelay())
}
