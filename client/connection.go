package client

import (
	"cmp"
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// connection is a ready connection to a node.
type connection struct {
	node *nodeselect.Node
	sender

	// The connection keeps these itself, because its calls may all have timeouts
	// too short to see them pass. Each instant is zero until it applies.
	unansweredSince time.Duration // the first attempt after the last batch received
	pingedAt        time.Duration // the ping after the last batch received
	// receiverLateUntil saves a system call for each unanswered attempt.
	receiverLateUntil time.Duration
}

func (c *connection) enqueueRequest(request *pb.Request, now time.Duration) {
	c.unansweredSince = cmp.Or(c.unansweredSince, now)
	c.sender.enqueueRequest(request, now)
}

// checkLiveness pings a node that has answered nothing for interval, and returns
// false once the ping has gone unanswered for another. The time that the ping
// waits for this process to write it does not count.
func (c *connection) checkLiveness(now, interval time.Duration) bool {
	if c.pingedAt != 0 {
		isUnwritten := c.pingWrittenAt < c.pingedAt && !c.isWriting
		return isUnwritten || now-max(c.pingedAt, c.pingWrittenAt) < interval
	}
	if c.unansweredSince != 0 && now-c.unansweredSince >= interval {
		c.pingedAt = now
		c.enqueuePing(now)
	}
	return true
}

// isReceiverLate reports whether connection seems silent only because this
// process has not read its socket. A process that is short of CPU would otherwise
// replace healthy connections, and the dials would take the rest of its CPU.
func (c *Client) isReceiverLate(connection *connection, now time.Duration) bool {
	isSilent := connection.unansweredSince != 0 && now-connection.unansweredSince >= c.selector.GetCheckInterval()
	if isSilent && now >= connection.receiverLateUntil && connection.socket.Socket.HasUnreadBytes() {
		connection.receiverLateUntil, connection.pingedAt = now+c.selector.GetCheckInterval(), 0
	}
	return now < connection.receiverLateUntil
}

func (c *Client) recordContact(connection *connection, batch *pb.ResponseBatch, now time.Duration) {
	connection.unansweredSince, connection.pingedAt, connection.receiverLateUntil = 0, 0, 0
	c.wallEpoch = readWallEpoch()
	if batch.ClusterTimeMicros != 0 {
		c.clusterEpoch = ids.Timestamp(batch.ClusterTimeMicros).Add(-now)
	}
}

// dropConnection closes connection and retries its attempts, all now in doubt.
func (c *Client) dropConnection(connection *connection, cause error, now time.Duration) {
	if c.connections[connection.node.Index] != connection {
		return
	}
	connection.close()
	lost := retry.NewLostResponse(fmt.Sprintf("connection to %s lost: %v", connection.node.Address, cause))
	for call := range c.inFlight.listCalls() {
		if call.connection == connection {
			c.endAttempt(call, lost, now)
		}
	}
	c.connections[connection.node.Index] = nil
	c.selector.MarkFailed(connection.node, now)
	c.waiting.pollAfterChange(connection.node, now)
}
