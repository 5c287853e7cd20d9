package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const (
	// maxBatchBytes ends a batch; a larger request travels alone.
	maxBatchBytes          = 1 << 20
	maxEncodedRequestBytes = rpc.MaxMessageBytes - 1<<10
	// maxQueuedBatchCount bounds what waits behind a socket that does not drain.
	maxQueuedBatchCount = 16
	// maxBatchAge bounds that in time too. A write that times out before it is queued ends as rejected, not unknown.
	maxBatchAge = 25 * time.Millisecond
	// While earlier requests are unanswered, new ones gather for up to the batch delay or
	// eagerBatchBytes, because a system call costs both ends more than several requests do.
	// At a mean interval above batchedIntervalFactor times that delay, a request would nearly always wait alone.
	// minBatchDelay divides no round of a node, which takes arrivals in one phase for blocking callers.
	// A node with long rounds asks for up to maxBatchDelay, and one that lacks CPU for up to maxAdvisedDelay.
	minBatchDelay, maxBatchDelay = 2300 * time.Microsecond, 10 * time.Millisecond
	maxAdvisedDelay              = 100 * time.Millisecond
	eagerBatchBytes              = 32 << 10
	batchedIntervalFactor        = 4
	// Beyond maxBatchDelay, a request gathers for no longer than its timeout divided by timeoutBatchDivisor.
	timeoutBatchDivisor = 16
	// Unless a node or the link needs a longer delay, a batch of minEagerRequests reads leaves once it has half of the
	// connection's requests. Their callers would otherwise spend most of their time here. Writes wait for a round anyway.
	minEagerRequests = 12
	// A batch above maxInlineBytes takes longer to write than a goroutine takes to start.
	maxInlineBytes = 16 << 10
)

// encodedBatch is a RequestBatch in wire format.
type encodedBatch struct {
	rpc.Message  // nil: a batch is only sent, never decoded
	data         []byte
	requestCount int
	hasWrite     bool
}

// encodedBatches is shared, so that an idle connection holds no buffer, and a busy one gets one from the CPU's cache.
var encodedBatches = sync.Pool{New: func() any { return new(encodedBatch) }}

func (b *encodedBatch) SizeVT() int { return len(b.data) }

func (b *encodedBatch) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, b.data), nil
}

// sender encodes, batches and writes one connection's requests. It has no access to its
// dispatcher, whose mutex no caller may hold. It has a goroutine only while it writes.
type sender struct {
	socket        *rpc.Conn
	close         context.CancelFunc
	hybridTime    hybridTimeCarrier
	recoveryEpoch recoveryEpochCarrier
	isBlocking    *atomic.Bool

	// The client reads these without mutex. isWriting says that the sending goroutine
	// has begun to run, so that whatever is still queued waits for the socket.
	isFull, isWriting atomic.Bool

	mutex sync.Mutex
	queue []*encodedBatch
	// The remaining times in the newest batch count from batchStart, if it hasNodeTime.
	nodeClock   admission.RemoteClock
	batchStart  time.Duration
	hasNodeTime bool
	// dueTime ends the newest batch's wait. All senders of the process use the same times, so they share timers.
	dueTime time.Duration
	// isSending gives one goroutine the socket.
	isSending bool
	// timerTime is when the earliest timer fires, or zero.
	timerTime time.Duration
	// unansweredCount requests have left queue.
	unansweredCount int
	enqueuedAt      time.Duration
	// meanInterval is a moving average of the time between two requests.
	meanInterval time.Duration
	// advisedDelay is the node's latest batch_delay_micros.
	advisedDelay time.Duration
	// Until urgentUntil, a request may be unanswered whose response must not wait for others.
	urgentUntil time.Duration
	downlink    downlinkMeter
}

func (s *sender) getBatchDelay() time.Duration {
	return max(s.advisedDelay, minBatchDelay, s.downlink.getBatchDelay())
}

