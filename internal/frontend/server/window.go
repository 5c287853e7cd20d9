package server

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/histogram"
)

// The limits of one stream.
const (
	// maxWindowRequests counts requests that are executing or whose responses are queued.
	maxWindowRequests = 16 << 10
	// maxWindowBytes counts executing requests and queued responses.
	maxWindowBytes = 32 << 20
	// maxQueuedBytes is the hard limit of queued responses. Small requests that
	// were admitted together can each return a megabyte.
	maxQueuedBytes = 2 * maxWindowBytes
	// maxSmallResponseBytes is the size of a response that maxQueuedBytes spares.
	maxSmallResponseBytes = 1 << 10
	// maxBatchBytes bounds a batch of several responses, well below the 4 MiB
	// that gRPC clients accept by default.
	maxBatchBytes = 1 << 20
)

// window holds a stream's requests from admission until their responses are
// taken for sending. One reader admits, one writer takes, and any goroutine may respond.
type window struct {
	durations *histogram.Durations
	storms    stormDetector
	// wakeWriter is called, under mutex, when takeResponses has something new to say.
	wakeWriter func()

	mutex   sync.Mutex
	hasRoom sync.Cond

	executingCount, executingBytes int
	queue                          []queuedResponse
	queuedBytes                    int
	delayed                        delayedRefusals
	// clockRequested calls for a batch even if it is empty.
	clockRequested bool
	// cause, once set, ends the stream as soon as the window is empty.
	cause error
	// closed says that nothing more will be admitted or sent.
	closed bool
}

type queuedResponse struct {
	response *pb.Response
	size     int
}

func newQueuedResponse(response *pb.Response) queuedResponse {
	return queuedResponse{response, response.SizeVT()}
}

func newWindow(durations *histogram.Durations, wakeWriter func()) *window {
	w := &window{durations: durations, storms: stormDetector{start: time.Now()}, wakeWriter: wakeWriter}
	w.hasRoom.L = &w.mutex
	return w
}

// waitForRoom blocks until the window is below its limits, or has closed.
func (w *window) waitForRoom() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.isFullLocked() {
		w.hasRoom.Wait()
	}
}

// isFull reports whether waitForRoom would block. New room comes with a call of wakeWriter.
func (w *window) isFull() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isFullLocked()
}

func (w *window) isFullLocked() bool {
	return !w.closed && (w.executingCount+len(w.queue) >= maxWindowRequests || w.executingBytes+w.queuedBytes >= maxWindowBytes)
}

func (w *window) enqueueResponse(queued queuedResponse) {
	if w.closed {
		return
	}
	if queued.size > maxSmallResponseBytes && w.queuedBytes >= maxQueuedBytes {
		queued = newQueuedResponse(newOverflowResponse(queued.response))
	}
	w.queue = append(w.queue, queued)
	w.queuedBytes += queued.size
	if len(w.queue) == 1 {
		w.wakeWriter()
	}
}

// newOverflowResponse replaces a response for which the queue has no room.
func newOverflowResponse(response *pb.Response) *pb.Response {
	replacement := newRejection(response.Id, pb.Failure_REASON_OVERLOADED,
		"too many bytes of responses are waiting for the client to read them")
	if len(response.Records) == 0 {
		// Only a read is certain to have had no effect.
		replacement.Outcome = pb.Outcome_OUTCOME_UNKNOWN
	}
	return replacement
}

// requestClock makes the writer send a batch.
func (w *window) requestClock() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clockRequested = true
	w.wakeWriter()
}

// takeResponses appends the oldest responses, up to one batch, to responses.
// isDue says whether to send a batch, which may be empty. An error says why the
// stream has ended.
func (w *window) takeResponses(responses []*pb.Response) (_ []*pb.Response, isDue bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isDue = len(w.queue) > 0 || w.clockRequested
	if w.closed = w.closed || !isDue && w.cause != nil && w.executingCount+w.delayed.count == 0; w.closed {
		return responses, false, w.cause
	}
	count, size := 0, 0
	for _, queued := range w.queue {
		if count > 0 && size+queued.size > maxBatchBytes {
			break
		}
		responses = append(responses, queued.response)
		count, size = count+1, size+queued.size
	}
	w.queue = slices.Delete(w.queue, 0, count)
	w.queuedBytes -= size
	w.clockRequested = false
	w.hasRoom.Signal()
	if isDue && (len(w.queue) > 0 || w.cause != nil) {
		w.wakeWriter()
	}
	return responses, isDue, nil
}

// endReading lets a client that has closed its side still get its responses.
func (w *window) endReading(cause error) {
	if errors.Is(cause, io.EOF) {
		w.finish(cause)
	} else {
		w.abort(cause)
	}
}

// finish ends the stream with cause once every admitted request is answered.
func (w *window) finish(cause error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.cause = cmp.Or(w.cause, cause)
	w.wakeWriter()
}

// abort ends the stream with cause now. Later responses are discarded.
func (w *window) abort(cause error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.cause, w.closed = cause, true
	w.wakeWriter()
	w.hasRoom.Signal()
}
