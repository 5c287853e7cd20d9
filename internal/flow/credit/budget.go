// Package credit bounds the requests that other nodes have in flight to a leader's node.
//
// Receiving a request costs a leader a large part of what serving it does, and so does refusing it.
// The excess of an overload must therefore wait at its senders. Each reply grants its flow, the
// requests of one class from one sender to one shard, a credit: the cost that it may have in flight.
//
// The credit is what the flow needs to keep its measured rate if its requests wait in no queue, plus a
// share of one reserve. The credits of a node thus add up to its rate times its service time, plus that
// reserve, however many senders and shards it has. The reserve is the queue that keeps the node busy.
//
// See journal/credits.md.
package credit

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// reserveCost is about 8 ms of one core.
	reserveCost = 512
	// The reserve adds about maxReserveDelay at most to the latency of a flow with a backlog.
	maxReserveDelay = 100 * time.Millisecond
	// maxGrowthFactor bounds a credit's growth in one round trip, as in TCP's slow start.
	maxGrowthFactor = 2
	// maxWeight bounds the factor by which the wait at a sender raises its share.
	maxWeight = 3
	// A shard is quiet if the node's busiest has quietDivisor times as much in flight. The queue is not of its
	// making, so its credits may grow by quietGrowthFactor whatever the latency.
	quietDivisor, quietGrowthFactor = 4, 1.5
	// shareInterval is the period at which the reserve is divided again.
	shareInterval = 50 * time.Millisecond
	// A node counts as having a queue for queueMemory after a latency above its target.
	queueMemory = 500 * time.Millisecond
)

// Source identifies the flows that get one share of the reserve.
type Source struct {
	Sender ids.NodeID
	Shard  ids.ShardID
}

// Budget grants the credits of one node. It is safe for concurrent use, and its zero value is ready.
type Budget struct {
	// queueEnd holds a time.Duration.
	queueEnd atomic.Int64

	mutex sync.Mutex
	// demands has the maxima of each source since the last division.
	demands   map[Source]demand
	shareCost int
	// shardCosts has the decaying maximum of what each shard has in flight. busiestCost is the highest, and totalCost the sum.
	shardCosts             map[ids.ShardID]int
	busiestCost, totalCost int
	minTransits            map[ids.NodeID]*signals.RecentMinimum
	slowReplies            map[flowID]slowReply
	// meanWait weights each source's wait by itself, so that those without a backlog do not count.
	meanWait, divisionTime time.Duration
}

type demand struct {
	cost int
	wait time.Duration
}

type flowID struct {
	source Source
	class  admission.Class
}

// slowReply is a flow's last reply whose latency exceeded its target. latencyRatio is the target divided by that latency.
type slowReply struct {
	time         time.Duration
	latencyRatio float64
}

// GrantCredit returns the credit of the sample's flow, which is positive.
func (b *Budget) GrantCredit(sample Sample, now time.Duration) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.demands == nil {
		b.demands, b.shareCost, b.minTransits = map[Source]demand{}, reserveCost, map[ids.NodeID]*signals.RecentMinimum{}
		b.slowReplies = map[flowID]slowReply{}
	}
	previous := b.demands[sample.Source]
	b.demands[sample.Source] = demand{max(previous.cost, sample.InFlightCost, 1), max(previous.wait, sample.SenderWait)}
	if now-b.divisionTime >= shareInterval {
		b.updateShardCosts(now - b.divisionTime)
		b.divideReserve(now)
	}
	// By Little's law, the flow's rate is InFlightCost/latency.
	latency := sample.getLatency()
	targetLatency := sample.getTargetLatency(b.updateMinTransit(&sample, now), max(b.totalCost, sample.InFlightCost, 1))
	factor := sample.ServedShare * min(b.boundLatencyRatio(&sample, float64(targetLatency)/float64(latency), now), maxGrowthFactor)
	if latency > targetLatency {
		b.queueEnd.Store(int64(now + queueMemory))
	} else if !b.HasQueue(now) { // The requests were late before they arrived. Less credit would make more of them late.
		factor += sample.LateShare
	}
	if quietDivisor*max(b.shardCosts[sample.Source.Shard], sample.InFlightCost) < b.busiestCost {
		factor = max(factor, sample.ServedShare*quietGrowthFactor)
	}
	// With equal credits, the whole backlog of a mild overload would gather at the busiest sender.
	// The factor compounds in each round trip, so only a root of the weight applies to it.
	weight := min(max(float64(sample.SenderWait+shareInterval)/float64(b.meanWait+shareInterval), 1), maxWeight)
	extraCost := weight * float64(b.shareCost)
	if sample.SenderWait >= batchingDelay && latency > maxReserveDelay { // On a slow disk or link, the whole share could be a queue of seconds.
		extraCost = min(extraCost, max(burstCost, float64(sample.InFlightCost)*float64(maxReserveDelay)/float64(latency)))
	}
	cost := int(factor*math.Sqrt(math.Sqrt(weight))*float64(sample.InFlightCost) + extraCost)
	if sample.SenderWait < shareInterval { // A quiet shard's bursts must not wait for the small share beside a busy one.
		return max(cost, int(sample.ServedShare*burstCost))
	}
	return cost
}

