package transactions

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
)

// sender is a task queue whose tasks' requests leave in one batch. Only those tasks may send.
type sender struct {
	Options
	counters *Counters
	queue    *env.Queue
	// windows, isSilentHome, lateCommits, keyUses and homeSessions are zero unless the sender is a coordinator's.
	windows      *windowTable
	isSilentHome map[ids.ShardID]bool
	lateCommits  lateCommits
	keyUses      keyUseTable
	homeSessions homeSessions
	requests     []*pb.Request
	handlers     []responseHandler
}

type responseHandler struct {
	// receive runs on the queue.
	receive func(*pb.Response)
	// hasRoom, if set, reports from any task whether the response of a read may be built.
	hasRoom func() bool
	window  *window
	// windowExitDelay is how long a step that waits for a lock stays in window.
	windowExitDelay time.Duration
}

// batchResponder indexes handlers by request ID.
type batchResponder struct {
	sender   *sender
	handlers []responseHandler
}

func newSender(options Options, counters *Counters) *sender {
	s := &sender{Options: options, counters: counters}
	s.queue = env.NewBatchQueue(options.Runtime, s.flushRequests)
	return s
}

func (s *sender) sendRequest(request *pb.Request, handler responseHandler) {
	// A prepare that waits for a lock is no load.
	if s.windows != nil && (!isPrepare(request) || request.Txn.Phase.NoWait) {
		if handler.window, handler.windowExitDelay = s.windows.beginStep(request.FirstKey()), stepExitDelay; request.Resolution != nil {
			handler.windowExitDelay = releaseExitDelay
		}
	}
	request.Id = uint64(len(s.requests))
	s.requests, s.handlers = append(s.requests, request), append(s.handlers, handler)
}

func (s *sender) flushRequests() {
	if s.windows != nil {
		s.windows.startQueued()
	}
	if len(s.requests) > 0 {
		s.Execute(s.requests, &batchResponder{s, s.handlers})
		s.requests, s.handlers = nil, nil
	}
}

func (s *sender) postAfter(delay time.Duration, task func()) (cancel func()) {
	return s.Runtime.After(delay, func() { s.queue.Post(task) })
}

// hasSent reports whether responder is that of one of the sender's batches.
func (s *sender) hasSent(responder Responder) bool {
	batch, isBatch := responder.(*batchResponder)
	return isBatch && batch.sender == s
}

func (b *batchResponder) Respond(response *pb.Response) {
	b.sender.queue.Post(func() {
		b.leaveWindow(response.Id)
		handler := b.handlers[response.Id]
		b.handlers[response.Id] = responseHandler{} // A slow request must not retain the others of its batch.
		handler.receive(response)
	})
}

// ReportWait takes a step that waits for a lock or a claim out of its window, which it would otherwise close to other partitions.
func (b *batchResponder) ReportWait(requestID uint64) {
	if b.sender.windows == nil {
		return
	}
	b.sender.queue.Post(func() {
		if handler := &b.handlers[requestID]; handler.window != nil {
			b.sender.postAfter(handler.windowExitDelay, func() { b.leaveWindow(requestID) })
		}
	})
}

func (b *batchResponder) leaveWindow(requestID uint64) {
	if handler := &b.handlers[requestID]; handler.window != nil {
		b.sender.windows.endStep(handler.window)
		handler.window = nil
	}
}

// HasRoom implements gateway.BoundedResponder.
func (b *batchResponder) HasRoom(requestID uint64, _ int) bool {
	hasRoom := b.handlers[requestID].hasRoom
	return hasRoom == nil || hasRoom()
}
