package server

import (
	"sync"
	"time"
)

const (
	// The interval between rounds grows linearly from zero at minPacedRate
	// to maxRoundInterval at maxPacedRate. The rates are batched requests per second.
	minPacedRate, maxPacedRate = 40_000, 200_000
	maxRoundInterval           = 2 * time.Millisecond
	rateWindow                 = 20 * time.Millisecond
)

// roundPacer spaces the rounds of a busy node's event loops. A round wakes a loop, a Raft queue and a fetch,
// and writes to each socket that has responses, however few requests it holds. See journal/wake-ups.md.
type roundPacer struct {
	mutex       sync.Mutex
	windowStart time.Time
	startCount  int64
	// interval follows from the previous window.
	interval time.Duration
}

// getInterval takes the result of Node.CountBatchedRequests.
func (p *roundPacer) getInterval(requestCount int64, now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if age := now.Sub(p.windowStart); age >= rateWindow {
		share := (float64(requestCount-p.startCount)/age.Seconds() - minPacedRate) / (maxPacedRate - minPacedRate)
		p.windowStart, p.startCount, p.interval = now, requestCount, time.Duration(min(max(share, 0), 1)*float64(maxRoundInterval))
	}
	return p.interval
}
