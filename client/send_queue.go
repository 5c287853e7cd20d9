package client

import (
	"errors"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// minDiscardedBytes is worth a new connection.
const minDiscardedBytes = 64 << 10

var errAbandonedBacklog = errors.New("closed to discard abandoned requests")

// sampleSendQueues samples the connections that have a late attempt at dueTime, or may still be sending an abandoned one.
func (c *Client) sampleSendQueues(dueTime time.Duration) {
	for connection := range c.findUnsampledConnections(dueTime) {
		sample := connection.sender.sampleBacklog(c.selector.GetCheckInterval())
		sample.HasUnreadBytes = connection.sender.socket.Socket.HasUnreadBytes()
		c.mutex.Lock()
		if connection.failure == nil && c.selector.NeedsSendSample(connection.node, dueTime) {
			c.recordSendSample(connection, sample, dueTime)
		}
		c.unlock()
	}
}

func (c *Client) findUnsampledConnections(dueTime time.Duration) map[*connection]bool {
	c.mutex.Lock()
	defer c.unlock()
	unsampled := map[*connection]bool{}
	c.schedule.visitDueCalls(0, dueTime, func(call *call) {
		if call.connection != nil && c.selector.NeedsSendSample(call.Node, dueTime) {
			unsampled[call.connection] = true
		}
	})
	if c.discardCheckTime <= dueTime {
		c.discardCheckTime = nodeselect.Never
		for _, connection := range c.connections {
			if connection != nil && connection.abandonedBytes >= minDiscardedBytes {
				unsampled[connection], c.discardCheckTime = true, dueTime+c.selector.GetCheckInterval()
			}
		}
	}
	return unsampled
}

// countAbandonedAttempt precedes the end of an attempt that has had no response.
func (c *Client) countAbandonedAttempt(call *call) {
	if connection := call.connection; connection != nil {
		if connection.abandonedBytes += int64(call.byteCount); connection.abandonedBytes >= minDiscardedBytes {
			c.discardCheckTime = min(c.discardCheckTime, readClock()+c.selector.GetCheckInterval())
		}
	}
}

// recordSendSample closes a connection that would send only abandoned requests for the
// next check interval. TCP has no other way to take them back.
func (c *Client) recordSendSample(connection *connection, sample nodeselect.SendSample, sampleTime time.Duration) {
	hasWaited, intervalBytes := c.selector.RecordSendSample(connection.node, sample, sampleTime)
	connection.abandonedBytes = min(connection.abandonedBytes, int64(sample.BacklogBytes))
	minBytes := max(minDiscardedBytes, int64(intervalBytes))
	if !hasWaited || connection.abandonedBytes < minBytes {
		return
	}
	// A node that is slow to read is overloaded. It keeps the attempts of every unfinished call.
	if !sample.IsLinkLimited && connection.attempts.getCount()+len(connection.abandonedCalls) > 0 {
		return
	}
	backlogOffset := connection.enqueuedBytes - int64(sample.BacklogBytes)
	for call := range connection.attempts.listCalls() {
		if call.sendOffset-backlogOffset < minBytes {
			return
		}
	}
	if c.budget.WithdrawAll(retry.CauseFailover, connection.attempts.getCount()) {
		c.dropConnection(connection, errAbandonedBacklog, readClock())
	}
}

// sampleBacklog must not be called under the client's mutex. interval is the time between two calls for a lasting backlog.
func (s *sender) sampleBacklog(interval time.Duration) nodeselect.SendSample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.socket.Socket.GetSendState()
	// A window that a deep queue on the link has filled shows in the round trip.
	isWindowLimited := state.WindowLimitedTime-s.windowLimitedTime >= interval/4 && state.RoundTripTime < interval/2
	s.windowLimitedTime = state.WindowLimitedTime
	sample := nodeselect.SendSample{AcknowledgedBytes: state.AcknowledgedBytes, OutOfOrderBytes: state.OutOfOrderBytes, IsLinkLimited: !isWindowLimited}
	// Unless the kernel holds bytes, the queue waits only for this process.
	if state.WrittenBytes > state.AcknowledgedBytes {
		sample.BacklogBytes = max(state.WrittenBytes, s.largeFrameEnd.Load()) - state.AcknowledgedBytes
		for _, batch := range s.queue {
			sample.BacklogBytes += uint64(len(batch.data))
		}
	}
	return sample
}
