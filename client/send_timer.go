package client

import (
	"sync"
	"time"
)

// maxTimerSenders bounds the writes for which a batch waits behind others, to about 0.3 ms.
const maxTimerSenders = 24

// sendTimer flushes the senders that are due at one time. A timer for each would start a goroutine,
// grow its stack and wake a thread for each batch, which costs as much as the write.
type sendTimer struct {
	dueTime time.Duration
	senders []*sender
}

// openSendTimers holds the timers of all Clients that can take another sender, by dueTime.
var openSendTimers = struct {
	sync.Mutex
	timers map[time.Duration]*sendTimer
}{timers: map[time.Duration]*sendTimer{}}

// scheduleSend calls s.handleTimer at dueTime.
func scheduleSend(s *sender, dueTime, now time.Duration) {
	openSendTimers.Lock()
	defer openSendTimers.Unlock()
	timer := openSendTimers.timers[dueTime]
	if timer == nil {
		timer = &sendTimer{dueTime: dueTime, senders: make([]*sender, 0, maxTimerSenders)}
		openSendTimers.timers[dueTime] = timer
		time.AfterFunc(dueTime-now, timer.flushSenders)
	}
	if timer.senders = append(timer.senders, s); len(timer.senders) == maxTimerSenders {
		delete(openSendTimers.timers, dueTime)
	}
}

func (t *sendTimer) flushSenders() {
	openSendTimers.Lock()
	if openSendTimers.timers[t.dueTime] == t {
		delete(openSendTimers.timers, t.dueTime)
	}
	openSendTimers.Unlock()
	for _, s := range t.senders {
		if s.handleTimer() {
			s.flush()
		}
	}
}
