package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// maxStepsPerLock bounds how long the calls of a backlog hold the dispatcher's mutex at a time.
const maxStepsPerLock = 256

// wakeTimer is a Client's only timer. It serves the schedule, the dials and the checks of connections.
type wakeTimer struct {
	// wakeTime is written under dispatcher.mutex. It is zero while handleTimer runs, and after Close.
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
func (d *dispatcher) updateWakeTime() bool {
	current := time.Duration(d.timer.wakeTime.Load())
	next := min(d.schedule.getNextWakeTime(), d.selector.GetNextDialTime(), d.selector.GetNextCheckTime(), d.selector.GetMemberQueryTime())
	if current == 0 || next == nodeselect.Never || next >= current && next-current < d.selector.GetPingDelay()/2 {
		return false
	}
	d.timer.wakeTime.Store(int64(max(next, 1)))
	return true
}

func (d *dispatcher) handleTimer() {
	dueTime := readClock()
	d.checkConnections(dueTime)
	for isDone := false; !isDone; {
		isDone = d.runDueSteps(dueTime)
	}
}

// runDueSteps reports whether all that was due at dueTime is done.
func (d *dispatcher) runDueSteps(dueTime time.Duration) (isDone bool) {
	d.mutex.Lock()
	defer d.unlock()
	if d.closed {
		return true
	}
	now := readClock()
	d.drainInbox(now) // No attempt times out whose response has been received.
	for stepCount := 0; d.schedule.getNextWakeTime() <= dueTime; stepCount++ {
		if stepCount == maxStepsPerLock {
			return false
		}
		next := d.schedule.getFirstCall()
		if open := next.connection; open != nil && now >= next.deadline && open.deadlineReadTime < next.deadline {
			// A process that is short of CPU runs its timers before its readers, so the response may be in the socket.
			open.deadlineReadTime = now
			d.effects.addTask(open.readReceivedBytes)
			return false
		}
		d.advanceCall(next, now)
	}
	if target, query := d.selector.TakeMemberQuery(now); query != nil {
		d.sendQuery(target, query)
	}
	if d.selector.GetNextDialTime() <= now {
		d.startDials(now)
	}
	d.timer.wakeTime.Store(int64(nodeselect.Never))
	return true
}
