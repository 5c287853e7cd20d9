package leadership

import (
	"math"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// MaxFrameDuration bounds the silence that large frames explain. The leader's link may be the only
	// slow one, so writes must not wait for its frame much longer than they would for an election.
	MaxFrameDuration = 1200 * time.Millisecond
	// Below minFrameBytesPerSecond, the link is at fault, and not the frame's size.
	minFrameBytesPerSecond = 128 << 10
	trafficTimeConstant    = 2 * time.Second
	backlogLifetime        = 2 * trafficTimeConstant
)

// trafficAverage is the exponential moving average of entries' bytes, as of updateTime.
type trafficAverage struct {
	bytesPerSecond float64
	updateTime     time.Duration
}

func (a *trafficAverage) getBytesPerSecond(now time.Duration) float64 {
	return a.bytesPerSecond * math.Exp(-max(now-a.updateTime, 0).Seconds()/trafficTimeConstant.Seconds())
}

func (a *trafficAverage) addEntries(entries []*peerpb.Entry, now time.Duration) {
	a.bytesPerSecond, a.updateTime = a.getBytesPerSecond(now), now
	for _, entry := range entries {
		a.bytesPerSecond += float64(len(entry.Data)) / trafficTimeConstant.Seconds()
	}
}

// frameMeter tells one peer's large frames from a link that cannot carry its traffic.
type frameMeter struct {
	sent, received trafficAverage
	// The peer's frames are no sign of life until backlogExpiry, because it has reported a backlog.
	backlogExpiry time.Duration
	// A frame that starts before lateMessageExpiry follows a late message, and so is part of a queue.
	lateMessageExpiry time.Duration
	// progressTime is that of the latest timely progress of a frame that was not part of a queue.
	progressTime time.Duration
}

// measureDelay takes a message that arrives at now, and returns its delay without the wait for one large frame.
func (f *frameMeter) measureDelay(sendTime, now time.Duration) time.Duration {
	if f.lateMessageExpiry = 0; now-sendTime >= minLateDelay {
		f.lateMessageExpiry = now + delaySampleLifetime
	}
	return now - max(sendTime, f.progressTime)
}

// ObserveFrameProgress reports whether node's incomplete frame is a sign of life. It is none if it would
// exceed MaxFrameDuration, or if the bandwidth is below the traffic before or behind the frame.
// maxBytesPerSecond is the limit for node's GetSentBytesPerSecond: its recent entries together must fit in MaxFrameDuration.
func (m *Monitor) ObserveFrameProgress(node ids.NodeID, progress peerpb.FrameProgress, now time.Duration) (maxBytesPerSecond uint64, isTimely bool) {
	meter := m.lockDelayMeter(node)
	defer meter.mu.Unlock()
	frames, startTime := &meter.frames, now-progress.Duration
	frameBytes, bytesPerSecond := float64(progress.FrameBytes), float64(progress.ReceivedBytes)/progress.Duration.Seconds()
	isTimely = now >= frames.backlogExpiry &&
		bytesPerSecond >= max(minFrameBytesPerSecond, frameBytes/MaxFrameDuration.Seconds(), frames.received.getBytesPerSecond(startTime))
	if isTimely && startTime >= frames.lateMessageExpiry {
		frames.progressTime = now
	}
	return uint64(bytesPerSecond * MaxFrameDuration.Seconds() / trafficTimeConstant.Seconds()), isTimely
}

// ObserveSentEntries takes entries that are queued for node at now.
func (m *Monitor) ObserveSentEntries(node ids.NodeID, entries []*peerpb.Entry, now time.Duration) {
	meter := m.lockDelayMeter(node)
	defer meter.mu.Unlock()
	meter.frames.sent.addEntries(entries, now)
}

// GetSentBytesPerSecond returns the recent average of ObserveSentEntries.
func (m *Monitor) GetSentBytesPerSecond(node ids.NodeID, now time.Duration) uint64 {
	meter := m.lockDelayMeter(node)
	defer meter.mu.Unlock()
	return uint64(meter.frames.sent.getBytesPerSecond(now))
}
