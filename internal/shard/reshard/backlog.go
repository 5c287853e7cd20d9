package reshard

import "time"

const (
	// MinBacklogBytes of missing entries make the cutover wait for a member.
	MinBacklogBytes = 256 << 10
	// A Backlog must shrink within each backlogTrialPeriod, at a rate that ends it within maxBacklogWait.
	backlogTrialPeriod = 5 * time.Second
	maxBacklogWait     = 2 * time.Minute
)

// Backlog follows the committed bytes that a member has yet to receive. The zero value is ready for use.
type Backlog struct {
	maxBytes, minBytes      int64
	startTime, progressTime time.Duration
}

// Update takes the backlog's present size, and reports whether the member will catch up soon enough to be awaited.
func (b *Backlog) Update(byteCount int64, now time.Duration) (isAwaited bool) {
	if b.maxBytes == 0 {
		b.startTime = now
	}
	if byteCount > b.maxBytes || byteCount < b.minBytes {
		b.maxBytes, b.minBytes, b.progressTime = max(b.maxBytes, byteCount), byteCount, now
	}
	remainingShare := 1 - (now-b.startTime-backlogTrialPeriod).Seconds()/maxBacklogWait.Seconds()
	return now-b.progressTime < backlogTrialPeriod && float64(byteCount) <= remainingShare*float64(b.maxBytes)
}
