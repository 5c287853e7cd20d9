package gateway

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/credit"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// The limits of one forward.
const (
	maxForwardCalls = 512
	maxForwardBytes = 1 << 20
)

// A forward costs its receiver about as much as serving a request. So a flow sends at most one in each quarter of its latency,
// between minSpacing and maxSpacing. A busy leader answers later, and thus gets larger forwards. See journal/credits.md.
// One that is starved of CPU gets one in each eighth of its latency, up to maxSlowSpacing and a small part of the calls' timeout.
const (
	spacingDivisor, slowSpacingDivisor, timeoutSpacingDivisor = 4, 8, 64
	minSpacing, maxSpacing, maxSlowSpacing                    = 2 * time.Millisecond, 8 * time.Millisecond, 128 * time.Millisecond
)

type flowKey struct {
	node  ids.NodeID
	shard ids.ShardID
	class admission.Class
}

// flow is the calls of one class that this node forwards to one shard's leader.
type flow struct {
	flowKey
	window credit.Window
	// queue holds the calls that wait for credit or for nextSendTime. It is nil until one has.
	queue *admission.SenderQueue[replica.Call]
	// latency is that of the last forward that was answered. The next one leaves at nextSendTime or later.
	latency, nextSendTime time.Duration
	hasLackedCredit       bool
	// offeredCount is the number of new calls since the last forward, plus what CountWithheld has added. A negative rest carries over.
	offeredCount int
	// shedCount is the number of writes that ShedWrite has refused since the last tick.
	shedCount atomic.Int64
	// hasShedQueued says that a queue, here or in a socket, has caused one of those refusals.
	hasShedQueued atomic.Bool
	// hasFullQueue says that the queue could fill the whole window.
	hasFullQueue atomic.Bool
}

// flowTable decides which calls have credit, and holds the others. It is not safe for concurrent use.
type flowTable struct {
	pool  *budget.Pool
	self  ids.NodeID
	flows map[flowKey]*flow
	// queued has the flows with a queue, in a deterministic order.
	queued       []*flow
	initialPools map[ids.NodeID]*credit.InitialPool
}

// batch is the calls of one forward.
type batch struct {
	// mayRelay is the forward's may_relay_requests.
	mayRelay bool
	calls    []replica.Call
	// flow is nil if the calls take no credit. The other fields are those of peerpb.Forward.
	flow                       *flow
	inFlightCost, offeredCount int
}

type refusal = admission.Refusal[replica.Call]

func newFlowTable(pool *budget.Pool, self ids.NodeID) flowTable {
	return flowTable{pool: pool, self: self, flows: map[flowKey]*flow{}, initialPools: map[ids.NodeID]*credit.InitialPool{}}
}

func (t *flowTable) getFlow(key flowKey) *flow {
	f := t.flows[key]
	if f == nil {
		if t.initialPools[key.node] == nil {
			t.initialPools[key.node] = &credit.InitialPool{}
		}
		initialCost := credit.InitialCost
		if key.node == t.self && !key.class.IsCostly() {
			initialCost = credit.LocalInitialCost
		}
		f = &flow{flowKey: key, window: t.initialPools[key.node].NewWindow(initialCost)}
		t.flows[key] = f
	}
	return f
}

// admitCalls takes credit for as many of calls as may be sent now, and queues or refuses the others.
func (t *flowTable) admitCalls(f *flow, calls []replica.Call, now time.Duration) (batches []batch, refusals []refusal) {
	for _, element := range calls {
		// A backlog that moves to a new leader is no new demand.
		if c := element.(*call); c.cost == 0 {
			c.cost, f.offeredCount = int32(c.computeCost()), f.offeredCount+1
		}
	}
	if (f.class == admission.SmallWrites || f.class == admission.InDoubtWrites) && calls[0].(*call).creditWait > 0 {
		f.window.ExpectBacklog()
	}
	for isDue := now >= f.nextSendTime && !f.hasBacklog(); isDue && len(calls) > 0 && f.window.GetFreeCost() > 0; {
		next := f.takeCredit(calls[:countForwardable(calls, f.window.GetFreeCost())], now)
		batches, calls = append(batches, next), calls[len(next.calls):]
	}
	if len(calls) == 0 {
		return batches, nil
	}
	refusals = t.enqueueCalls(f, calls, now)
	_, late := f.queue.PopWhile(func(replica.Call) bool { return false }, now)
	f.recordBacklog()
	return batches, append(refusals, late...)
}

