package transactions

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
)

const (
	// windowStepCount steps in flight to one shard allow 200,000 a second at a commit time of 5 ms.
	windowStepCount = 1024
	// Each part of a transaction takes stepsPerPart steps: a prepare and a release, or a commit and a forget.
	stepsPerPart = 2
	// Short waits for locks are part of a shard's load. A step leaves its window after a wait of stepExitDelay.
	stepExitDelay = 50 * time.Millisecond
	// A release waits only for the order of a watched partition, which in an overload must hold new transactions back.
	releaseExitDelay = time.Second
	// expiryInterval bounds how late a queued transaction is refused while no response arrives.
	expiryInterval = 20 * time.Millisecond
)

// windowTable lets a coordinator finish transactions before it starts more. One that is refused or times out halfway has wasted
// its prepares and held their locks, so under overload few would finish. A transaction therefore starts only while none of its
// shards has windowStepCount steps in flight. Its later steps never wait, and a stalled shard delays only its own transactions.
type windowTable struct {
	sender  *sender
	windows map[ids.ShardID]*window
	// queued has the windows with a queue, in a deterministic order.
	queued     []*window
	isTimerSet bool
}

type window struct {
	shard     ids.ShardID
	stepCount int
	// queue is nil unless transactions wait.
	queue *admission.SenderQueue[*transaction]
}

// beginStep returns the window to pass to endStep.
func (t *windowTable) beginStep(key []byte) *window {
	shard := t.sender.FindShard(key)
	w := t.windows[shard]
	if w == nil {
		w = &window{shard: shard}
		t.windows[shard] = w
	}
	w.stepCount++
	return w
}

func (t *windowTable) endStep(w *window) {
	w.stepCount--
	t.removeIfIdle(w)
}

func (t *windowTable) removeIfIdle(w *window) {
	if w.stepCount == 0 && w.queue == nil {
		delete(t.windows, w.shard)
	}
}

// admitTransaction starts or queues added. One that has waited already passes the queues of its other shards.
func (t *windowTable) admitTransaction(added *transaction, hasWaited bool) {
	for index := range added.parts {
		w := t.windows[t.sender.FindShard(added.parts[index].partition)]
		if w != nil && (w.stepCount >= windowStepCount || w.queue != nil && !hasWaited) {
			if !hasWaited {
				t.countWithheld(added, stepsPerPart)
			}
			t.enqueueTransaction(w, added)
			return
		}
	}
	if hasWaited {
		t.countWithheld(added, -stepsPerPart)
	}
	added.start()
}

// countWithheld makes the steps of a queued transaction count as demand when it arrives, and not when it starts.
func (t *windowTable) countWithheld(queued *transaction, stepCount int) {
	for index := range queued.parts {
		t.sender.CountWithheld(queued.parts[index].partition, stepCount)
	}
}

func (t *windowTable) enqueueTransaction(w *window, added *transaction) {
	if w.queue == nil {
		w.queue, t.queued = admission.NewSenderQueue[*transaction](t.sender.Queues), append(t.queued, w)
		w.queue.MaxWait = admission.MaxWait // A transaction's wait here counts against its deadline.
	}
	refuseTransactions(w.queue.Push([]*transaction{added}, t.sender.Runtime.Elapsed()))
}

// startQueued follows each batch of the sender's tasks.
func (t *windowTable) startQueued() {
	if len(t.queued) == 0 {
		return
	}
	now := t.sender.Runtime.Elapsed()
	for _, w := range t.queued {
		_, refusals := w.queue.PopWhile(func(next *transaction) bool {
			hasRoom := w.stepCount < windowStepCount
			if hasRoom {
				t.admitTransaction(next, true)
			}
			return hasRoom
		}, now)
		refuseTransactions(refusals)
	}
	t.queued = slices.DeleteFunc(t.queued, func(w *window) bool {
		if w.queue.Len() == 0 {
			w.queue = nil
			t.removeIfIdle(w)
		}
		return w.queue == nil
	})
	if !t.isTimerSet {
		t.isTimerSet = true
		t.sender.postAfter(expiryInterval, t.refuseLate)
	}
}

func (t *windowTable) refuseLate() {
	t.isTimerSet = false
	for _, w := range t.queued {
		refuseTransactions(w.queue.RemoveLate(t.sender.Runtime.Elapsed()))
	}
}

func refuseTransactions(refusals []admission.Refusal[*transaction]) {
	for _, refusal := range refusals {
		refusal.Item.respond(newRejection(refusal.Failure))
	}
}
