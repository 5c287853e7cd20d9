package client

import (
	"container/heap"
	"slices"
	"time"
)

// unscheduled is the scheduleIndex of a call that is not in the schedule.
const unscheduled = -1

// schedule wakes calls with one timer. The timer is not moved when a call
// finishes, so a steady stream of prompt responses almost never touches it.
type schedule struct {
	calls   callHeap
	onTimer func() // must call runDueCalls
	timer   *time.Timer
	firesAt time.Duration // zero if the timer is not armed
}

// wakeCallAt adds or moves call. It wakes no later than its deadline.
func (s *schedule) wakeCallAt(call *call, wakeAt time.Duration) {
	call.wakeAt = min(wakeAt, call.deadline)
	if call.scheduleIndex == unscheduled {
		heap.Push(&s.calls, call)
	} else {
		heap.Fix(&s.calls, call.scheduleIndex)
	}
	s.armTimer(call.wakeAt)
}

func (s *schedule) removeCall(call *call) {
	if call.scheduleIndex != unscheduled {
		heap.Remove(&s.calls, call.scheduleIndex)
	}
}

// listCalls returns a copy, so the schedule may change during an iteration.
func (s *schedule) listCalls() []*call { return slices.Clone(s.calls) }

// runDueCalls passes each due call to advance, which must move or remove it.
func (s *schedule) runDueCalls(now time.Duration, advance func(*call)) {
	for len(s.calls) > 0 && s.calls[0].wakeAt <= now {
		advance(s.calls[0])
	}
	s.firesAt = 0
	if len(s.calls) > 0 {
		s.armTimer(s.calls[0].wakeAt)
	}
}

func (s *schedule) armTimer(wakeAt time.Duration) {
	if s.firesAt != 0 && s.firesAt <= wakeAt {
		return
	}
	s.firesAt = wakeAt
	if s.timer == nil {
		s.timer = time.AfterFunc(wakeAt-readClock(), s.onTimer)
	} else {
		s.timer.Reset(wakeAt - readClock())
	}
}

func (s *schedule) stopTimer() {
	if s.timer != nil {
		s.timer.Stop()
	}
}

// callHeap implements heap.Interface, ordered by wakeAt.
type callHeap []*call

func (h callHeap) Len() int           { return len(h) }
func (h callHeap) Less(i, j int) bool { return h[i].wakeAt < h[j].wakeAt }

func (h callHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].scheduleIndex, h[j].scheduleIndex = i, j
}

func (h *callHeap) Push(value any) {
	call := value.(*call)
	call.scheduleIndex = len(*h)
	*h = append(*h, call)
}

func (h *callHeap) Pop() any {
	last := len(*h) - 1
	call := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	call.scheduleIndex = unscheduled
	return call
}
