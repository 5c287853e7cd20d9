package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// maxStepsPerLock bounds how long the calls of a backlog hold the client's mutex at a time.
const maxStepsPerLock = 256

// wakeTimer is a Client's only timer. It serves the schedule, the dials and the checks of connections.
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
	next := min(c.schedule.getNextWakeTime(), c.selector.GetNextDialTime(), c.selector.GetNextCheckTime())
	if current == 0 || next == nodeselect.Never || next >= current && next-current < c.selector.GetPingDelay()/2 {
		return false
	}
	c.timer.wakeTime.Store(int64(max(next, 1)))
	return true
}

func (c *Client) handleTimer() {
	dueTime := readClock()
	c.checkConnections(dueTime)
	for isDone := false; !isDone; {
		isDone = c.runDueSteps(dueTime)
	}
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
	if c.selector.GetNextDialTime() <= now {
		c.startDials(now)
	}
	c.timer.wakeTime.Store(int64(nodeselect.Never))
	return true
}