// countForwardable returns how many of calls fit in one forward. The last may exceed freeCost.
func countForwardable(calls []replica.Call, freeCost int) (count int) {
	for size := 0; count < min(len(calls), maxForwardCalls) && size < maxForwardBytes && freeCost > 0; count++ {
		c := calls[count].(*call)
		size, freeCost = size+c.size, freeCost-int(c.cost)
	}
	return count
}

// getNextSendTime returns a multiple of a power of two times minSpacing, so that different flows share frames and timers.
func (f *flow) getNextSendTime(timeout, now time.Duration) time.Duration {
	limit := min(f.latency/spacingDivisor, maxSpacing)
	if f.hasLackedCredit { // Otherwise the leader may only be distant.
		limit = max(limit, min(f.latency/slowSpacingDivisor, timeout/timeoutSpacingDivisor))
	}
	for spacing := maxSlowSpacing; spacing >= minSpacing; spacing /= 2 {
		if spacing <= limit {
			return now.Truncate(spacing) + spacing
		}
	}
	return now
}

func (f *flow) hasBacklog() bool { return f.queue != nil && f.queue.Len() > 0 }

// recordBacklog follows each change of the queue.
func (f *flow) recordBacklog() {
	f.hasFullQueue.Store(f.queue.Len() >= f.window.GetCreditCost())
	f.hasLackedCredit = f.hasLackedCredit || f.lacksCredit()
}

func (f *flow) lacksCredit() bool { return f.hasBacklog() && f.window.GetFreeCost() <= 0 }

func (f *flow) takeCredit(calls []replica.Call, now time.Duration) batch {
	f.nextSendTime = f.getNextSendTime(calls[0].GetDeadline().Timeout, now)
	for _, c := range calls {
		f.window.AddInFlight(int(c.(*call).cost))
	}
	taken := batch{calls: slices.Clip(calls), flow: f, inFlightCost: f.window.GetInFlightCost(), offeredCount: max(f.offeredCount, 0)}
	f.offeredCount -= taken.offeredCount
	return taken
}

// recordTimeout follows a call of the batch that is given up unanswered. It skips nil.
func (b *batch) recordTimeout(abandoned replica.Call) {
	if b.flow != nil && abandoned != nil {
		b.flow.window.RecordTimeout(int(abandoned.(*call).cost))
	}
}

// returnCredit follows the end of one of the batch's calls. It skips nil.
func (b *batch) returnCredit(ended replica.Call) {
	if b.flow != nil && ended != nil {
		b.flow.window.AddInFlight(-int(ended.(*call).cost))
	}
}

func (t *flowTable) enqueueCalls(f *flow, calls []replica.Call, now time.Duration) []refusal {
	if f.queue == nil {
		f.queue, t.queued = admission.NewSenderQueue[replica.Call](t.pool), append(t.queued, f)
	}
	for _, c := range calls {
		c.(*call).queueTime = now
	}
	return f.queue.Push(calls, now)
}

// releaseCalls takes credit for as many of the queued calls as have it, and removes those that have waited too long.
func (f *flow) releaseCalls(now time.Duration) (batches []batch, refusals []refusal) {
	var calls []replica.Call
	freeCost := f.window.GetFreeCost()
	calls, refusals = f.queue.PopWhile(func(next replica.Call) bool {
		isSent := freeCost > 0 && now >= f.nextSendTime
		freeCost -= int(next.(*call).cost)
		return isSent
	}, now)
	f.recordBacklog()
	addCreditWaits(calls, now)
	for len(calls) > 0 {
		next := f.takeCredit(calls[:countForwardable(calls, f.window.GetFreeCost())], now)
		batches, calls = append(batches, next), calls[len(next.calls):]
	}
	return batches, refusals
}

// addCreditWaits takes and returns calls that have left a queue.
func addCreditWaits(calls []replica.Call, now time.Duration) []replica.Call {
	for _, c := range calls {
		c.(*call).creditWait += now - c.(*call).queueTime
	}
	return calls
}

// removeIdleFlows forgets the flows without calls or an overload, whose credit would grow stale.
func (t *flowTable) removeIdleFlows(now time.Duration) {
	isIdle := func(f *flow) bool {
		return f.window.GetInFlightCost() == 0 && (f.queue == nil || f.queue.Len() == 0 && f.queue.GetRefusedTimeout(now) == 0)
	}
	t.queued = slices.DeleteFunc(t.queued, isIdle)
	maps.DeleteFunc(t.flows, func(_ flowKey, f *flow) bool { return isIdle(f) })
}
