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
	// silenceStart is the connection's receiveTime.
	silenceStart        time.Duration
	sample              nodeselect.PathSample
	unacknowledgedBytes uint64
}

// checkConnections makes its system calls without the client's mutex.
func (c *Client) checkConnections(dueTime time.Duration) {
	var checks []connectionCheck
	c.mutex.Lock()
	c.timer.wakeTime.Store(0)
	if c.selector.GetNextCheckTime() <= dueTime {
		for _, node := range c.selector.TakeDueChecks(dueTime) {
			connection := c.connections[node.Index]
			checks = append(checks, connectionCheck{connection: connection, silenceStart: connection.receiveTime})
		}
	}
	c.unlock()
	if len(checks) == 0 {
		return
	}
	for index := range checks {
		checks[index].sampleSocket(c.config.AttemptTimeout, dueTime)
	}
	c.mutex.Lock()
	defer c.unlock()
	c.drainInbox(readClock())
	for _, check := range checks {
		if check.failure == nil && !c.closed {
			c.applyCheck(check, dueTime)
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
	k.sample.IsProcessLate = k.sender.isLate(now)
	progressTime, unacknowledgedBytes := k.transfer.sampleSocket(k.sender.socket, k.silenceStart, attemptTimeout/4, now)
	k.sample.IsTransferring, k.unacknowledgedBytes = progressTime != 0 && now-progressTime < getMaxTransferGap(attemptTimeout), unacknowledgedBytes
}

func (c *Client) applyCheck(check connectionCheck, now time.Duration) {
	check.isProcessLate = check.sample.IsProcessLate
	action := c.selector.CheckPath(check.node, check.sample, now)
	if action.PingTarget != nil {
		c.effects.addTask(c.connections[action.PingTarget.Index].sender.sendPing)
	}
	switch {
	case action.MustClose:
		c.dropConnection(check.connection, errSilent, now)
	case check.attempts.getCount() == 0 && check.unacknowledgedBytes >= minDiscardedBytes:
		// TCP has no other way to take them back, and they would take a slow link from later requests.
		c.dropConnection(check.connection, errAbandonedBacklog, now)
	case action.MayRepeat:
		for call := range check.attempts.listCalls() {
			if !check.isTransferringInTime(call, getMaxTransferGap(c.config.AttemptTimeout), now) && c.selector.ClaimRepeat(&call.Call, now) {
				c.abandonAttempt(call, now)
			}
		}
	}
}

// isTransferringInTime reports whether call, whose request or response may be large, waits behind a frame that
// will arrive in time. Other nodes are likely behind the same link, so a repeat would only take its bandwidth.
func (c *connection) isTransferringInTime(call *call, maxGap, now time.Duration) bool {
	return (!call.Request.IsWrite() || call.RequestBytes > nodeselect.MaxCheapRepeatBytes) &&
		c.transfer.canFinish(call, c.countAwaitedResponses(call.attemptID), maxGap, now)
}