// boundLatencyRatio lowers latencyRatio to that of a slow reply in the same batch. The last forward of a batch has the
// most in flight and the least latency, so it would overstate the flow's rate, and its credit is the one that stays.
func (b *Budget) boundLatencyRatio(sample *Sample, latencyRatio float64, now time.Duration) float64 {
	id := flowID{sample.Source, sample.Class}
	if slow, exists := b.slowReplies[id]; exists && now-slow.time < batchingDelay && slow.latencyRatio <= latencyRatio {
		return slow.latencyRatio
	}
	if latencyRatio < 1 {
		b.slowReplies[id] = slowReply{now, latencyRatio}
	}
	return latencyRatio
}

// HasQueue reports whether requests have lately queued in the node. Otherwise, they wait in their senders only while credits grow.
func (b *Budget) HasQueue(now time.Duration) bool { return int64(now) < b.queueEnd.Load() }

// updateMinTransit returns the recent minimum for the sample's sender. A Transit of zero was not measured.
func (b *Budget) updateMinTransit(sample *Sample, now time.Duration) time.Duration {
	if sample.Transit == 0 {
		return 0
	}
	minimum := b.minTransits[sample.Source.Sender]
	if minimum == nil {
		minimum = &signals.RecentMinimum{}
		b.minTransits[sample.Source.Sender] = minimum
	}
	return minimum.AddSample(sample.Transit, now)
}

// updateShardCosts remembers a shard for several round trips, because an interval may see few of its replies.
func (b *Budget) updateShardCosts(age time.Duration) {
	costs := make(map[ids.ShardID]int, len(b.shardCosts))
	for source, next := range b.demands {
		costs[source.Shard] += next.cost
	}
	for shard, cost := range b.shardCosts {
		if decayed := int(float64(cost) * signals.GetDecayFactor(age, 2*maxReserveDelay)); decayed > costs[shard] {
			costs[shard] = decayed
		}
	}
	b.shardCosts, b.busiestCost, b.totalCost = costs, 0, 0
	for _, cost := range costs {
		b.busiestCost, b.totalCost = max(b.busiestCost, cost), b.totalCost+cost
	}
}

// divideReserve takes one step towards max-min fairness: what light sources do not use goes to the others.
// A share at most doubles, because a short stall leaves few sources in an interval.
func (b *Budget) divideReserve(now time.Duration) {
	var totalCost, highestCost int
	var totalMs, totalSquaredMs int64
	for _, source := range b.demands {
		usedCost := min(source.cost, b.shareCost)
		totalCost, highestCost = totalCost+usedCost, max(highestCost, usedCost)
		waitMs := source.wait.Milliseconds()
		totalMs, totalSquaredMs = totalMs+waitMs, totalSquaredMs+waitMs*waitMs
	}
	b.shareCost = min(max(reserveCost*highestCost/totalCost, 1), maxGrowthFactor*b.shareCost)
	b.meanWait, b.divisionTime = time.Duration(totalSquaredMs/max(totalMs, 1))*time.Millisecond, now
	clear(b.demands)
	maps.DeleteFunc(b.slowReplies, func(_ flowID, slow slowReply) bool { return now-slow.time >= batchingDelay })
}
