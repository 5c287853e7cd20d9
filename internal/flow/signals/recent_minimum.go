package signals

import "time"

// minimumWindow is long enough that a queue empties once in it, unless it is standing.
const minimumWindow = time.Second

// RecentMinimum is the least of the durations of the last one to two minimumWindow. The zero value has no samples.
type RecentMinimum struct {
	current, previous, windowEnd time.Duration
}

// AddSample returns the minimum, including sample.
func (m *RecentMinimum) AddSample(sample, now time.Duration) time.Duration {
	if m.windowEnd == 0 || now >= m.windowEnd+minimumWindow {
		m.current = sample
	}
	if now >= m.windowEnd {
		m.previous, m.current, m.windowEnd = m.current, sample, now+minimumWindow
	}
	m.current = min(m.current, sample)
	return min(m.current, m.previous)
}
