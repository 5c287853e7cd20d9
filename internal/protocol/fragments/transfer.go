package fragments

import (
	"math"
	"time"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	fragmentBytes = 4 << 10
	// minWindow fragments take 22 ms at 3 Mbit/s.
	minWindow = 2
	// The window doubles with each round trip that is within maxQueueingDelay of the shortest, and otherwise shrinks.
	maxQueueingDelay = 10 * time.Millisecond
)

// transfer divides one message into fragments.
type transfer struct {
	id        uint64
	data      []byte
	sentBytes int
	// sendTimes has an element for each unacknowledged fragment, of which there may be window.
	sendTimes    []time.Duration
	window       int
	minRoundTrip time.Duration
	// progressTime is that of the start, or of the last acknowledgement.
	progressTime time.Duration
	isCongested  bool
}

func newTransfer(id uint64, message *peerpb.Message, now time.Duration) *transfer {
	data, _ := message.MarshalVT() // cannot fail
	return &transfer{id: id, data: data, window: minWindow, minRoundTrip: math.MaxInt64, progressTime: now}
}

func (t *transfer) countUnsentBytes() int { return len(t.data) - t.sentBytes }

func (t *transfer) canSend() bool { return t.countUnsentBytes() > 0 && len(t.sendTimes) < t.window }

func (t *transfer) takeFragment(maxBytes int, now time.Duration) *peerpb.Message {
	fragment := &peerpb.Fragment{
		TransferId: t.id, Offset: uint32(t.sentBytes), TotalBytes: uint32(len(t.data)),
		Data: t.data[t.sentBytes:][:min(maxBytes, t.countUnsentBytes())],
	}
	t.sentBytes, t.sendTimes = t.sentBytes+len(fragment.Data), append(t.sendTimes, now)
	return &peerpb.Message{Fragment: fragment}
}

func (t *transfer) acknowledgeFragment(now time.Duration) {
	roundTrip := now - t.sendTimes[0]
	t.sendTimes, t.progressTime, t.minRoundTrip = t.sendTimes[1:], now, min(t.minRoundTrip, roundTrip)
	if roundTrip-t.minRoundTrip <= maxQueueingDelay {
		t.window++
	} else {
		t.window, t.isCongested = max(t.window-1, minWindow), true
	}
}
