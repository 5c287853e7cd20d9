package client

import (
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// minTransferBytes is more than the single packets that a link with heavy loss delivers now and then.
const minTransferBytes = 2 << 10

// transferMeter tells a connection on which a large frame crosses a slow link from a silent one.
type transferMeter struct {
	mutex sync.Mutex
	// progressTime is the last sample that showed progress, or zero.
	progressTime time.Duration
	// silenceStart identifies the silence to which the fields below belong.
	silenceStart time.Duration
	// receivedBytes is the part of the incoming frame that has counted as progress.
	receivedBytes int
	// The socket's cumulative counts at sendSampleTime.
	acknowledgedBytes, writtenBytes uint64
	sendSampleTime                  time.Duration
}

// sampleSocket follows silenceStart, since which no complete frame has arrived.
func (m *transferMeter) sampleSocket(socket *rpc.Conn, silenceStart, interval, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if silenceStart != m.silenceStart {
		m.silenceStart, m.receivedBytes, m.writtenBytes, m.sendSampleTime = silenceStart, 0, 0, 0
	}
	if receivedBytes := socket.GetPartialFrameBytes(); receivedBytes >= m.receivedBytes+minTransferBytes {
		m.receivedBytes, m.progressTime = receivedBytes, now
	}
	if now-m.sendSampleTime < interval {
		return
	}
	// The kernel of a paused node acknowledges too, but it leaves no byte waiting for a whole interval until it stops.
	acknowledgedBytes, writtenBytes := socket.Socket.GetSendCounts()
	if m.acknowledgedBytes+minTransferBytes <= acknowledgedBytes && acknowledgedBytes < m.writtenBytes {
		m.progressTime = now
	}
	m.acknowledgedBytes, m.writtenBytes, m.sendSampleTime = acknowledgedBytes, writtenBytes, now
}

func (m *transferMeter) hasProgressedWithin(duration, now time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.progressTime != 0 && now-m.progressTime < duration
}
