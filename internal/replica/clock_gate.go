package replica

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/peers"
)

// maxWriterClockLag is how far behind the leader's time a writer's clock, as
// of its request, may be and still confirm that time.
const maxWriterClockLag = time.Second

// clockGate keeps a TTL from starting before its request was sent, which would
// happen on a leader that was frozen together with its clocks. Only a clock
// that was read after the request was made can rule that out. The writer's own
// is free; without its agreement, the write waits for pings of the other voters.
type clockGate struct {
	leader *leader
	// checking arrived before the running confirmation started, and waiting after.
	checking []Call
	waiting  admissionQueue

	// earliest and latest bound the time at boundsTime. Both are zero if it is unknown.
	earliest, latest ids.Timestamp
	boundsTime       time.Duration
}

// hold reports whether the gate has taken call, which is a write.
func (g *clockGate) hold(call Call) bool {
	l, request := g.leader, call.Request()
	if !startsTimer(request.Txn) || g.agreesWith(ids.Timestamp(request.WriteID().GetSentMicros())) {
		return false
	}
	g.waiting.ignoreDelay(l.now) // a round trip is not overload
	if !g.waiting.push(call, estimateEntryBytes(request), l.now) {
		l.rejectExcess(call)
	}
	return true
}

func startsTimer(txn *pb.TxnRequest) bool {
	return len(txn.GetIdempotencyKey()) > 0 ||
		slices.ContainsFunc(txn.GetMutations(), func(mutation *pb.Mutation) bool { return mutation.TtlMs != 0 })
}

func (g *clockGate) agreesWith(writerTime ids.Timestamp) bool {
	if l := g.leader; g.boundsTime != l.now || g.latest == 0 {
		g.earliest, g.latest, _ = l.shared.Peers.BoundTime(l.replica.applied.Shard)
		g.boundsTime = l.now
	}
	return g.latest != 0 && writerTime >= g.earliest.Add(-maxWriterClockLag) && writerTime <= g.latest.Add(peers.ClockTolerance)
}

func (g *clockGate) advance() {
	if len(g.checking) > 0 || len(g.waiting.calls) == 0 {
		return
	}
	l := g.leader
	g.checking = g.waiting.popAll()
	l.shared.Peers.ConfirmTime(l.replica.applied.Shard, func(isConfirmed bool) {
		l.replica.post(func() {
			calls := g.checking
			g.checking, l.now = nil, l.shared.Runtime.Elapsed()
			if !isConfirmed {
				l.reject(stalled, calls...)
				return
			}
			for _, call := range calls {
				l.writes.admit(call, false)
			}
		})
	})
}

// rerouteAll ends the gate's use: the leader has closed, or its shard has frozen.
func (g *clockGate) rerouteAll() {
	reroute(g.checking)
	reroute(g.waiting.popAll())
	g.checking = nil
}
