package client

import (
	"container/list"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// connectionPollInterval is how often the pool is asked again for a usable
// connection, which starts the dials that have become due.
const connectionPollInterval = 50 * time.Millisecond

// waitQueues holds the calls that have no usable connection. Only the first call
// of each queue polls, so the cost of waiting does not grow with the backlog. If
// it did, a backlog could take the CPU that its own dials need.
type waitQueues struct {
	schedule *schedule
	queues   map[waitKey]*list.List
}

// waitKey is equal for calls for which the pool chooses alike.
type waitKey struct {
	shard   ids.ShardID
	suspect *node
}

// addCall queues and schedules call. A call that stays in its queue keeps its position.
func (w *waitQueues) addCall(call *call, now time.Duration) {
	if key := (waitKey{call.route.GetShard().ShardID(), call.suspect}); call.waitElement == nil || key != call.waitKey {
		w.removeCall(call)
		if w.queues[key] == nil {
			w.queues[key] = list.New()
		}
		call.waitKey, call.waitElement = key, w.queues[key].PushBack(call)
	}
	if call.waitElement.Prev() == nil {
		w.schedule.wakeCallAt(call, now+connectionPollInterval)
	} else {
		w.schedule.wakeCallAt(call, call.deadline)
	}
}

// removeCall must precede the rescheduling of call, whose wake-up passes to its
// successor. So a poll that finds a connection empties the queue.
func (w *waitQueues) removeCall(waiting *call) {
	if waiting.waitElement == nil {
		return
	}
	queue, wasFirst := w.queues[waiting.waitKey], waiting.waitElement.Prev() == nil
	queue.Remove(waiting.waitElement)
	waiting.waitElement = nil
	if queue.Len() == 0 {
		delete(w.queues, waiting.waitKey)
	} else if wasFirst {
		w.schedule.wakeCallAt(queue.Front().Value.(*call), waiting.wakeAt)
	}
}

// pollNow makes the first call of each queue due.
func (w *waitQueues) pollNow(now time.Duration) {
	for _, queue := range w.queues {
		w.schedule.wakeCallAt(queue.Front().Value.(*call), now)
	}
}
