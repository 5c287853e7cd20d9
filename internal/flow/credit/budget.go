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
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// reserveCost is about 15 ms of one core.
	reserveCost = 1024
	// A write takes up to serviceRoundCount round trips to the followers without any backlog:
	// one for the time and one for its entry, and the wait for the previous one of each.
	serviceRoundCount = 4
	// maxGrowthFactor bounds a credit's growth in one round trip, as in TCP's slow start.
	maxGrowthFactor = 2
	// shareInterval is the period at which the reserve is divided again.
	shareInterval = 50 * time.Millisecond
)

// Source identifies the flows that get one share of the reserve.
type Source struct {
	Sender ids.NodeID
	Shard  ids.ShardID
}

// Sample describes requests of one flow that are being answered.
type Sample struct {
	Source Source
	// InFlightCost is what the flow had in flight when it sent them.
	InFlightCost int
	// ServedShare is the fraction of them that was not refused.
	ServedShare float64
	// Transit is the round trip to the sender, and Residence the time since their arrival.
	Transit, Residence time.Duration
	// RoundDuration is how long the shard's majority takes to commit an entry or to confirm a read.
	RoundDuration time.Duration
}

// Budget grants the credits of one node. It is safe for concurrent use, and its zero value is ready.
type Budget struct {
	mutex sync.Mutex
	// demands has the highest InFlightCost of each source since the last division.
	demands      map[Source]int
	shareCost    int
	divisionTime time.Duration
}

// GrantCredit returns the credit of the sample's flow, which is positive.
func (b *Budget) GrantCredit(sample Sample, now time.Duration) int {
	// By Little's law, the flow's rate is InFlightCost/latency.
	latency := max(sample.Transit+sample.Residence, time.Microsecond)
	targetLatency := sample.Transit*3/2 + serviceRoundCount*sample.RoundDuration
	factor := sample.ServedShare * min(float64(targetLatency)/float64(latency), maxGrowthFactor)

	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.demands == nil {
		b.demands, b.shareCost = map[Source]int{}, reserveCost
	}
	b.demands[sample.Source] = max(b.demands[sample.Source], sample.InFlightCost, 1)
	if now-b.divisionTime >= shareInterval {
		b.divideReserve(now)
	}
	return int(factor*float64(sample.InFlightCost)) + b.shareCost
}

// divideReserve takes one step towards max-min fairness: what light sources do not use goes to the others.
// A share at most doubles, because a short stall leaves few sources in an interval.
func (b *Budget) divideReserve(now time.Duration) {
	totalCost, highestCost := 0, 0
	for _, demand := range b.demands {
		usedCost := min(demand, b.shareCost)
		totalCost, highestCost = totalCost+usedCost, max(highestCost, usedCost)
	}
	b.shareCost, b.divisionTime = min(max(reserveCost*highestCost/totalCost, 1), maxGrowthFactor*b.shareCost), now
	clear(b.demands)
}