// getResponseDelay returns the response_delay_micros of a batch that leaves now. Only a node that knows that field advises such a delay.
func (s *sender) getResponseDelay(now time.Duration) time.Duration {
	if s.advisedDelay <= maxBatchDelay || now < s.urgentUntil {
		return 0
	}
	return s.advisedDelay
}

func (s *sender) getMaxBatchedInterval() time.Duration {
	return batchedIntervalFactor * s.getBatchDelay()
}

// enqueueRequest encodes request, of about byteCount bytes, and does not retain it.
// After this or any other method that returns mustFlush, the caller calls flush.
func (s *sender) enqueueRequest(request *pb.Request, byteCount int, deadline, now time.Duration) (mustFlush bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.queue) - 1; last < 0 || len(s.queue[last].data)+byteCount > maxBatchBytes || s.isBatchOld(now) {
		s.beginBatch(now)
	}
	// A ping measures the path, and not this wait.
	if wait := s.dueTime - now; wait > maxBatchDelay && (request.GetRoutes != nil || wait > (deadline-now)/timeoutBatchDivisor) {
		s.dueTime = now.Truncate(maxBatchDelay) + maxBatchDelay
	}
	if request.GetRoutes != nil {
		s.urgentUntil = max(s.urgentUntil, now+2*maxBatchDelay)
	} else if deadline-now < timeoutBatchDivisor*maxAdvisedDelay {
		s.urgentUntil = max(s.urgentUntil, deadline)
	}
	if request.RemainingMs = admission.ToRemainingMs(deadline - now); s.hasNodeTime {
		request.RemainingMs = admission.ToRemainingMs(deadline - s.batchStart)
	}
	batch, size := s.queue[len(s.queue)-1], request.SizeVT()
	batch.data = s.recoveryEpoch.appendIfNewer(s.hybridTime.appendIfNewer(batch.data))
	data := protowire.AppendVarint(protowire.AppendTag(batch.data, rpc.BatchRequestsField, protowire.BytesType), uint64(size))
	batch.data = slices.Grow(data, size)[:len(data)+size]
	_, _ = request.MarshalToSizedBufferVT(batch.data) // Fills the last size bytes; these messages cannot fail to encode.
	batch.requestCount++
	batch.hasWrite = batch.hasWrite || request.IsWrite()
	// The cap lets a burst after an idle period be batched within a few requests.
	s.meanInterval += (min(now-s.enqueuedAt, 4*s.getMaxBatchedInterval()) - s.meanInterval) / 4
	s.enqueuedAt = now
	return s.claimSocket(now)
}

// beginBatch gives the batch the node's time, so that the node can tell how long
// it has waited here and in the sockets.
func (s *sender) beginBatch(now time.Duration) {
	batch, nodeTime := s.appendEmptyBatch(), s.nodeClock.Estimate(now)
	s.dueTime = now.Truncate(min(s.getBatchDelay(), maxBatchDelay)) + s.getBatchDelay()
	if s.batchStart, s.hasNodeTime = now, nodeTime != 0; s.hasNodeTime {
		batch.data = protowire.AppendVarint(protowire.AppendTag(batch.data, rpc.BatchClusterTimeField, protowire.VarintType), uint64(nodeTime))
	}
	if s.isBlocking.Load() {
		batch.data = protowire.AppendVarint(protowire.AppendTag(batch.data, rpc.BatchIsBlockingField, protowire.VarintType), 1)
	}
}

func (s *sender) appendEmptyBatch() *encodedBatch {
	batch := encodedBatches.Get().(*encodedBatch)
	*batch = encodedBatch{data: batch.data[:0]}
	s.setQueue(append(s.queue, batch))
	return batch
}

func (s *sender) setQueue(queue []*encodedBatch) {
	s.queue = queue
	s.isFull.Store(len(queue) >= maxQueuedBatchCount)
}

func (s *sender) sendQuery(query *pb.Request) {
	if now := readClock(); s.enqueueRequest(query, query.SizeVT(), now+maxReadTimeout, now) {
		s.flush()
	}
}

