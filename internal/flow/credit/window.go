package credit

import (
	"cmp"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// InitialCost is what a sender may have in flight to a node before any reply.
	InitialCost = 1024
	// LocalInitialCost is InitialCost for the small requests of a node's own clients, which it has already received.
	LocalInitialCost = 8192
	// backlogInitialCost replaces both after ExpectBacklog.
	backlogInitialCost = InitialCost / 4
	// burstCost is what a new flow, or one without a backlog, may send whatever the others use.
	burstCost = InitialCost / 32

	// A small request costs 1. Receiving bytesPerCost more bytes, or looking up keysPerCost more keys, takes about as long.
	bytesPerCost, keysPerCost = 8 << 10, 4
	// scanCost is an estimate, since a scan's sender does not know the size of the response.
	scanCost = 16
)

// GetCost returns the credit that request takes. size is the bytes of its keys and values.
func GetCost(request *pb.Request, size int) int {
	switch kind := request.Kind(); {
	case kind.IsWrite:
		return GetWriteCost(size)
	case kind.ReadsRange:
		return scanCost
	}
	return 1 + request.CountElements().Keys/keysPerCost
}

// GetWriteCost is GetCost for a write.
func GetWriteCost(size int) int { return 1 + size/bytesPerCost }

// InitialPool is the credit of one sender's flows to one node until their first replies. They
// share it, so that the children of a split do not multiply it. The zero InitialPool is unused.
type InitialPool struct {
	usedCost int
	// timedOutCost is the sum of the flows' RecordTimeout since the last reply to any of them.
	timedOutCost int
}

// NewWindow returns the Window of a new flow, which may fill the pool up to initialCost.
func (p *InitialPool) NewWindow(initialCost int) Window {
	return Window{pool: p, creditCost: burstCost, initialCost: initialCost}
}

// Window is a sender's account of one flow.
type Window struct {
	inFlightCost, creditCost, initialCost int
	pool                                  *InitialPool
	// hasReply means that the flow no longer uses pool.
	hasReply bool
}

// ExpectBacklog precedes requests that have waited for another leader's credit. All senders then have
// such a backlog, as at a cutover, and their initial credits would be a queue of seconds in the new leader.
func (w *Window) ExpectBacklog() { w.initialCost = min(w.initialCost, backlogInitialCost) }

// GetFreeCost returns the unused credit. While it is positive, a request of any cost
// may be sent, so an idle flow can always send one.
func (w *Window) GetFreeCost() int {
	if !w.hasReply {
		return max(w.creditCost-w.inFlightCost, w.initialCost-w.pool.usedCost-w.pool.timedOutCost)
	}
	return w.creditCost - w.inFlightCost
}

// GetCreditCost returns the last credit that was granted.
func (w *Window) GetCreditCost() int { return w.creditCost }

// GetInFlightCost returns the cost of the unanswered requests.
func (w *Window) GetInFlightCost() int { return w.inFlightCost }

// AddInFlight counts requests that are sent, or with a negative cost, that have ended.
func (w *Window) AddInFlight(cost int) {
	if w.inFlightCost += cost; !w.hasReply {
		w.pool.usedCost += cost
	}
}

// SetCredit takes the credit of a reply, which is zero if the reply states none.
func (w *Window) SetCredit(cost int) {
	if !w.hasReply {
		w.pool.usedCost -= w.inFlightCost
	}
	w.creditCost, w.hasReply, w.pool.timedOutCost = cmp.Or(cost, InitialCost), true, 0
}

// RecordTimeout withholds the credit of requests that their sender gives up, except for burstCost, until the next reply.
// They still take the receiver's CPU, and one that answers nothing would otherwise get a window for each timeout.
func (w *Window) RecordTimeout(cost int) {
	w.creditCost = max(w.creditCost-cost, min(w.creditCost, burstCost))
	w.pool.timedOutCost += cost
}
