package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// maxStepsPerLock bounds how long the calls of a backlog hold the client's mutex at a time.
const maxStepsPerLock = 256

// wakeTimer is a Client's only timer. It serves the schedule, the dials, the rechecks and discardCheckTime.
type wakeTimer struct {
	// wakeTime is written under Client.mutex. It is zero while handleTimer runs, and after Close.
	wakeTime atomic.Int64
	// mutex makes the last reset use the latest wakeTime.
	mutex sync.Mutex
	timer *time.Timer
}

func (t *wakeTimer) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if wakeTime := time.Duration(t.wakeTime.Load()); wakeTime == 0 {
		t.timer.Stop()
	} else {
		t.timer.Reset(wakeTime - readClock())
	}
}

// updateWakeTime reports whether the timer needs a reset. It postpones the timer only
// in large steps, so a stream of prompt responses rarely resets it, and never fires it.
func (c *Client) updateWakeTime() bool {
	current := time.Duration(c.timer.wakeTime.Load())
	next := min(c.schedule.getNextWakeTime(), c.selector.GetNextDialTime(), c.recheck.getDueTime(), c.discardCheckTime)
	if current == 0 || next == nodeselect.Never || next >= current && next-current < c.selector.GetCheckInterval()/4 {
		return false
	}
	c.timer.wakeTime.Store(int64(max(next, 1)))
	return true
}

func (c *Client) handleTimer() {
	dueTime := readClock()
	for connection, silenceStart := range c.findSilentConnections(dueTime) {
		connection.receiveUnreadBytes()
		connection.transfer.sampleSocket(connection.sender.socket, silenceStart, c.selector.GetCheckInterval(), dueTime)
	}
	c.sampleSendQueues(dueTime)
	for isDone := false; !isDone; {
		isDone = c.runDueSteps(dueTime)
	}
}

// receiveUnreadBytes does the work of a shared event loop that is late. The timers and senders of a
// backlog are many goroutines, and would leave the loop too little CPU to ever end that backlog.
func (c *connection) receiveUnreadBytes() {
	socket := c.sender.socket.Socket
	hasUnreadBytes := socket.HasUnreadBytes()
	if hasUnreadBytes {
		socket.TryTurn()
		hasUnreadBytes = socket.HasUnreadBytes()
	}
	c.hasUnreadBytes.Store(hasUnreadBytes)
}

// findSilentConnections returns those of the calls that are due at dueTime, each with the start of its silence.
func (c *Client) findSilentConnections(dueTime time.Duration) map[*connection]time.Duration {
	c.mutex.Lock()
	defer c.unlock()
	c.timer.wakeTime.Store(0)
	silent := map[*connection]time.Duration{}
	c.schedule.visitDueCalls(0, dueTime, func(call *call) {
		if call.connection != nil && call.connection.isSilentFor(c.selector.GetCheckInterval(), dueTime) {
			silent[call.connection] = call.connection.unansweredSince
		}
	})
	return silent
}

// runDueSteps reports whether all that was due at dueTime is done.
func (c *Client) runDueSteps(dueTime time.Duration) (isDone bool) {
	c.mutex.Lock()
	defer c.unlock()
	if c.closed {
		return true
	}
	now := readClock()
	c.drainInbox(now) // No attempt times out whose response has been received.
	for stepCount := 0; c.schedule.getNextWakeTime() <= dueTime; stepCount++ {
		if stepCount == maxStepsPerLock {
			return false
		}
		c.advanceCall(c.schedule.calls[0].call, now)
	}
	if c.recheck.getDueTime() <= now {
		c.recheckAttempts(now)
	}
	if c.selector.GetNextDialTime() <= now {
		c.startDials(now)
	}
	c.timer.wakeTime.Store(int64(nodeselect.Never))
	return true
}
