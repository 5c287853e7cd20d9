package relay

import "time"

const (
	rateWindow = time.Second
	// A surge ends once its rate has been low for calmDuration. That doubles, up to
	// maxCalmDoublings times, for a surge that begins within recurrenceInterval of the last.
	calmDuration       = 5 * time.Second
	maxCalmDoublings   = 6
	recurrenceInterval = time.Minute
)

// surge decides how long a node keeps its relays. They remove the queue that
// showed the need for them, so only the rate of requests can show its end.
type surge struct {
	isActive bool

	windowStart      time.Duration
	windowStartCount int64
	// directRate is what the node recently served without relays, and peakRate the most since.
	directRate, peakRate float64
	lastBusyTime         time.Duration
	// The last surge ended at endTime, with endRate requests a second.
	endTime       time.Duration
	endRate       float64
	calmDoublings int
}

func (s *surge) begin(now time.Duration) {
	if s.calmDoublings = min(s.calmDoublings+1, maxCalmDoublings); s.endRate == 0 || now-s.endTime > recurrenceInterval {
		s.calmDoublings = 0
	}
	s.isActive, s.peakRate, s.lastBusyTime = true, 0, now
}

// hasJustEnded reports whether clients may still follow the advice of the last surge.
func (s *surge) hasJustEnded(now time.Duration) bool {
	return s.endTime != 0 && now-s.endTime < calmDuration
}

// isRemainder reports whether relayed requests at rate are those with which the last surge ended.
// A surge also ends because its shard has lost its leader or has another, and may return in full.
func (s *surge) isRemainder(rate float64, now time.Duration) bool {
	return s.hasJustEnded(now) && rate < 2*s.endRate
}

// measure takes the cumulative requestCount once each rateWindow, and reports whether that ends the surge.
func (s *surge) measure(requestCount int64, minRate float64, now time.Duration) (hasEnded bool) {
	rate := float64(requestCount-s.windowStartCount) / (now - s.windowStart).Seconds()
	s.windowStart, s.windowStartCount, s.peakRate = now, requestCount, max(s.peakRate, rate)
	switch {
	case !s.isActive:
		if !s.hasJustEnded(now) {
			s.directRate = max(rate, 0.9*s.directRate)
		}
	case rate >= max(1.1*s.directRate, s.peakRate/8, 0.75*minRate):
		s.lastBusyTime = now
	case now-s.lastBusyTime >= calmDuration<<s.calmDoublings:
		s.isActive, s.endTime, s.endRate = false, now, rate
		return true
	}
	return false
}
