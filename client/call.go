package client

import (
	"container/list"
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

const (
	// deadlineSlack extends a write's deadline in cluster time past the caller's
	// own, so that clock differences between nodes do not refuse it early.
	deadlineSlack = 5 * time.Second
	// maxWriteTimeout keeps that deadline within the cluster's limit.
	maxWriteTimeout = pb.MaxWriteDeadline - 4*deadlineSlack
	// maxReadTimeout keeps a deadline from overflowing.
	maxReadTimeout = 24 * time.Hour
)

// call is one request, from Submit to its result. It is in flight on a
// connection, waiting for a connection, or waiting out a retry delay.
type call struct {
	nodeselect.Call
	done            func(*pb.Response)
	byteCount       int
	start, deadline time.Duration
	retry           retry.State

	// The WriteID's fixed part, chosen at the first attempt.
	sequence       uint64
	deadlineMicros int64
	sentMicros     int64

	// The current attempt; connection is nil if there is none.
	connection *connection
	limit      *retry.InFlightLimit
	attemptID  uint64

	// waitElement is set while the call waits for a connection.
	waitElement *list.Element
	waitKey     waitKey

	wakeAt        time.Duration
	scheduleIndex int

	result *pb.Response // set once finished
	next   *call        // in Client.finished
}

type callList struct{ first, last *call }

func (l *callList) append(c *call) {
	if l.first == nil {
		l.first = c
	} else {
		l.last.next = c
	}
	l.last = c
}

// Submit is the asynchronous form of every other method, for callers that keep
// many requests in flight. It never blocks, and calls done exactly once, within
// timeout, with the outcome of the whole request rather than of one attempt.
//
// The client owns request until then, and overwrites its ID, generation, remaining
// time and WriteID. done must not block; it may run before Submit returns. A read or load
// that spans shards is answered for a prefix only, as [pb.Request] describes.
func (c *Client) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	c.startCall(request, timeout, done)
}

// startCall returns nil if it refused the request.
func (c *Client) startCall(request *pb.Request, timeout time.Duration, done func(*pb.Response)) *call {
	setWriteID(request, nil)
	if err := request.Validate(); err != nil {
		done(newRejection(ReasonInvalid, err.Error()))
		return nil
	}
	now := readClock()
	call := &call{
		Call: nodeselect.Call{Request: request}, done: done, byteCount: request.SizeVT(),
		start: now, deadline: now + min(timeout, maxReadTimeout), scheduleIndex: unscheduled,
	}
	call.retry.IsWrite, call.retry.IsBulk = request.IsWrite(), request.Load != nil
	if call.retry.IsWrite {
		call.deadline = now + min(timeout, maxWriteTimeout)
	}

	c.mutex.Lock()
	if refusal := c.checkAdmission(call); refusal != nil {
		c.unlock()
		done(refusal)
		return nil
	}
	c.pendingBytes += call.byteCount
	c.stats.RequestCount++
	if call.retry.IsWrite {
		c.stats.WriteCount++
	}
	c.budget.Deposit(now)
	c.advanceCall(call, now)
	c.unlock()
	return call
}

func (c *Client) checkAdmission(call *call) *pb.Response {
	switch pendingCount := len(c.schedule.calls); {
	case c.closed:
		return newRejection(ReasonUnavailable, closedMessage)
	case call.byteCount > maxEncodedRequestBytes:
		return newRejection(ReasonInvalid,
			fmt.Sprintf("request encodes to %d bytes; the limit is %d", call.byteCount, maxEncodedRequestBytes))
	case pendingCount >= c.config.MaxPendingRequests ||
		pendingCount > 0 && c.pendingBytes+call.byteCount > c.config.MaxPendingBytes:
		return newRejection(ReasonOverloaded, "the client has reached MaxPendingRequests or MaxPendingBytes")
	}
	return nil
}

func newRejection(reason Reason, message string) *pb.Response {
	return &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: reason, Message: message}}
}

func setWriteID(request *pb.Request, id *pb.WriteID) {
	if request.Txn != nil {
		request.Txn.WriteId = id
	} else if request.Load != nil {
		request.Load.WriteId = id
	}
}

func (c *Client) wakeDueCalls() {
	c.mutex.Lock()
	defer c.unlock()
	now := readClock()
	c.schedule.runDueCalls(now, func(call *call) { c.advanceCall(call, now) })
}

// advanceCall takes the call's next step, and finishes or reschedules it.
func (c *Client) advanceCall(call *call, now time.Duration) {
	switch {
	case now >= call.deadline:
		if call.connection != nil && !c.isReceiverLate(call.connection, now) {
			c.selector.RecordTimeout(&call.Call, now)
		}
		c.abortCall(call, "timed out")
	case call.connection == nil:
		c.sendAttempt(call, now)
	default:
		c.checkAttempt(call, now)
	}
}

func (c *Client) abortCall(call *call, cause string) {
	if call.isWaitingForRoom() {
		cause += " behind earlier requests that the shard has not answered"
	} else if call.waitElement != nil && c.lastDialError != nil {
		cause = fmt.Sprintf("%s without a connection (%v)", cause, c.lastDialError)
	}
	c.finishCall(call, call.retry.Abort(cause))
}

func (c *Client) finishCall(call *call, result *pb.Response) {
	c.inFlight.removeAttempt(call.attemptID)
	c.waiting.removeCall(call)
	c.schedule.removeCall(call)
	if call.limit != nil {
		c.releaseRoom(call, false, readClock())
	}
	if call.sequence != 0 {
		c.window.FinishWrite(call.sequence)
	}
	if call.Request.GetRoutes != nil {
		now := readClock()
		c.selector.EndRouteQuery(result, now)
		c.waiting.pollQueue(unroutedKey, now)
	}
	c.pendingBytes -= call.byteCount
	call.result = result
	c.finished.append(call)
}
