package client

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// connection is a connection to a node. The client's mutex guards the fields above hasUnreadBytes.
type connection struct {
	// node is set from the time at which the connection is ready, and failure once it has been dropped.
	node     *nodeselect.Node
	failure  error
	attempts attemptTable
	// abandonedCalls maps the ID of each abandoned attempt of an unfinished transaction or read to its call.
	abandonedCalls map[uint64]*call
	// responseCount includes the responses to attempts that have ended.
	responseCount uint64
	// enqueuedBytes sums the sizes of all attempts. At most abandonedBytes of the unacknowledged ones are no longer current.
	enqueuedBytes, abandonedBytes int64

	// The connection keeps these itself, because its calls may all have timeouts
	// too short to see them pass. Each instant is zero until it applies.
	unansweredSince time.Duration // the first attempt after the last batch received
	pingedAt        time.Duration // the ping after the last batch received
	checkedAt       time.Duration // the last check of its liveness

	// hasUnreadBytes and transfer are sampled before each check of a silent connection.
	hasUnreadBytes atomic.Bool
	transfer       transferMeter
	sender         sender
}

func (c *connection) isSilentFor(duration, now time.Duration) bool {
	return c.unansweredSince != 0 && now-c.unansweredSince >= duration
}

// countAwaitedResponses estimates how many more responses arrive up to that for attemptID.
// They come roughly in order, but one that has been overtaken may be the last.
func (c *connection) countAwaitedResponses(attemptID uint64) int {
	if attemptID <= c.responseCount {
		attemptID = c.attempts.lastID
	}
	return int(attemptID - c.responseCount)
}

// hasPingTimedOut does not count the time that the ping waits for this process to write it.
func (c *connection) hasPingTimedOut(timeout, now time.Duration) bool {
	writtenAt := time.Duration(c.sender.pingWrittenAt.Load())
	isUnwritten := writtenAt < c.pingedAt && !c.sender.isWriting.Load()
	return c.pingedAt != 0 && !isUnwritten && now-max(c.pingedAt, writtenAt) >= timeout
}

// isReceiverLate reports whether connection seems silent only because this
// process has not read its socket. A process that is short of CPU would otherwise
// replace healthy connections, and the dials would take the rest of its CPU.
func (c *Client) isReceiverLate(connection *connection, now time.Duration) bool {
	return connection.isSilentFor(c.selector.GetCheckInterval(), now) && connection.hasUnreadBytes.Load()
}

// isTransferring reports whether call's attempt, and any ping, waits behind a frame that will arrive in time.
// Other nodes are likely behind the same link, so a repeat or a probe would only take its bandwidth.
func (c *Client) isTransferring(call *call, now time.Duration) bool {
	return call.connection.transfer.canFinish(call, call.connection.countAwaitedResponses(call.attemptID), c.config.AttemptTimeout-c.selector.GetCheckInterval(), now)
}

// checkLiveness pings a node that has answered nothing for half of its silence
// timeout, and drops the connection if the ping is unanswered for the other half.
func (c *Client) checkLiveness(connection *connection, now time.Duration) {
	connection.checkedAt = now
	switch timeout := c.selector.GetSilenceTimeout(connection.node, now); {
	case connection.hasPingTimedOut(timeout/2, now):
		c.selector.RecordSilence(connection.node, now)
		c.dropConnection(connection, fmt.Errorf("no response for %v", timeout), now)
	case connection.pingedAt == 0 && connection.isSilentFor(timeout/2, now):
		connection.pingedAt = now
		c.effects.addTask(connection.sender.sendPing)
	}
}

func (c *Client) recordContact(connection *connection, reading timeReading, isPrompt bool) {
	connection.unansweredSince, connection.pingedAt = 0, 0
	c.wallEpoch = readWallEpoch()
	c.clusterTime.update(reading, isPrompt)
}

// dropConnection closes connection and retries its attempts, all now in doubt.
func (c *Client) dropConnection(connection *connection, cause error, now time.Duration) {
	if c.closeConnection(connection, cause); connection.node == nil {
		return
	}
	lost := retry.NewLostResponse(fmt.Sprintf("connection to %s lost: %v", connection.node.Address, cause))
	for call := range connection.attempts.listCalls() {
		c.endAttempt(call, lost, now)
	}
	c.selector.MarkFailed(connection.node, now)
	c.waiting.pollAfterChange(connection.node, now)
}

func (c *Client) closeConnection(connection *connection, cause error) {
	c.effects.addTask(connection.sender.close)
	if connection.failure = cause; connection.node != nil {
		c.connections[connection.node.Index] = nil
	}
}
