package replica

import (
	"slices"
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
)

// writeShedder refuses writes on their submitters' tasks while the leader's
// queue would refuse them, so that the excess costs the Raft queue nothing.
type writeShedder struct {
	// policy is nil unless the leader has refused a write recently.
	policy        atomic.Pointer[admission.WritePolicy]
	shedCount     atomic.Int64
	wasOverloaded atomic.Bool
}

// ShedWrite returns why a write is refused, or nil. It counts the refusal, and the
// caller must send it. The parameters are those of admission.WritePolicy.CheckWrite.
func (r *Replica) ShedWrite(size int, remainingMs uint32, isLate bool) *pb.Failure {
	policy := r.shedder.policy.Load()
	if policy == nil || r.View().IsFrozen {
		return nil
	}
	failure := policy.CheckWrite(size, remainingMs, isLate)
	if failure != nil {
		r.shedder.shedCount.Add(1)
	}
	if failure == admission.OverloadedFailure && !r.shedder.wasOverloaded.Load() {
		r.shedder.wasOverloaded.Store(true)
	}
	return failure
}

// shedWrites returns the calls that it has not refused.
func (r *Replica) shedWrites(calls []Call) []Call {
	if r.shedder.policy.Load() == nil {
		return calls
	}
	return slices.DeleteFunc(calls, func(call Call) bool {
		if request := call.Request(); request.IsWrite() && !call.GetDeadline().HasCredit && !request.Kind().BypassesAdmission {
			if failure := r.ShedWrite(call.GetSize(), request.RemainingMs, false); failure != nil {
				call.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure})
				return true
			}
		}
		return false
	})
}

func (l *leader) updateShedder() {
	shedder := &l.replica.shedder
	if shedder.shedCount.Load() > 0 {
		shedCount := int(shedder.shedCount.Swap(0))
		l.load.window.arrivalCount += shedCount
		l.countRejections(shedCount)
		if shedder.wasOverloaded.Swap(false) {
			l.writes.queue.RecordOverload()
		}
	}
	l.updateAdmission()
	policy := l.writes.queue.CopyPolicy()
	if policy != nil && !l.followers.hasHeardMajority(isolationTimeout) {
		policy = nil
	}
	// A store on every call would take the cache line from the submitters.
	if policy != shedder.policy.Load() {
		shedder.policy.Store(policy)
	}
}
