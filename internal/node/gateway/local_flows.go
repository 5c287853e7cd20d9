package gateway

import (
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/credit"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// A node's own clients are one more sender to its leaders: their calls take credit from the
// same budget as forwards do, and their excess waits in the same kind of queue.

// maxLocalCost bounds the calls whose credit returns together, so that a leader always has others to work on.
const maxLocalCost = 128

// localForward is calls that a leader on this node holds with credit, or reads that a follower holds. Those have no forwarder and no flow.
type localForward struct {
	forwarder *forwarder
	local     *replica.Replica
	flow      *flow
	sample    credit.Sample
	time      time.Duration

	callCount, cost            int
	pendingCount, refusalCount atomic.Int32
	// recallable is nil, or has a slot for each call. Whoever empties a call's slot answers it.
	recallable []atomic.Pointer[call]
	// hasNoRetry is nil, or marks the slots of the writes that nobody can repeat. Their results may only be late, so they wait for forwardTimeout.
	hasNoRetry []bool
	// deposedTime is when the gateway's tick first found that local no longer serves such calls, or zero.
	deposedTime time.Duration
}

// submitBatches is sendBatches for a leader on this node.
func (f *forwarder) submitBatches(route *pb.Route, batches []batch) (unsent []replica.Call) {
	local, now := f.gateway.GetReplica(route.Shard.ShardID()), f.gateway.Runtime.Elapsed()
	for _, next := range batches {
		if local == nil {
			f.mu.Lock()
			(&forward{batch: next}).returnAllCredit()
			f.mu.Unlock()
			unsent = append(unsent, next.calls...)
			continue
		}
		if next.flow == nil {
			local.Submit(next.calls)
			continue
		}
		local.CountWithheld(next.offeredCount - len(next.calls))
		f.trackLocalCalls(local, next, now)
		f.gateway.batcher.AddCalls(local, next.calls, false)
	}
	return unsent
}

func (f *forwarder) trackLocalCalls(local *replica.Replica, next batch, now time.Duration) {
	for calls := next.calls; len(calls) > 0; {
		count, deadline := countForwardable(calls, maxLocalCost), calls[0].GetDeadline()
		pending := &localForward{forwarder: f, local: local, flow: next.flow, time: now, callCount: count}
		pending.pendingCount.Store(int32(count))
		pending.sample = credit.Sample{
			Source: credit.Source{Sender: next.flow.node, Shard: next.flow.shard}, Class: next.flow.class, InFlightCost: next.inFlightCost,
			SenderWait: now - deadline.Arrival, Timeout: time.Duration(deadline.GetRemainingMs(now)) * time.Millisecond,
		}
		for index, element := range calls[:count] {
			c := element.(*call)
			if c.localForward, c.recallIndex, pending.cost = pending, -1, pending.cost+int(c.cost); c.forwarder == 0 {
				if pending.recallable == nil {
					pending.recallable = make([]atomic.Pointer[call], count)
				}
				if c.recallIndex = int32(index); !c.hasRetryingSender() && !c.isRepeatable() {
					if pending.hasNoRetry == nil {
						pending.hasNoRetry = make([]bool, count)
					}
					pending.hasNoRetry[index] = true
				}
				pending.recallable[index].Store(c)
			}
		}
		if pending.recallable != nil {
			f.gateway.held.add(pending)
		}
		calls = calls[count:]
	}
}

// returnLocalCredit follows the call's departure from a local leader. It does nothing unless the call holds credit.
// If it returns false, the call has been recalled and answered, and must be dropped.
func (c *call) returnLocalCredit(isRefused bool) bool {
	pending := c.localForward
	if pending == nil {
		return true
	}
	if c.recallIndex >= 0 && pending.recallable[c.recallIndex].Swap(nil) == nil {
		return false
	}
	if c.localForward = nil; isRefused {
		pending.refusalCount.Add(1)
	}
	pending.finishCall()
	return true
}

func (l *localForward) finishCall() {
	if l.pendingCount.Add(-1) == 0 && l.flow != nil {
		l.returnCredit()
	}
}

func (l *localForward) returnCredit() {
	f := l.forwarder
	now := f.gateway.Runtime.Elapsed()
	l.sample.Residence, l.sample.ServedShare = now-l.time, 1-float64(l.refusalCount.Load())/float64(l.callCount)
	l.sample.Service = l.local.GetService(l.flow.class.IsWrite())
	grantedCost := f.gateway.credits.GrantCredit(l.sample, now)
	f.mu.Lock()
	defer f.mu.Unlock()
	l.flow.window.AddInFlight(-l.cost)
	l.flow.window.SetCredit(grantedCost)
	f.scheduleReleaseLocked(l.flow, now)
}
