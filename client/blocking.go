package client

import (
	"sync/atomic"
	"time"
)

const (
	// A request is a follow-up if it starts within followUpDelay of a response, beside under maxBlockingCallers others.
	// With more in flight, nearly every request of an open loop would follow some response. Beside none, soleFollowUpDelay applies.
	followUpDelay, soleFollowUpDelay = 500 * time.Microsecond, 2500 * time.Microsecond
	maxBlockingCallers               = 16
	// A client is blocking while minFollowUpShare of about its last followUpSampleCount requests are follow-ups.
	minFollowUpShare, followUpSampleCount = 0.85, 8
)

// blockingDetector notices callers that wait for each response before their next request. Any round of
// a node would lower their throughput, so it reads them at once. The dispatcher's mutex guards all but isBlocking.
type blockingDetector struct {
	isBlocking    atomic.Bool
	responseTime  time.Duration
	followUpShare float64
}

func (b *blockingDetector) recordResponse(now time.Duration) { b.responseTime = now }

// recordRequest takes the number of other unfinished requests.
func (b *blockingDetector) recordRequest(pendingCount int, now time.Duration) {
	b.followUpShare -= b.followUpShare / followUpSampleCount
	if delay := now - b.responseTime; pendingCount < maxBlockingCallers && delay < followUpDelay || pendingCount == 0 && delay < soleFollowUpDelay {
		b.followUpShare += 1.0 / followUpSampleCount
	}
	if isBlocking := b.followUpShare >= minFollowUpShare; isBlocking != b.isBlocking.Load() {
		b.isBlocking.Store(isBlocking)
	}
}
