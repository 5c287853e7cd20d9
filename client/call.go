package client

import (
	"container/list"
	"fmt"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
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
	start, deadline time.Duration
	retry           retry.State
	writeID         pb.WriteID
	// otherShards is as of the call's start.
	otherShards uint64
	// window assigned the sequence of writeID. It is nil if the next attempt needs a new sequence.
	window *writeWindow
	// writeDeadline is the deadline of the next attempt's writeID, or zero before the first.
	writeDeadline ids.Timestamp

	// The current attempt; connection is nil if there is none.
	connection *connection
	limit      *retry.InFlightLimit
	attemptID  uint64
	// abandonedAttempts are the call's entries in each connection's abandonedCalls.
	abandonedAttempts []abandonedAttempt

	// waitElement is set while the call waits for a connection.
	waitElement *list.Element
	waitKey     waitKey
	// roomWaitStart is when the call last began to wait for room under an InFlightLimit.
	roomWaitStart time.Duration

	wakeAt                       time.Duration
	scheduleIndex                int
	previousInGroup, nextInGroup *call

	result *pb.Response // set once finished

	// referenceCount is one until the call has finished, plus one while an attempt awaits its
	// encoding. done runs at zero, so nothing reads a caller's memory afterwards.
	referenceCount atomic.Int32
	// These belong to effects.
	sender                  *sender
	nextAttempt, nextResult *call
}

func newCall(selection nodeselect.Call, timeout, now time.Duration, done func(*pb.Response)) *call {
	c := &call{Call: selection, done: done, start: now, deadline: now + timeout, scheduleIndex: unscheduled}
	c.referenceCount.Store(1)
	return c
}

// isBeingEncoded can outlast an attempt whose connection fails. Until it is false, the request and writeID must not change.
func (c *call) isBeingEncoded() bool { return c.referenceCount.Load() > 1 }

func (c *call) releaseReference() {
	if c.referenceCount.Add(-1) == 0 {
		c.done(c.result)
	}
}

// detachAttempt ends the current attempt, if there is one.
func (c *call) detachAttempt() {
	if c.connection != nil {
		c.connection.attempts.removeAttempt(c.attemptID)
		c.connection.window.EndAttempt(c.RequestBytes)
		c.connection = nil
	}
}

// startCall returns nil if it refused the request.
func (d *dispatcher) startCall(request *pb.Request, timeout time.Duration, done func(*pb.Response)) *call {
	request.SetWriteID(nil)
	if err := request.ValidateFromClient(); err != nil {
		done(newRejection(ReasonInvalid, err.Error()))
		return nil
	}
	if request.IsWrite() {
		timeout = min(timeout, maxWriteTimeout)
	}
	now := readClock()
	call := newCall(nodeselect.Call{Request: request}, min(timeout, maxReadTimeout), now, done)
	call.RequestBytes, call.retry.IsWrite, call.retry.IsBulk = request.SizeVT(), request.IsWrite(), request.Kind().IsBulk
	call.retry.IsLargeWrite = request.IsWrite() && call.RequestBytes >= retry.MinLargeAttemptBytes
	call.retry.FailsAtStuckLock = request.Scan.GetFailAtStuckLock()
	d.selector.PrepareCall(&call.Call)
	call.otherShards = computeOtherShards(request.Txn, d.selector.Routes)

	d.mutex.Lock()
	if refusal := d.checkAdmission(call); refusal != nil {
		d.unlock()
		done(refusal)
		return nil
	}
	d.pendingBytes += call.RequestBytes
	d.stats.RequestCount++
	if call.retry.IsWrite {
		d.stats.WriteCount++
	}
	d.budget.Deposit(now)
	d.blocking.recordRequest(d.schedule.callCount, now)
	d.advanceCall(call, now)
	d.unlock()
	return call
}

func (d *dispatcher) checkAdmission(call *call) *pb.Response {
	switch {
	case d.closed:
		return newRejection(ReasonUnavailable, closedMessage)
	case call.RequestBytes > maxEncodedRequestBytes:
		return newRejection(ReasonInvalid,
			fmt.Sprintf("request encodes to %d bytes; the limit is %d", call.RequestBytes, maxEncodedRequestBytes))
	case !d.makePendingRoom(call):
		return newRejection(ReasonOverloaded, pendingLimitMessage)
	}
	return nil
}

const pendingLimitMessage = "the client has reached MaxPendingRequests or MaxPendingBytes"

// makePendingRoom reports whether call fits the client's limits. It rejects the newest calls
// of the largest backlog, unless that is call's own, so one shard cannot exclude the others.
func (d *dispatcher) makePendingRoom(call *call) bool {
	for d.schedule.callCount >= d.config.MaxPendingRequests ||
		d.schedule.callCount > 0 && d.pendingBytes+call.RequestBytes > d.config.MaxPendingBytes {
		evicted := d.waiting.findEvictableCall(call.RequestBytes)
		if evicted == nil || evicted.getFlow() == call.getFlow() {
			return false
		}
		d.finishCall(evicted, newRejection(ReasonOverloaded, pendingLimitMessage))
	}
	return true
}

func newRejection(reason Reason, message string) *pb.Response {
	return &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: reason, Message: message}}
}

// advanceCall takes the call's next step, and finishes or reschedules it.
func (d *dispatcher) advanceCall(call *call, now time.Duration) {
	switch {
	case now >= call.deadline:
		d.abortCall(call, "timed out")
	case call.connection == nil:
		d.sendAttempt(call, now)
	default:
		d.checkAttempt(call, now)
	}
}

func (d *dispatcher) abortCall(call *call, cause string) {
	if call.isWaitingForRoom() {
		cause += " behind earlier requests that the shard has not answered"
	} else if call.waitElement != nil && d.lastDialError != nil {
		cause = fmt.Sprintf("%s without a connection (%v)", cause, d.lastDialError)
	}
	d.finishCall(call, call.retry.Abort(cause))
}

func (d *dispatcher) finishCall(call *call, result *pb.Response) {
	call.detachAttempt()
	call.forgetAttempts()
	d.waiting.removeCall(call)
	d.schedule.removeCall(call)
	if call.limit != nil {
		d.releaseRoom(call, nil, readClock())
	}
	call.finishSequence(result)
	if call.isInternal() {
		now := readClock()
		d.selector.EndRouteQuery(now)
		d.waiting.pollQueue(unroutedKey, now)
	}
	d.pendingBytes -= call.RequestBytes
	call.result = result
	d.effects.addResult(call)
}
