package leadership

import (
	"cmp"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// messageDelay is the round trip of a peer's latest replica message, as of observedAt.
type messageDelay struct {
	duration, observedAt time.Duration
	// silence is the part of duration that followed the message.
	silence time.Duration
	// entryBytes is cumulative.
	entryBytes int
}

// getRecent returns zero for a sample older than delaySampleLifetime.
func (d messageDelay) getRecent(now time.Duration) time.Duration {
	if now-d.observedAt > delaySampleLifetime {
		return 0
	}
	return d.duration
}

// isLate is false for the silence that follows a prompt message, which an election timeout handles.
func (d messageDelay) isLate(now time.Duration) bool {
	return d.getRecent(now) >= minLateDelay && d.duration-d.silence >= minLateDelay/2
}

// delayMeter measures one peer's replica messages, each of which echoes the receiver's clock.
// Pings would not do: they bypass a queue of entries, and few replies leave a full link.
type delayMeter struct {
	mu sync.Mutex
	// These describe the peer's latest ping request.
	bootID         uint64
	stamp, arrival time.Duration

	delay messageDelay
}

func (m *Monitor) lockDelayMeter(node ids.NodeID) *delayMeter {
	found, ok := m.delayMeters.Load(node)
	if !ok {
		found, _ = m.delayMeters.LoadOrStore(node, &delayMeter{})
	}
	meter := found.(*delayMeter)
	meter.mu.Lock()
	return meter
}

// GetEchoMicros returns the EchoMicros of a replica message that is sent to node at now.
func (m *Monitor) GetEchoMicros(node ids.NodeID, now time.Duration) int64 {
	meter := m.lockDelayMeter(node)
	defer meter.mu.Unlock()
	if meter.stamp == 0 {
		return 0
	}
	return (meter.stamp + now - meter.arrival).Microseconds()
}

// ObserveMessages takes the messages that arrive from node at now.
func (m *Monitor) ObserveMessages(node ids.NodeID, messages []*peerpb.Message, now time.Duration) {
	meter := m.lockDelayMeter(node)
	defer meter.mu.Unlock()
	for _, message := range messages {
		if message.EchoMicros != 0 {
			// The echo of an earlier process's clock is in the future.
			meter.delay.duration = max(now-time.Duration(message.EchoMicros)*time.Microsecond, 0)
			meter.delay.silence, meter.delay.observedAt = 0, now
		}
		for _, entry := range message.Replica.GetRaft().GetEntries() {
			meter.delay.entryBytes += len(entry.Data)
		}
		ping := cmp.Or(message.Ping, message.CarriedPing)
		stamp := time.Duration(ping.GetSentNanos())
		if ping.GetIsReply() {
			stamp = time.Duration(ping.RequestNanos)
		}
		if stamp != 0 && (stamp > meter.stamp || ping.BootId != meter.bootID) {
			meter.bootID, meter.stamp, meter.arrival = ping.BootId, stamp, now
		}
	}
}

// ObserveSilence reports that a message of a leader on node is overdue.
// That continues the delay: the link may be stalled, or busy with one large entry.
func (m *Monitor) ObserveSilence(node ids.NodeID, now time.Duration) {
	meter := m.lockDelayMeter(node)
	defer meter.mu.Unlock()
	delay := &meter.delay
	if elapsed := now - delay.observedAt; elapsed <= delaySampleLifetime {
		delay.duration, delay.silence = delay.duration+elapsed, delay.silence+elapsed
	} else {
		delay.duration, delay.silence = 0, 0
	}
	delay.observedAt = now
}

// GetLeaderSilence returns the silence that ObserveSilence has reported since node's latest replica message.
func (m *Monitor) GetLeaderSilence(node ids.NodeID) time.Duration {
	return m.getMessageDelay(node).silence
}

func (m *Monitor) getMessageDelay(node ids.NodeID) messageDelay {
	meter := m.lockDelayMeter(node)
	defer meter.mu.Unlock()
	return meter.delay
}
