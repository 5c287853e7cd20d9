package client

import (
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// recheckIntervalPerAttempt spaces out the passes over all unanswered attempts, to about
// a tenth of the client's time. Any new route or served probe asks for one, and a
// backlog on many shards causes thousands of probes, which a slower client would multiply.
const recheckIntervalPerAttempt = 2 * time.Microsecond

// recheckPacer merges the requests for a pass that arrive before nextTime.
type recheckPacer struct {
	nextTime    time.Duration
	isRequested bool
}

func (p *recheckPacer) getDueTime() time.Duration {
	if !p.isRequested {
		return nodeselect.Never
	}
	return p.nextTime
}

// requestRecheck reconsiders every unanswered attempt, now or soon.
func (c *Client) requestRecheck(now time.Duration) {
	if c.recheck.isRequested = true; now >= c.recheck.nextTime {
		c.recheckAttempts(now)
	}
}

func (c *Client) recheckAttempts(now time.Duration) {
	visitCount := len(c.connections)
	for _, connection := range c.connections {
		if connection == nil || connection.attempts.getCount() == 0 {
			continue
		}
		for call := range connection.attempts.listCalls() {
			visitCount++
			c.applyAction(call, c.selector.RecheckAttempt(&call.Call, now), now)
		}
	}
	c.recheck = recheckPacer{nextTime: now + time.Duration(visitCount)*recheckIntervalPerAttempt}
}
