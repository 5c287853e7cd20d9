package client

import (
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// minTransferBytes is more than the single packets that a link with heavy loss delivers now and then.
const minTransferBytes = 2 << 10

// rateMargin is the factor by which a measured rate may be too low.
const rateMargin = 1.3

// transferMeter tells a connection on which a large frame crosses a slow link from a silent one.
type transferMeter struct {
	mutex sync.Mutex
	// progressTime is the last sample that showed progress, or zero.
	progressTime time.Duration
	// bytesPerSecond and remainingBytes are as of progressTime.
	bytesPerSecond, remainingBytes float64
	// silenceStart identifies the silence to which the fields below belong.
	silenceStart time.Duration
	// transferredBytes is all progress since transferStart. One sample's rate would drop with each retransmission.
	transferredBytes int
	transferStart    time.Duration
	// receivedBytes is the part of the incoming frame that has counted as progress, and frameBytes its size.
	receivedBytes, frameBytes int
	// The socket's cumulative counts at sendSampleTime.
	acknowledgedBytes, writtenBytes uint64
	sendSampleTime                  time.Duration
}

// sampleSocket follows silenceStart, since which no complete frame has arrived. It returns
// the time of the last progress, and how many bytes have just been found unacknowledged for a whole interval.
func (m *transferMeter) sampleSocket(socket *rpc.Conn, state eventloop.SendState, silenceStart, interval, now time.Duration) (progressTime time.Duration, unacknowledgedBytes uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if silenceStart != m.silenceStart {
		m.silenceStart, m.receivedBytes, m.writtenBytes, m.sendSampleTime = silenceStart, 0, 0, 0
		m.transferredBytes = 0
	}
	if receivedBytes, frameBytes := socket.GetPartialFrameBytes(); receivedBytes >= m.receivedBytes+minTransferBytes {
		m.recordProgress(receivedBytes-m.receivedBytes, frameBytes-receivedBytes, max(silenceStart, now-interval), now)
		m.receivedBytes, m.frameBytes = receivedBytes, frameBytes
	}
	if now-m.sendSampleTime < interval {
		return m.progressTime, 0
	}
	// The kernel of a paused node acknowledges too, but it leaves no byte waiting for a whole interval until it stops.
	acknowledgedBytes, writtenBytes := state.AcknowledgedBytes, state.WrittenBytes
	if m.acknowledgedBytes+minTransferBytes <= acknowledgedBytes && acknowledgedBytes < m.writtenBytes {
		m.recordProgress(int(acknowledgedBytes-m.acknowledgedBytes), int(writtenBytes-acknowledgedBytes), m.sendSampleTime, now)
	}
	unacknowledgedBytes = m.writtenBytes - min(acknowledgedBytes, m.writtenBytes)
	m.acknowledgedBytes, m.writtenBytes, m.sendSampleTime = acknowledgedBytes, writtenBytes, now
	return m.progressTime, unacknowledgedBytes
}

func (m *transferMeter) recordProgress(byteCount, remainingBytes int, since, now time.Duration) {
	if m.transferredBytes == 0 {
		m.transferStart = since
	}
	m.transferredBytes += byteCount
	m.progressTime, m.remainingBytes = now, float64(remainingBytes)
	m.bytesPerSecond = float64(m.transferredBytes) / (now - m.transferStart).Seconds()
}

// canFinish reports whether the transfer has progressed within maxSilence, at a rate that can still serve call.
// responseCount is from countAwaitedResponses.
func (m *transferMeter) canFinish(call *call, responseCount int, maxSilence, now time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.progressTime == 0 || now-m.progressTime >= maxSilence || now >= call.deadline {
		return false
	}
	// Slow start and lost segments understate the rate at first, and a repeat over the same link could not finish.
	// The margin only delays the verdict, because the remaining time shrinks faster than the remaining bytes.
	maxRate := rateMargin * m.bytesPerSecond
	// A read keeps half of its time for another node, if frames like this one would delay it past its deadline.
	queuedBytes := m.remainingBytes + float64((responseCount-1)*m.frameBytes)
	if !call.retry.IsWrite && m.transferStart-call.SentAt > maxSilence && now-call.SentAt > call.deadline-now &&
		queuedBytes > maxRate*(call.deadline-now).Seconds() {
		return false
	}
	return now-call.SentAt < 2*maxSilence ||
		m.remainingBytes <= maxRate*(call.deadline-now).Seconds() &&
			float64(call.RequestBytes) <= maxRate*call.getTimeout().Seconds() // The kernel may hold only a part of the request.
}

// responseMeter tells a connection whose backlog drains in time from one that has become too slow.
type responseMeter struct {
	// receiveTime is that of the last batch. interval is a moving average of the time for each response of a backlog.
	receiveTime, interval time.Duration
}

// recordBatch takes the call of the batch's last response, or nil.
func (m *responseMeter) recordBatch(responseCount int, last *call, now time.Duration) {
	if last != nil {
		m.interval += ((now-max(m.receiveTime, last.SentAt))/time.Duration(responseCount) - m.interval) / 8
	}
	m.receiveTime = now
}

// canDrain reports whether responses still arrive, at a rate that may bring responseCount more before deadline.
// It errs towards yes, because a repeat on a shared link delays the whole backlog.
func (m *responseMeter) canDrain(responseCount int, deadline, maxSilence, now time.Duration) bool {
	return now-m.receiveTime < min(maxSilence/3+8*m.interval, maxSilence+m.interval) && time.Duration(responseCount)*m.interval*2/3 < deadline-now
}
