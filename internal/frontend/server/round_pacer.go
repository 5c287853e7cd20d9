package server

import (
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// The interval between rounds grows linearly from zero at minPacedRate
	// to maxRoundInterval at maxPacedRate. The rates are the node's writes per second.
	minPacedRate, maxPacedRate = 40_000, 200_000
	maxRoundInterval           = 2 * time.Millisecond
	rateWindow                 = 20 * time.Millisecond
)

// roundPacer spaces the rounds of a busy node's event loops. A round wakes a loop, a Raft queue and a fetch,
// and writes to each socket that has responses, however few requests it holds. See journal/request-path.md.
type roundPacer struct {
	mutex       sync.Mutex
	windowStart time.Time
	writeCount  int
	// interval follows from the previous window.
	interval time.Duration
}

func (p *roundPacer) countWrites(requests []*pb.Request) {
	writeCount := 0
	for _, request := range requests {
		if request.IsWrite() {
			writeCount++
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writeCount += writeCount
}

func (p *roundPacer) getInterval(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if age := now.Sub(p.windowStart); age >= rateWindow {
		share := (float64(p.writeCount)/age.Seconds() - minPacedRate) / (maxPacedRate - minPacedRate)
		p.windowStart, p.writeCount, p.interval = now, 0, time.Duration(min(max(share, 0), 1)*float64(maxRoundInterval))
	}
	return p.interval
}
