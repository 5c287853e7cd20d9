package admission

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// maxReadingAge bounds the error from the drift between two clocks.
const maxReadingAge = 10 * time.Second

// RemoteClock lets a node measure how long requests took to reach it, in queues
// and sockets that it cannot see, without synchronized clocks.
//
// The node sends its time with each batch of responses. The sender of requests
// advances the last such reading by its own clock, and returns it. The reading
// then lags by the way of that response plus the way of the requests, and both
// count against a timeout. A jump of either clock affects only one round trip.
type RemoteClock struct {
	reading    ids.Timestamp
	receivedAt time.Duration
}

// Observe records the node's time in a batch of responses.
func (c *RemoteClock) Observe(reading ids.Timestamp, now time.Duration) {
	*c = RemoteClock{reading, now}
}

// Estimate returns the time to send with requests, or zero if none is known.
func (c *RemoteClock) Estimate(now time.Duration) ids.Timestamp {
	if c.reading == 0 || now-c.receivedAt > maxReadingAge {
		return 0
	}
	return c.reading.Add(now - c.receivedAt)
}

// MeasureTransit returns how far a sender's Estimate lags behind the node's time.
func MeasureTransit(estimate, now ids.Timestamp) time.Duration {
	if estimate <= 0 || estimate > now {
		return 0
	}
	return now.Sub(estimate)
}
