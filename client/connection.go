package client

import (
	"fmt"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// connection is a connection to a node. The dispatcher's mutex guards the fields above transfer.
type connection struct {
	// node is set from the time at which the connection is ready, and failure once it has been dropped.
	node     *nodeselect.Node
	failure  error
	attempts attemptTable
	window   retry.ConnectionWindow
	// abandonedCalls maps the ID of each abandoned attempt of an unfinished transaction or read to its call.
	abandonedCalls map[uint64]*call
	// responseCount includes the responses to attempts that have ended.
	responseCount uint64
	responses     responseMeter
	// isProcessLate is that of the last nodeselect.PathSample.
	isProcessLate bool
	// deadlineReadTime is when the socket was last read for a call at its deadline.
	deadlineReadTime time.Duration

	transfer transferMeter
	sender   sender
}

// countAwaitedResponses estimates how many more responses arrive up to that for attemptID.
// They come roughly in order, but one that has been overtaken may be the last.
func (c *connection) countAwaitedResponses(attemptID uint64) int {
	if attemptID <= c.responseCount {
		attemptID = c.attempts.lastID
	}
	return int(attemptID - c.responseCount)
}

// dropConnection closes connection and retries its attempts, all now in doubt.
func (d *dispatcher) dropConnection(connection *connection, cause error, now time.Duration) {
	if d.closeConnection(connection, cause); connection.node == nil {
		return
	}
	lost := retry.NewLostResponse(fmt.Sprintf("connection to %s lost: %v", connection.node.Address, cause))
	for call := range connection.attempts.listCalls() {
		d.endAttempt(call, lost, now)
	}
	d.selector.MarkFailed(connection.node, now)
	d.waiting.pollAfterChange(connection.node, now)
}

func (d *dispatcher) closeConnection(connection *connection, cause error) {
	d.effects.addTask(connection.sender.close)
	if connection.failure = cause; connection.node != nil {
		d.connections[connection.node.Index] = nil
	}
}
