package maxprocs

import "sync/atomic"

// A sample has a burst once its requests exceed burstFactor times those of the previous sample, plus minBurstRequests.
const burstFactor, minBurstRequests = 4, 512

// bursts holds an unhandled AnnounceBurst.
var bursts = make(chan struct{}, 1)

var requests requestCounter

// AnnounceBurst lifts the limit before work that would saturate it. The samples would show that work only after
// requests have queued for 20 to 40 ms. AnnounceBurst does not block.
func AnnounceBurst() {
	if IsLimited() {
		select {
		case bursts <- struct{}{}:
		default:
		}
	}
}

// CountRequests calls AnnounceBurst if the rate of requests rises abruptly.
func CountRequests(count int) {
	if IsLimited() && requests.addRequests(count) {
		AnnounceBurst()
	}
}

// CountEntryBytes is CountRequests for log entries, which are all that a follower sees of a surge.
func CountEntryBytes(byteCount int) {
	const bytesPerWrite = 256
	CountRequests(byteCount / bytesPerWrite)
}

// requestCounter counts the requests of the present sample.
type requestCounter struct {
	count atomic.Int64
	// previousCount is negative if the previous sample had no limit, and so no count.
	previousCount atomic.Int64
}

func (c *requestCounter) addRequests(count int) (isBurst bool) {
	previousCount := c.previousCount.Load()
	return c.count.Add(int64(count)) > burstFactor*previousCount+minBurstRequests && previousCount >= 0
}

func (c *requestCounter) endSample(wasLimited bool) {
	if count := c.count.Swap(0); wasLimited {
		c.previousCount.Store(count)
	} else {
		c.previousCount.Store(-1)
	}
}
