package transport

import (
	"sync/atomic"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// framesPerSegmentReading spreads the cost of a reading, which is a system call.
const framesPerSegmentReading = 16

// segmentCounters sum the TCP segments of all connections to one peer.
type segmentCounters struct{ sentCount, lostCount atomic.Int64 }

// segmentReader adds one connection's segments to its peer's counters.
type segmentReader struct {
	conn       *rpc.Conn
	counters   *segmentCounters
	frameCount int
	// The kernel's counters wrap.
	lastSentCount, lastLostCount uint32
}

func (r *segmentReader) countFrame() {
	if r.frameCount++; r.frameCount%framesPerSegmentReading != 0 {
		return
	}
	if sentCount, lostCount, ok := readSegmentCounts(r.conn); ok {
		r.counters.sentCount.Add(int64(sentCount - r.lastSentCount))
		r.counters.lostCount.Add(int64(int32(lostCount - r.lastLostCount)))
		r.lastSentCount, r.lastLostCount = sentCount, lostCount
	}
}

// GetSegmentCounts returns how many TCP segments were sent to a peer so far, and how many of them were lost.
func (t *Transport) GetSegmentCounts(to ids.NodeID) (sentCount, lostCount int64) {
	counters := &t.getPeer(to).segments
	return counters.sentCount.Load(), counters.lostCount.Load()
}
