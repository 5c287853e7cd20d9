package client

import (
	"container/list"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// connectionPollInterval is how often the selector is asked again for a usable connection.
const connectionPollInterval = 50 * time.Millisecond

// maxPolledQueueCount bounds the polls that one dial causes. A new client of a
// large cluster has thousands of both.
const maxPolledQueueCount = 64

// waitQueues holds the calls that have no usable connection. Only the first call
// of each queue polls, so the cost of waiting does not grow with the backlog. If
// it did, a backlog could take the CPU that its own dials need.
type waitQueues struct {
	schedule *schedule
	queues   map[waitKey]*waitQueue
	// largest is compared with each queue that grows. It may be nil or empty.
	largest *waitQueue
}

type waitQueue struct {
	list.List
	chargedBytes int
}

// waitKey is equal for calls that wait for one node, or for which the selector chooses alike.
type waitKey struct {
	node         *nodeselect.Node
	shard        ids.ShardID
	isRouteQuery bool
	// limit alone is set for calls that wait for room under it.
	limit *retry.InFlightLimit
}

// unroutedKey is that of the calls that wait for a route.
var unroutedKey waitKey

// addCall queues and schedules call, which waits for node unless that is nil.
// A call that stays in its queue keeps its position.
func (w *waitQueues) addCall(call *call, node *nodeselect.Node, now time.Duration) {
	key := waitKey{node: node}
	if node == nil {
		key = waitKey{shard: call.GetShardID(), isRouteQuery: call.Request.GetRoutes != nil}
	}
	w.addCallWithKey(call, key, now)
}

func (w *waitQueues) addCallWithKey(call *call, key waitKey, now time.Duration) {
	if call.waitElement == nil || key != call.waitKey {
		w.removeCall(call)
		queue := w.queues[key]
		if queue == nil {
			queue = &waitQueue{}
			w.queues[key] = queue
		}
		call.waitKey, call.waitElement = key, queue.PushBack(call)
		if queue.chargedBytes += retry.GetChargeBytes(call.RequestBytes); w.largest == nil || queue.chargedBytes > w.largest.chargedBytes {
			w.largest = queue
		}
		if isRetry := call.attemptID != 0; isRetry && key.limit != nil {
			queue.MoveToFront(call.waitElement) // it has had its turn, and may be in doubt
		}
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
	queue.chargedBytes -= retry.GetChargeBytes(waiting.RequestBytes)
	waiting.waitElement = nil
	if queue.Len() == 0 {
		delete(w.queues, waiting.waitKey)
	} else if wasFirst {
		w.schedule.wakeCallAt(queue.Front().Value.(*call), waiting.wakeAt)
	}
}

// findEvictableCall returns the last call of the largest queue, if it was never sent and that queue exceeds a request of byteCount bytes.
func (w *waitQueues) findEvictableCall(byteCount int) *call {
	if w.largest == nil || w.largest.chargedBytes <= retry.GetChargeBytes(byteCount) {
		return nil
	}
	if last := w.largest.Back().Value.(*call); last.attemptID == 0 && !last.isInternal() {
		return last
	}
	return nil
}

// pollQueue makes the first call with key due.
func (w *waitQueues) pollQueue(key waitKey, now time.Duration) {
	if queue := w.queues[key]; queue != nil {
		w.schedule.wakeCallAt(queue.Front().Value.(*call), now)
	}
}

// pollAfterChange follows the end of a dial or a connection.
func (w *waitQueues) pollAfterChange(node *nodeselect.Node, now time.Duration) {
	if w.pollQueue(waitKey{node: node}, now); len(w.queues) <= maxPolledQueueCount {
		for key := range w.queues {
			w.pollQueue(key, now)
		}
	}
}
