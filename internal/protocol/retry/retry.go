// Package retry decides when a client sends a request again, and what the
// caller hears when it stops. It has no clock, randomness or I/O of its own, so
// the Go client and the simulation run the same rules.
//
// A node's answer describes one attempt, but the caller asks about the request.
// An attempt that got no definite answer may still apply, however the later
// ones end. From then on the write is in doubt: its attempts say so, which makes
// any leader log what it decides, and the caller hears a logged result or
// "unknown", never "rejected". Only a late rejection of every such attempt ends the doubt.
package retry

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	minBackoff = 10 * time.Millisecond
	// maxBackoff is short, because it adds to the pause after a leader fails.
	maxBackoff = 200 * time.Millisecond
	// overBudgetBackoff paces the retries that an empty budget must not end.
	overBudgetBackoff = 500 * time.Millisecond
	// Behind a backlog, it doubles up to maxBacklogDoublings times, so that the
	// retries of a long stall do not take the CPU that its backlog needs.
	maxBacklogDoublings = 2
	// A refused request is not sent again in the last three quarters of its timeout, up to maxLastAttemptTime.
	// A large write has a third, up to maxLargeLastAttemptTime, because it may wait in its socket until the node has memory for it.
	maxLastAttemptTime, maxLargeLastAttemptTime = 500 * time.Millisecond, 3 * time.Second
	// maxTimeoutDoublings caps an attempt's timeout at eight times the first.
	maxTimeoutDoublings = 3
)

// State is the retry state of one request. At most one attempt is current. The
// owner must not pass a late response to an earlier one to Decide: its conflict or
// rejection says nothing about the attempts that followed.
type State struct {
	// These are set before the first attempt. A bulk request waits
	// out an overload: its sender has few in flight, so waiting slows it down,
	// whereas a refusal would make it repeat the parts that had succeeded.
	IsWrite, IsBulk, IsLargeWrite bool
	// FailsAtStuckLock ends a read at a failure with a locked partition.
	FailsAtStuckLock bool

	inFlight     bool
	attemptCount int
	// doubtCount is the number of a write's ended attempts that may apply.
	doubtCount int
	// overBudgetCount counts the overload retries for which the budget was empty.
	overBudgetCount int
	lastFailure     *pb.Failure
}

// Decision is either a final Result or a retry after Delay.
type Decision struct {
	Result *pb.Response
	Delay  time.Duration
	// AvoidNode says that the retry should go through another node.
	AvoidNode bool
}

// BeginAttempt records that an attempt is sent, and returns its WriteID.in_doubt.
func (s *State) BeginAttempt() (inDoubt bool) {
	s.inFlight = true
	s.attemptCount++
	return s.IsInDoubt()
}

// IsInDoubt reports whether an attempt that has ended may still apply.
func (s *State) IsInDoubt() bool { return s.doubtCount > 0 }

// RecordLateRejection takes the node's rejection of an attempt that has ended as lost, at most once for each.
func (s *State) RecordLateRejection() { s.doubtCount = max(s.doubtCount-1, 0) }

func (s *State) recordDoubt() {
	if s.IsWrite {
		s.doubtCount++
	}
}

// GetAttemptTimeout returns how long the current attempt may stay unanswered.
// It doubles with each attempt, so that a slow shard eventually gets to answer.
func (s *State) GetAttemptTimeout(first time.Duration) time.Duration {
	return first << min(s.attemptCount-1, maxTimeoutDoublings)
}

// NewLostResponse stands for the response to an attempt that timed out or whose
// connection broke.
func NewLostResponse(message string) *pb.Response {
	return &pb.Response{
		Outcome: pb.Outcome_OUTCOME_UNKNOWN,
		Failure: &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: message},
	}
}

