package client

import (
	"container/heap"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// The scheduleIndex of a call that is not in the heap.
const (
	unscheduled = -1
	// inGroup is that of a call that follows another of its group.
	inGroup = -2
)

// schedule orders calls by the time of their next step. Calls that are scheduled one after another for the same time
// form a group, which is a linked list. Only its first call is in the heap, so most changes move no other call.
type schedule struct {
	groups    callHeap
	callCount int
	// newest is the call that was scheduled last, or nil. It ends its group.
	newest *call
}

// wakeCallAt adds or moves call. It wakes no later than its deadline.
func (s *schedule) wakeCallAt(call *call, wakeAt time.Duration) {
	s.removeCall(call)
	call.wakeAt = min(wakeAt, call.deadline)
	if last := s.newest; last != nil && last.wakeAt == call.wakeAt {
		call.scheduleIndex, call.previousInGroup, last.nextInGroup = inGroup, last, call
	} else {
		// heap.Push would allocate to convert the entry to an interface.
		call.scheduleIndex, s.groups = len(s.groups), append(s.groups, scheduledCall{call.wakeAt, call})
		heap.Fix(&s.groups, call.scheduleIndex)
	}
	s.newest = call
	s.callCount++
}

func (s *schedule) removeCall(call *call) {
	previous, next := call.previousInGroup, call.nextInGroup
	switch {
	case call.scheduleIndex == unscheduled:
		return
	case previous != nil:
		previous.nextInGroup = next
	case next != nil:
		next.scheduleIndex, s.groups[call.scheduleIndex].call = call.scheduleIndex, next
	default:
		heap.Remove(&s.groups, call.scheduleIndex)
	}
	if next != nil {
		next.previousInGroup = previous
	}
	if s.newest == call {
		s.newest = previous
	}
	call.scheduleIndex, call.previousInGroup, call.nextInGroup = unscheduled, nil, nil
	s.callCount--
}

// getFirstCall requires a call.
func (s *schedule) getFirstCall() *call { return s.groups[0].call }

// listCalls returns a copy, so the schedule may change during an iteration.
func (s *schedule) listCalls() []*call {
	calls := make([]*call, 0, s.callCount)
	for _, group := range s.groups {
		for call := group.call; call != nil; call = call.nextInGroup {
			calls = append(calls, call)
		}
	}
	return calls
}

func (s *schedule) getNextWakeTime() time.Duration {
	if len(s.groups) == 0 {
		return nodeselect.Never
	}
	return s.groups[0].wakeAt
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
	(*h)[last], *h = scheduledCall{}, (*h)[:last]
	return nil
}
