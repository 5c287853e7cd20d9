package replica

import (
	"slices"
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// writeShedder refuses writes on their submitters' tasks while the leader's
// queue would refuse them, so that the excess costs the Raft queue nothing.
type writeShedder struct {
	isOn      atomic.Bool
	shedCount atomic.Int64
}

// shedWrites returns the calls that it has not refused.
func (s *writeShedder) shedWrites(calls []Call) []Call {
	if !s.isOn.Load() {
		return calls
	}
	kept := slices.DeleteFunc(calls, func(call Call) bool {
		isWrite := call.Request().IsWrite()
		if isWrite {
			call.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: overloaded})
		}
		return isWrite
	})
	s.shedCount.Add(int64(len(calls) - len(kept)))
	return kept
}

func (l *leader) updateShedder() {
	shedder, queue := &l.replica.shedder, &l.writes.queue
	if shedder.shedCount.Load() > 0 {
		l.countRejections(int(shedder.shedCount.Swap(0)))
		queue.lastRefusal = l.now
	}
	// A store on every call would take the cache line from the submitters.
	if isOn := queue.isRefusing(l.now) && l.followers.hasHeardMajority(burstTolerance); isOn != shedder.isOn.Load() {
		shedder.isOn.Store(isOn)
	}
}