// Decide ends the current attempt with its response. random returns a number in [0, 1).
func (s *State) Decide(response *pb.Response, budget *Budget, random func() float64) Decision {
	s.inFlight = false
	switch response.Outcome {
	case pb.Outcome_OUTCOME_APPLIED, pb.Outcome_OUTCOME_CONFLICT:
		return Decision{Result: response}
	case pb.Outcome_OUTCOME_REJECTED:
	default:
		s.recordDoubt()
	}
	s.lastFailure = response.Failure

	backoff := min(minBackoff<<min(s.attemptCount-1, 16), maxBackoff)
	reason := response.Failure.GetReason()
	switch reason {
	case pb.Failure_REASON_INVALID, pb.Failure_REASON_DEADLINE_PASSED, pb.Failure_REASON_PERMISSION_DENIED, pb.Failure_REASON_RESULTS_MISSING,
		pb.Failure_REASON_RESTORING:
		return Decision{Result: s.newResult(response.Failure)}
	case pb.Failure_REASON_OVERLOADED, pb.Failure_REASON_DISK_FULL:
		if s.FailsAtStuckLock && len(response.Failure.LockedPartition) > 0 {
			return Decision{Result: s.newResult(response.Failure)}
		}
		if reason == pb.Failure_REASON_DISK_FULL || !s.IsBulk && !budget.Withdraw(CauseOverload) {
			// A prompt refusal sheds lasting load, but only a write that is not in doubt can be refused.
			if !s.IsInDoubt() && !response.Failure.Transient {
				return Decision{Result: s.newResult(response.Failure)}
			}
			backoff = overBudgetBackoff << min(s.overBudgetCount, maxBacklogDoublings)
			s.overBudgetCount++
		}
	default:
		// A failover must fail no request, so here the budget only sets the pace. The
		// first retry is free, so a short failover is never paced.
		if s.attemptCount > 1 && !budget.Withdraw(CauseFailover) {
			backoff = overBudgetBackoff
		}
	}
	minDelay := response.Failure.RetryDelay()
	return Decision{
		Delay:     minDelay + time.Duration(random()*float64(max(backoff, minDelay))),
		AvoidNode: reason == pb.Failure_REASON_UNAVAILABLE,
	}
}

// FitDeadline adjusts the retry of a request that a busy node has refused, given
// its timeout and the time that remains of it. An attempt that is sent just before the
// deadline cannot be answered in time, and would turn "rejected" into "unknown".
func (s *State) FitDeadline(decision Decision, timeout, remaining time.Duration) Decision {
	if decision.Result != nil || s.IsInDoubt() || s.lastFailure.GetReason() != pb.Failure_REASON_OVERLOADED {
		return decision
	}
	maxDelay := remaining - s.GetLastAttemptTime(timeout)
	if maxDelay < max(decision.Delay/2, s.lastFailure.RetryDelay()) {
		return Decision{Result: s.newResult(s.lastFailure)}
	}
	decision.Delay = min(decision.Delay, maxDelay)
	return decision
}

// CheckLateRetry returns the result of a request whose retry FitDeadline has timed, but a busy process has run late, or nil.
func (s *State) CheckLateRetry(timeout, remaining time.Duration) *pb.Response {
	if s.IsInDoubt() || s.lastFailure.GetReason() != pb.Failure_REASON_OVERLOADED || remaining >= s.GetLastAttemptTime(timeout)/4*3 {
		return nil
	}
	return s.newResult(s.lastFailure)
}

// GetLastAttemptTime returns what must remain of timeout for a request to be sent to a busy shard.
func (s *State) GetLastAttemptTime(timeout time.Duration) time.Duration {
	if s.IsLargeWrite {
		return min(timeout/4*3, max(maxLastAttemptTime, timeout/3), maxLargeLastAttemptTime)
	}
	return min(timeout/4*3, maxLastAttemptTime)
}

// Abort returns the result of a request that stops early, as at its deadline.
// The result names cause and the last attempt's failure.
func (s *State) Abort(cause string) *pb.Response {
	if s.inFlight {
		s.recordDoubt()
	}
	failure := &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: cause}
	if last := s.lastFailure; last != nil {
		failure = &pb.Failure{
			Reason: last.Reason, Message: cause + "; last failure: " + last.Message, RetryDelayMs: last.RetryDelayMs,
			LockTimeout: last.LockTimeout, LockedPartition: last.LockedPartition,
		}
	}
	return s.newResult(failure)
}

func (s *State) newResult(failure *pb.Failure) *pb.Response {
	if s.IsInDoubt() {
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: failure}
	}
	return &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure}
}
