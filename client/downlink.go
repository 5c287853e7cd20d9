package client

import (
	"sync/atomic"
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
	// queueMemory spans the silence of a connection that has lost several retransmissions.
	queueMemory = 4 * time.Second
	// A connection that delivers promptly for minPromptDuration, with no gap of maxPromptGap, shares no queue.
	minPromptDuration, maxPromptGap = time.Second, 400 * time.Millisecond
	// A batch of packetBytes gains nothing from growing. A response has about responseBytes beside its records.
	packetBytes, responseBytes = 1400, 20
)

// sharedDownlink says whether the responses of all connections wait in a queue that gathering does not drain.
// It is safe for concurrent use.
type sharedDownlink struct {
	// queuedUntil holds a time.Duration.
	queuedUntil atomic.Int64
}

func (s *sharedDownlink) isQueued(now time.Duration) bool {
	return now < time.Duration(s.queuedUntil.Load())
}

// updateShared takes the least wait of the batches in a queueWindow.
func (m *downlinkMeter) updateShared(wait, now time.Duration) {
	// A connection that is idle but for pings would sample only the moments at which the queue is empty.
	if wait >= maxDownlinkBatchDelay/2 || now-m.windowStart >= maxPromptGap {
		m.promptSince = now
	}
	if wait >= maxDownlinkBatchDelay {
		m.shared.queuedUntil.Store(int64(now + queueMemory))
	} else if now-m.promptSince >= minPromptDuration && m.shared.isQueued(now) { // The queue is that of another node's link.
		m.shared.queuedUntil.Store(0)
	}
}

// downlinkMeter measures how long one connection's responses wait between the node and the client's reader.
type downlinkMeter struct {
	// shared may be nil.
	shared *sharedDownlink
	// promptSince is the end of the last window with a long wait or a gap.
	promptSince time.Duration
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
	if m.shared != nil {
		m.updateShared(m.minLag-m.baseLag, now)
	}
	m.minLag, m.windowStart = lag, now
}
