package client

import "time"

// recheckIntervalPerAttempt spaces out the passes over all unanswered attempts, to about
// a tenth of the client's time. Any new route or served probe asks for one, and a
// backlog on many shards causes thousands of probes, which a slower client would multiply.
const recheckIntervalPerAttempt = 2 * time.Microsecond

// recheckPacer merges the requests for a pass that arrive before nextTime.
type recheckPacer struct {
	nextTime   time.Duration
	isTimerSet bool
}

// requestRecheck reconsiders every unanswered attempt, now or soon.
func (c *Client) requestRecheck(now time.Duration) {
	switch pacer := &c.recheck; {
	case pacer.isTimerSet:
	case now >= pacer.nextTime:
		c.recheckAttempts(now)
	default:
		pacer.isTimerSet = true
		time.AfterFunc(pacer.nextTime-now, func() {
			c.mutex.Lock()
			defer c.unlock()
			pacer.isTimerSet = false
			c.recheckAttempts(readClock())
		})
	}
}

func (c *Client) recheckAttempts(now time.Duration) {
	c.recheck.nextTime = now + time.Duration(c.inFlight.getCount())*recheckIntervalPerAttempt
	for call := range c.inFlight.listCalls() {
		c.applyAction(call, c.selector.RecheckAttempt(&call.Call, now), now)
	}
}
