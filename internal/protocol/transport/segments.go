package transport

import (
	"sync"
	"sync/atomic"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// segmentCounters sum the TCP segments of all connections to one peer.
type segmentCounters struct{ sentCount, lostCount atomic.Int64 }

// segmentReader adds one connection's segments to its peer's counters.
type segmentReader struct {
	conn     *rpc.Conn
	counters *segmentCounters
	// isActive is set by each write, and lasts until the peer has acknowledged it. An idle connection costs no system call.
	isActive atomic.Bool

	mutex sync.Mutex
	last  segmentReading
}

// segmentReading holds the kernel's counters, which wrap.
type segmentReading struct {
	sentCount, lostCount uint32
	hasUnacknowledged    bool
}

func (r *segmentReader) updateCounters() {
	if !r.isActive.Swap(false) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if reading, ok := readSegmentCounts(r.conn); ok {
		r.counters.sentCount.Add(int64(reading.sentCount - r.last.sentCount))
		r.counters.lostCount.Add(int64(int32(reading.lostCount - r.last.lostCount)))
		if r.last = reading; reading.hasUnacknowledged {
			r.isActive.Store(true)
		}
	}
}

// GetSegmentCounts returns how many TCP segments were sent to a peer so far, and how many of them were
// lost. It asks the kernel, because a connection that loses many stalls, and gets few further writes.
func (t *Transport) GetSegmentCounts(to ids.NodeID) (sentCount, lostCount int64) {
	p := t.getPeer(to)
	for kind := range p.lanes {
		if c := p.lanes[kind].getConnection(); c != nil {
			c.segments.updateCounters()
		}
	}
	return p.segments.sentCount.Load(), p.segments.lostCount.Load()
}