// isLate reports whether queued requests wait for this process, and not for the socket.
func (s *sender) isLate(now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue) > 0 && !s.isWriting.Load() && (len(s.queue) > 1 || s.isBatchOld(now))
}

func (s *sender) isNodeSaturated() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.advisedDelay > maxBatchDelay
}

func (s *sender) isBatchOld(now time.Duration) bool {
	return now > max(s.batchStart+maxBatchAge, s.dueTime+maxBatchAge/2)
}

func (s *sender) countResponses(batch *pb.ResponseBatch, now time.Duration) (mustFlush bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nodeClock.Observe(ids.Timestamp(batch.ClusterTimeMicros), now)
	s.hybridTime.observeResponse(batch.HybridTimeMicros)
	if s.advisedDelay = min(time.Duration(batch.BatchDelayMicros)*time.Microsecond, maxAdvisedDelay); s.isBlocking.Load() {
		s.advisedDelay = 0
	} else if s.advisedDelay > maxBatchDelay {
		s.advisedDelay = s.advisedDelay.Truncate(maxBatchDelay) // so that the senders of a process still share timers
	}
	s.unansweredCount -= len(batch.Responses)
	s.downlink.recordBatch(batch, s.unansweredCount == 0, now)
	return s.claimSocket(now)
}

func (s *sender) claimSocket(now time.Duration) (mustFlush bool) {
	if s.isSending {
		return false
	}
	s.isSending = s.checkDue(now)
	return s.isSending
}

// checkDue reports whether to send now. If the queue is worth holding back for
// more requests, it sets the timer instead.
func (s *sender) checkDue(now time.Duration) bool {
	if len(s.queue) != 1 || s.unansweredCount == 0 || now >= s.dueTime ||
		len(s.queue[0].data) >= eagerBatchBytes || s.meanInterval > s.getMaxBatchedInterval() ||
		!s.queue[0].hasWrite && s.queue[0].requestCount >= max(minEagerRequests, s.unansweredCount) && s.getBatchDelay() == minBatchDelay {
		return len(s.queue) > 0
	}
	if s.timerTime == 0 || s.dueTime < s.timerTime {
		s.timerTime = s.dueTime
		scheduleSend(s, s.dueTime, now)
	}
	return false
}

func (s *sender) handleTimer() (mustFlush bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timerTime = 0
	return s.claimSocket(readClock())
}

// flush never blocks. It writes a small batch itself, which saves a goroutine's wake-up.
func (s *sender) flush() {
	s.mutex.Lock()
	if eventloop.IsSupported && len(s.queue[0].data) <= maxInlineBytes {
		s.sendBatch()
	}
	mustContinue := s.socket.Socket.HasBacklog() || len(s.queue) > 0 && s.checkDue(readClock())
	s.isSending = mustContinue
	s.mutex.Unlock()
	if mustContinue {
		go s.sendWhileDue()
	}
}

func (s *sender) sendWhileDue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWriting.Store(true)
	for s.waitForSocket(); s.checkDue(readClock()); s.waitForSocket() {
		s.sendBatch()
	}
	s.isWriting.Store(false)
	s.isSending = false
}

// waitForSocket releases mutex until the kernel has every written byte.
func (s *sender) waitForSocket() {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	s.socket.Socket.WaitForBacklog()
}

// sendBatch releases mutex while it writes the oldest batch.
func (s *sender) sendBatch() {
	batch := s.queue[0]
	s.setQueue(slices.Delete(s.queue, 0, 1))
	s.unansweredCount, s.downlink.sendTime = s.unansweredCount+batch.requestCount, readClock()
	if delay := s.getResponseDelay(s.downlink.sendTime); delay > 0 {
		batch.data = protowire.AppendVarint(protowire.AppendTag(batch.data, rpc.BatchResponseDelayField, protowire.VarintType), uint64(delay.Microseconds()))
	}
	s.mutex.Unlock()
	defer s.mutex.Lock()
	if s.socket.Send(batch) != nil {
		s.close() // The receiver then fails and cleans up.
	}
	encodedBatches.Put(batch)
}
