package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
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
	// While earlier requests are unanswered, new ones gather for up to
	// maxBatchDelay or eagerBatchBytes. A system call costs both ends more than
	// several requests do; a request on an idle connection never waits.
	maxBatchDelay   = 2 * time.Millisecond
	eagerBatchBytes = 32 << 10
	// maxInlineBytes fits the smallest send buffer of a socket. That buffer is
	// empty once every request is answered, so such a write cannot block.
	maxInlineBytes = 2 << 10
	// Field numbers of RequestBatch.
	requestsField, clusterTimeField = 1, 2
)

// sender batches a connection's requests, and has a goroutine only while it
// writes. Requests are encoded as they are queued, so nothing reads a caller's
// memory after its call has finished, even if that call was canceled before the
// socket took it. The client's mutex guards a sender.
type sender struct {
	client *Client
	socket *rpc.Conn
	close  context.CancelFunc

	queue [][]byte // encoded RequestBatch messages
	spare []byte   // the buffer of a sent batch
	// The remaining times in the newest batch count from batchStart, if it hasNodeTime.
	nodeClock   admission.RemoteClock
	batchStart  time.Duration
	hasNodeTime bool
	// queuedCount requests are in queue, and unansweredCount have left it.
	queuedCount, unansweredCount int
	sentAt, pingWrittenAt        time.Duration
	// isSending gives one goroutine the socket and message. isWriting says that it has
	// begun to run, so that whatever is still queued waits for the socket.
	isSending, isWriting bool
	message              pb.RequestBatch
	timer                *time.Timer
	isTimerSet           bool
}

func (s *sender) isFull() bool { return len(s.queue) >= maxQueuedBatchCount }

// enqueueRequest needs a request that has its RemainingMs.
func (s *sender) enqueueRequest(request *pb.Request, now time.Duration) {
	size, age := request.SizeVT(), now-s.batchStart
	// A queued batch that is empty is a ping, and must stay empty.
	if last := len(s.queue) - 1; last < 0 || len(s.queue[last]) == 0 || len(s.queue[last])+size > maxBatchBytes || age > maxBatchAge {
		s.beginBatch(now)
	} else if s.hasNodeTime && age >= time.Millisecond {
		size -= protowire.SizeVarint(uint64(request.RemainingMs))
		request.RemainingMs += admission.ToRemainingMs(age)
		size += protowire.SizeVarint(uint64(request.RemainingMs))
	}
	batch := &s.queue[len(s.queue)-1]
	encoded := protowire.AppendVarint(protowire.AppendTag(*batch, requestsField, protowire.BytesType), uint64(size))
	*batch = slices.Grow(encoded, size)[:len(encoded)+size]
	_, _ = request.MarshalToSizedBufferVT(*batch) // Fills the last size bytes; these messages cannot fail to encode.
	s.queuedCount++
	s.startSending(now)
}

// beginBatch gives the batch the node's time, so that the node can tell how long
// it has waited here and in the sockets.
func (s *sender) beginBatch(now time.Duration) {
	batch := s.spare
	nodeTime := s.nodeClock.Estimate(now)
	if s.batchStart, s.hasNodeTime = now, nodeTime != 0; s.hasNodeTime {
		batch = protowire.AppendVarint(protowire.AppendTag(batch, clusterTimeField, protowire.VarintType), uint64(nodeTime))
	}
	s.queue, s.spare = append(s.queue, batch), nil
}

func (s *sender) enqueuePing(now time.Duration) {
	s.queue = append(s.queue, nil)
	s.startSending(now)
}

func (s *sender) countResponses(batch *pb.ResponseBatch, now time.Duration) {
	s.nodeClock.Observe(ids.Timestamp(batch.ClusterTimeMicros), now)
	s.unansweredCount -= len(batch.Responses)
	s.startSending(now)
}

func (s *sender) startSending(now time.Duration) {
	if s.isSending || !s.checkDue(now) {
		return
	}
	s.isSending = true
	if s.canSendInline() && s.client.inlineSender == nil {
		s.client.inlineSender = s
	} else {
		go s.sendWhileDue()
	}
}

// checkDue reports whether to send now. If the queue is worth holding back for
// more requests, it sets the timer instead.
func (s *sender) checkDue(now time.Duration) bool {
	delay := s.sentAt + maxBatchDelay - now
	if isGathering := s.unansweredCount > 0 && len(s.queue) == 1 && len(s.queue[0]) < eagerBatchBytes; !isGathering || delay <= 0 {
		return len(s.queue) > 0
	}
	if s.timer == nil {
		s.timer = time.AfterFunc(delay, s.handleTimer)
	} else if !s.isTimerSet {
		s.timer.Reset(delay)
	}
	s.isTimerSet = true
	return false
}

func (s *sender) handleTimer() {
	s.client.lockAsSender()
	wasSending := s.isSending
	s.isTimerSet, s.isSending = false, true
	s.client.mutex.Unlock()
	if !wasSending {
		s.sendWhileDue()
	}
}

func (s *sender) canSendInline() bool {
	return s.unansweredCount == 0 && len(s.queue) == 1 && len(s.queue[0]) <= maxInlineBytes
}

// sendInline saves the caller of an idle connection a goroutine's wake-up.
func (s *sender) sendInline() {
	if s.canSendInline() {
		s.sendBatch()
	}
	if s.isSending = len(s.queue) > 0 && s.checkDue(readClock()); s.isSending {
		go s.sendWhileDue()
	}
}

func (s *sender) sendWhileDue() {
	s.client.lockAsSender()
	defer s.client.mutex.Unlock()
	s.isWriting = true
	for s.checkDue(readClock()) {
		s.sendBatch()
		if socket := s.socket.Socket; socket.HasBacklog() {
			s.client.mutex.Unlock()
			socket.WaitForBacklog()
			s.client.lockAsSender()
		}
	}
	s.isSending, s.isWriting = false, false
}

// sendBatch releases the client's mutex while it writes the oldest batch.
func (s *sender) sendBatch() {
	batch := s.queue[0]
	s.queue = slices.Delete(s.queue, 0, 1)
	s.unansweredCount += s.queuedCount
	if s.queuedCount > 0 {
		s.client.selector.RecordBatch(s.queuedCount)
	}
	s.queuedCount, s.sentAt = 0, readClock()
	if len(batch) == 0 {
		s.pingWrittenAt = s.sentAt
	}
	s.client.mutex.Unlock()
	// Unknown fields are encoded verbatim.
	s.message.ProtoReflect().SetUnknown(batch)
	if s.socket.Send(&s.message) != nil {
		s.close() // The receiver then fails and cleans up.
	}
	s.client.lockAsSender()
	s.spare = batch[:0]
}

// lockAsSender acquires the client's mutex. That is handed on in order of arrival,
// and each connection may have a goroutine that sends, while a few receive for all.
// If the senders all waited for it, responses would go unread, and cause more senders.
func (c *Client) lockAsSender() {
	c.senderMutex.Lock()
	defer c.senderMutex.Unlock()
	c.mutex.Lock()
}
