package replica

import (
	"slices"
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// writeShedder refuses writes on their submitters' tasks while the leader's
// queue would refuse them, so that the excess costs the Raft queue nothing.
type writeShedder struct {
	isOn atomic.Bool
	// isOverloaded outlasts isOn, until no write has been refused for burstTolerance.
	isOverloaded atomic.Bool
	shedCount    atomic.Int64
}

// ShedWrite reports whether a write is refused. It then counts the refusal, and
// the caller must answer with Overloaded. An overloaded shard refuses a write that
// isLate even if its own queue is short, which gives the CPU to the late reader.
func (r *Replica) ShedWrite(isLate bool) bool {
	isShed := (r.shedder.isOn.Load() || isLate && r.shedder.isOverloaded.Load()) && !r.View().IsFrozen
	if isShed {
		r.shedder.shedCount.Add(1)
	}
	return isShed
}

// shedWrites returns the calls that it has not refused.
func (s *writeShedder) shedWrites(calls []Call) []Call {
	if !s.isOn.Load() {
		return calls
	}
	kept := slices.DeleteFunc(calls, func(call Call) bool {
		isWrite := call.Request().IsWrite()
		if isWrite {
			call.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: Overloaded})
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
	isRefusing, hasRefused := queue.isRefusing(l.now), queue.hasRefusedRecently(l.now)
	hasMajority := (isRefusing || hasRefused) && l.followers.hasHeardMajority(burstTolerance)
	shedder.publish(isRefusing && hasMajority, hasRefused && hasMajority)
}

func (s *writeShedder) publish(isOn, isOverloaded bool) {
	// A store on every call would take the cache line from the submitters.
	if isOn != s.isOn.Load() || isOverloaded != s.isOverloaded.Load() {
		s.isOn.Store(isOn)
		s.isOverloaded.Store(isOverloaded)
	}
}
