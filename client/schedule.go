package client

import (
	"container/heap"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// unscheduled is the scheduleIndex of a call that is not in the schedule.
const unscheduled = -1

// schedule orders calls by the time of their next step.
type schedule struct{ calls callHeap }

// wakeCallAt adds or moves call. It wakes no later than its deadline.
func (s *schedule) wakeCallAt(call *call, wakeAt time.Duration) {
	call.wakeAt = min(wakeAt, call.deadline)
	if call.scheduleIndex == unscheduled {
		// heap.Push would allocate to convert the entry to an interface.
		call.scheduleIndex, s.calls = len(s.calls), append(s.calls, scheduledCall{call: call})
	}
	s.calls[call.scheduleIndex].wakeAt = call.wakeAt
	heap.Fix(&s.calls, call.scheduleIndex)
}

func (s *schedule) removeCall(call *call) {
	if call.scheduleIndex != unscheduled {
		heap.Remove(&s.calls, call.scheduleIndex)
	}
}

// listCalls returns a copy, so the schedule may change during an iteration.
func (s *schedule) listCalls() []*call {
	calls := make([]*call, len(s.calls))
	for index, scheduled := range s.calls {
		calls[index] = scheduled.call
	}
	return calls
}

func (s *schedule) getNextWakeTime() time.Duration {
	if len(s.calls) == 0 {
		return nodeselect.Never
	}
	return s.calls[0].wakeAt
}

// callHeap implements heap.Interface, ordered by wakeAt.
type callHeap []scheduledCall

// scheduledCall repeats the call's wakeAt, so that a comparison misses no cache.
type scheduledCall struct {
	wakeAt time.Duration
	*call
}

func (h callHeap) Len() int           { return len(h) }
func (h callHeap) Less(i, j int) bool { return h[i].wakeAt < h[j].wakeAt }

func (h callHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].scheduleIndex, h[j].scheduleIndex = i, j
}

func (h *callHeap) Push(any) { panic("callHeap grows only in wakeCallAt") }

func (h *callHeap) Pop() any {
	last := len(*h) - 1
	call := (*h)[last].call
	(*h)[last], *h = scheduledCall{}, (*h)[:last]
	call.scheduleIndex = unscheduled
	return call
}
