package client

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// Each batch of requests costs the downlink an acknowledgement and a packet of responses, whose headers are
// ten times a write's response. So a client whose responses queue on their way sends fewer and larger batches.
// See journal/bug-load-34-repeats-on-shared-downlink.md.
const (
	// A queue stands if every batch of a queueWindow has waited in it for minStandingDelay.
	queueWindow, minStandingDelay = 50 * time.Millisecond, 20 * time.Millisecond
	maxDownlinkBatchDelay         = 100 * time.Millisecond
	// decayWindowCount windows are the time constant of the delay's fall.
	decayWindowCount = 16
	// A batch of packetBytes gains nothing from growing. A response has about responseBytes beside its records.
	packetBytes, responseBytes = 1400, 20
)

// downlinkMeter measures how long one connection's responses wait between the node and the client's reader.
type downlinkMeter struct {
	// batchDelay is for how long requests should gather.
	batchDelay time.Duration
	// sendTime is when the last batch of requests left.
	sendTime time.Duration

	// A lag is the client's clock less the node's in a batch. baseLag is that of a batch which waits in no queue.
	baseLag, minLag time.Duration
	// minLag is the lowest since windowStart, which is zero before the first batch.
	windowStart time.Duration
}

// getBatchDelay returns a multiple of maxBatchDelay, so that the senders of a process still share timers.
func (m *downlinkMeter) getBatchDelay() time.Duration { return m.batchDelay.Truncate(maxBatchDelay) }

func fillsPacket(batch *pb.ResponseBatch) bool {
	byteCount := responseBytes * len(batch.Responses)
	for index := 0; index < len(batch.Responses) && byteCount < packetBytes; index++ {
		byteCount += pb.CountRecordBytes(batch.Responses[index].Records) + len(batch.Responses[index].Current.GetValue())
	}
	return byteCount >= packetBytes
}

// recordBatch takes each batch of the connection. isLast says that no request remains unanswered.
func (m *downlinkMeter) recordBatch(batch *pb.ResponseBatch, isLast bool, now time.Duration) {
	if batch.ClusterTimeMicros == 0 {
		return
	}
	lag := now - ids.Timestamp(batch.ClusterTimeMicros).Sub(0)
	if m.windowStart == 0 {
		m.baseLag, m.minLag, m.windowStart = lag, lag, now
	}
	if m.baseLag, m.minLag = min(m.baseLag, lag), min(m.minLag, lag); isLast {
		// The batch has waited for no longer than its requests, whatever the clocks have done.
		m.baseLag = max(m.baseLag, lag-(now-m.sendTime))
	}
	if now-m.windowStart < queueWindow {
		return
	}
	// The delay falls slowly, because the queue that it has drained would return at once.
	windowCount := min(int64((now-m.windowStart)/queueWindow), decayWindowCount)
	m.batchDelay -= time.Duration(int64(m.batchDelay) * windowCount / decayWindowCount)
	if m.minLag-m.baseLag >= minStandingDelay && !fillsPacket(batch) {
		m.batchDelay = min(max(m.batchDelay, m.minLag-m.baseLag), maxDownlinkBatchDelay)
	}
	m.minLag, m.windowStart = lag, now
}
