package client

import (
	"errors"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// minDiscardedBytes is worth a new connection.
const minDiscardedBytes = 64 << 10

var (
	errSilent           = errors.New("the node answers no ping")
	errAbandonedBacklog = errors.New("closed to discard abandoned requests")
)

// connectionCheck is a connection whose responses are late, and what its socket shows.
type connectionCheck struct {
	*connection
	// silenceStart is when the connection's last batch arrived.
	silenceStart        time.Duration
	sample              nodeselect.PathSample
	unacknowledgedBytes uint64
}

// checkConnections makes its system calls without the dispatcher's mutex.
func (d *dispatcher) checkConnections(dueTime time.Duration) {
	var checks []connectionCheck
	d.mutex.Lock()
	d.timer.wakeTime.Store(0)
	if d.selector.GetNextCheckTime() <= dueTime {
		for _, node := range d.selector.TakeDueChecks(dueTime) {
			connection := d.connections[node.Index]
			checks = append(checks, connectionCheck{connection: connection, silenceStart: connection.responses.receiveTime})
		}
	}
	d.unlock()
	if len(checks) == 0 {
		return
	}
	for index := range checks {
		checks[index].sampleSocket(d.config.AttemptTimeout, dueTime)
	}
	d.mutex.Lock()
	defer d.unlock()
	d.drainInbox(readClock())
	for _, check := range checks {
		if check.failure == nil && !d.closed {
			d.applyCheck(check, dueTime)
		}
	}
}

// getMaxTransferGap returns how long a transfer may pause, as for a retransmission.
func getMaxTransferGap(attemptTimeout time.Duration) time.Duration { return attemptTimeout * 3 / 4 }

func (k *connectionCheck) sampleSocket(attemptTimeout, now time.Duration) {
	socket := k.sender.socket.Socket
	// This does the work of a shared event loop that is late. The timers and senders of a
	// backlog are many goroutines, and would leave the loop too little CPU to ever end that backlog.
	if k.sample.IsProcessLate = socket.HasUnreadBytes(); k.sample.IsProcessLate {
		socket.TryTurn()
		return
	}
	k.sample.IsProcessLate, k.sample.IsNodeSaturated = k.sender.isLate(now), k.sender.isNodeSaturated()
	state := socket.GetSendState()
	k.sample.Segments = nodeselect.SegmentCounts{SentCount: state.SegmentCount, RetransmittedCount: state.RetransmissionCount}
	k.sample.QueueingDelay = state.RoundTripTime + state.RoundTripDeviation - state.MinRoundTripTime
	progressTime, unacknowledgedBytes := k.transfer.sampleSocket(k.sender.socket, state, k.silenceStart, attemptTimeout/4, now)
	k.sample.IsTransferring, k.unacknowledgedBytes = progressTime != 0 && now-progressTime < getMaxTransferGap(attemptTimeout), unacknowledgedBytes
}

// readReceivedBytes does the work of a shared event loop that is late.
func (c *connection) readReceivedBytes() {
	if socket := c.sender.socket.Socket; socket.HasUnreadBytes() {
		socket.TryTurn()
	}
}

func (d *dispatcher) applyCheck(check connectionCheck, now time.Duration) {
	check.isProcessLate = check.sample.IsProcessLate
	action := d.selector.CheckPath(check.node, check.sample, now)
	if action.PingTarget != nil {
		d.sendQuery(action.PingTarget, nodeselect.NewPing())
	}
	switch {
	case action.MustClose:
		d.dropConnection(check.connection, errSilent, now)
	case check.attempts.getCount() == 0 && check.unacknowledgedBytes >= minDiscardedBytes,
		action.IsLeft && check.isCheapToRestart(d.config.AttemptTimeout, now):
		// TCP has no other way to take them back, and they would take a slow link from later requests.
		d.dropConnection(check.connection, errAbandonedBacklog, now)
	case action.MayRepeat:
		for call := range check.attempts.listCalls() {
			if !check.mayArriveInTime(call, getMaxTransferGap(d.config.AttemptTimeout), now) && d.selector.ClaimRepeat(&call.Call, now) {
				d.abandonAttempt(call, now)
			}
		}
	}
}

// isCheapToRestart reports whether the connection is sending a large request, and a new start on another
// path would lose little. That path may share the slow link, so each request restarts only once, and early.
func (c *connection) isCheapToRestart(maxAge, now time.Duration) (hasLargeRequest bool) {
	for call := range c.attempts.listCalls() {
		if now-call.start >= maxAge || call.SentAt != call.start {
			return false
		}
		hasLargeRequest = hasLargeRequest || call.RequestBytes >= 2*minDiscardedBytes
	}
	return hasLargeRequest
}

// mayArriveInTime reports whether call, whose request or response may be large, waits behind frames that keep
// arriving. Other nodes are likely behind the same link, so a repeat would only take its bandwidth.
func (c *connection) mayArriveInTime(call *call, maxGap, now time.Duration) bool {
	if call.Request.IsWrite() && call.RequestBytes <= nodeselect.MaxCheapRepeatBytes {
		return false
	}
	responseCount := c.countAwaitedResponses(call.attemptID)
	return c.responses.canDrain(responseCount, call.deadline, maxGap, now) || c.transfer.canFinish(call, responseCount, maxGap, now)
}
