package server

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/histogram"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// The limits of one stream.
const (
	// maxWindowRequests counts requests that are executing or whose responses are queued.
	maxWindowRequests = rpc.MaxWindowRequests
	// maxWindowBytes counts executing requests and queued responses.
	maxWindowBytes = rpc.MaxWindowBytes
	// maxSmallResponseBytes is the size of a response that is kept even without room.
	maxSmallResponseBytes = 1 << 10
	// recordOverheadBytes is the memory of a record beside its encoding.
	recordOverheadBytes = 128
	// chargeStepBytes saves most responses an update of the connection's account.
	chargeStepBytes = 4 << 10
	// maxBatchBytes bounds a batch of several responses, well below the 4 MiB
	// that gRPC clients accept by default.
	maxBatchBytes = 1 << 20
)

// window holds a stream's requests from admission until their responses are
// taken for sending. One reader admits, one writer takes, and any goroutine may respond.
type window struct {
	connection *connection
	durations  *histogram.Durations
	storms     stormDetector
	// allowedKeys is nil unless the caller has prefixes.
	allowedKeys keys.RangeSet
	// wakeWriter is called, under mutex, when takeResponses has something new to say.
	wakeWriter func()

	mutex   sync.Mutex
	hasRoom sync.Cond

	executingCount, executingBytes int
	queue                          []queuedResponse
	queuedRoutes                   map[routeVersion]bool
	// The memory of queue, of the batch being sent, and what the connection was last charged for both.
	queuedBytes, sendingBytes, chargedBytes int
	delayed                                 delayedRefusals
	// clockRequested calls for a batch even if it is empty.
	clockRequested bool
	// isDeferred says that the writer has left queue for more responses.
	isDeferred bool
	// cause, once set, ends the stream as soon as the window is empty.
	cause error
	// closed says that nothing more will be admitted or sent.
	closed bool
}

// queuedResponse has requestID and plain if response is nil.
type queuedResponse struct {
	response          *pb.Response
	requestID         uint64
	plain             kv.PlainResponse
	size, memoryBytes int
}

func newQueuedResponse(response *pb.Response) queuedResponse {
	size := response.SizeVT()
	return queuedResponse{response: response, size: size, memoryBytes: size + recordOverheadBytes*len(response.Records)}
}

func newPlainResponse(requestID uint64, plain kv.PlainResponse) queuedResponse {
	// These bound the ID, the outcome and the version or the conflict's length; and the counter.
	size := 4 + 2*binary.MaxVarintLen64 + plain.Conflict.SizeVT()
	if plain.HasCounter {
		size += 2 + binary.MaxVarintLen64
	}
	if size > maxSmallResponseBytes {
		response := &pb.Response{Id: requestID}
		plain.FillResponse(response)
		return newQueuedResponse(response)
	}
	return queuedResponse{requestID: requestID, plain: plain, size: size, memoryBytes: size}
}

func (q queuedResponse) isSmall() bool { return q.size <= maxSmallResponseBytes }

func newWindow(connection *connection, durations *histogram.Durations, wakeWriter func()) *window {
	w := &window{connection: connection, durations: durations, storms: stormDetector{start: time.Now()}, wakeWriter: wakeWriter}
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

// isFullLocked heeds an account only while the window holds part of it, because
// only the release of that part wakes the reader.
func (w *window) isFullLocked() bool {
	return !w.closed && (w.executingCount+len(w.queue) >= maxWindowRequests || w.executingBytes+w.queuedBytes >= maxWindowBytes ||
		w.executingCount > 0 && !w.connection.executing.HasRoom(0) || len(w.queue) > 0 && !w.connection.unsent.HasRoom(0))
}

func (w *window) enqueueResponse(queued queuedResponse) {
	if w.closed {
		return
	}
	if w.allowedKeys != nil {
		queued = queued.hideForeignResult(w.allowedKeys)
	}
	// A local read has checked for room, but a forwarded one or a conflict has not.
	if !queued.isSmall() && (w.queuedBytes >= 2*maxWindowBytes || !w.connection.unsent.CanKeep(queued.memoryBytes)) {
		queued = newOverflowResponse(queued.response)
	}
	w.queue = append(w.queue, queued)
	if w.queuedBytes += queued.memoryBytes; w.queuedBytes+w.sendingBytes >= w.chargedBytes+chargeStepBytes {
		w.updateCharge()
	}
	if len(w.queue) == 1 || w.isDeferred && !w.canDeferLocked() {
		w.wakeWriter()
	}
}

func (w *window) updateCharge() {
	if change := w.queuedBytes + w.sendingBytes - w.chargedBytes; change != 0 {
		w.connection.unsent.Add(change)
		w.chargedBytes += change
	}
}

// newOverflowResponse replaces a response for which there is no room.
func newOverflowResponse(response *pb.Response) queuedResponse {
	replacement := &pb.Response{Id: response.Id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.UnreadFailure}
	if isRead := len(response.Records) > 0 && response.Version == 0; !isRead && response.Outcome != pb.Outcome_OUTCOME_CONFLICT {
		// Only a read or a conflict is certain to have changed no record.
		replacement.Outcome = pb.Outcome_OUTCOME_UNKNOWN
	}
	return newQueuedResponse(replacement)
}

// markSent releases the batch that takeResponses returned last.
func (w *window) markSent() {
	w.connection.unsent.recordProgress()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sendingBytes = 0
	w.updateCharge()
	w.hasRoom.Signal()
}

// requestClock makes the writer send a batch.
func (w *window) requestClock() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clockRequested = true
	w.wakeWriter()
}

// takeResponses moves the oldest responses to the empty batch, while they fit.
// isDue says whether to send a batch, which may be empty. An error says why the
// stream has ended.
func (w *window) takeResponses(batch *responseBatch) (isDue bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isDue = len(w.queue) > 0 || w.clockRequested
	if w.closed = w.closed || !isDue && w.cause != nil && w.executingCount+w.delayed.count == 0; w.closed {
		return false, w.cause
	}
	count, size := 0, 0
	for _, queued := range w.queue {
		if count > 0 && size+queued.size > maxBatchBytes {
			break
		}
		batch.addResponse(queued)
		count, size = count+1, size+queued.size
		w.queuedBytes -= queued.memoryBytes
		w.sendingBytes += queued.memoryBytes
	}
	w.queue = slices.Delete(w.queue, 0, count)
	w.clockRequested, w.queuedRoutes = false, nil
	w.hasRoom.Signal()
	if isDue && (len(w.queue) > 0 || w.cause != nil) {
		w.wakeWriter()
	}
	return isDue, nil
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
	w.queue, w.queuedBytes, w.sendingBytes = nil, 0, 0
	w.updateCharge()
	w.wakeWriter()
	w.hasRoom.Signal()
}
