package replica

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// The hard bounds hold a second of an on-sale while a cutover or a stall passes.
	maxQueuedCalls = 64 << 10
	maxQueuedBytes = 64 << 20
	// A queue whose delay stays above targetDelay for burstTolerance is
	// overloaded. It then refuses calls whenever the delay is above the target.
	targetDelay    = 10 * time.Millisecond
	burstTolerance = 200 * time.Millisecond
	// callTimeout bounds each wait of a call inside the leader.
	callTimeout = 3 * time.Second
	retryDelay  = 50 * time.Millisecond
)

var (
	// Overloaded is the failure of a call that admission control refuses. It must not be modified.
	Overloaded = &pb.Failure{
		Reason: pb.Failure_REASON_OVERLOADED, Message: "shard is overloaded", RetryDelayMs: uint32(retryDelay.Milliseconds()),
	}
	diskFull = &pb.Failure{
		Reason: pb.Failure_REASON_DISK_FULL, Message: "the disk of the shard's leader is full", RetryDelayMs: 1000,
	}
	stalled = &pb.Failure{
		Reason: pb.Failure_REASON_UNAVAILABLE, Message: "shard is making no progress",
		RetryDelayMs: uint32(retryDelay.Milliseconds()),
	}
	leadershipLost = &pb.Failure{
		Reason: pb.Failure_REASON_UNAVAILABLE, Message: "leadership changed while the write was being replicated",
	}
)

// admissionQueue holds calls in arrival order, and refuses new ones early under
// sustained overload, so that the admitted ones keep a short delay.
type admissionQueue struct {
	calls []queuedCall
	bytes int
	// The last times at which the delay was below the target, and a call was refused.
	lastHealthy, lastRefusal time.Duration
}

type queuedCall struct {
	Call
	arrival time.Duration
	size    int
}

func (q *admissionQueue) isLate(now time.Duration) bool {
	return len(q.calls) > 0 && now-q.calls[0].arrival >= targetDelay
}

func (q *admissionQueue) hasRefusedRecently(now time.Duration) bool {
	return q.lastRefusal != 0 && now-q.lastRefusal < burstTolerance
}

func (q *admissionQueue) isRefusing(now time.Duration) bool {
	isOverloaded := now-q.lastHealthy > burstTolerance || q.hasRefusedRecently(now)
	return len(q.calls) >= maxQueuedCalls || q.bytes >= maxQueuedBytes || isOverloaded && q.isLate(now)
}

// push returns false if the call must be refused.
func (q *admissionQueue) push(call Call, size int, now time.Duration) bool {
	if !q.isLate(now) {
		q.lastHealthy = now
	}
	if q.isRefusing(now) {
		q.lastRefusal = now
		return false
	}
	q.calls = append(q.calls, queuedCall{call, now, size})
	q.bytes += size
	return true
}

// ignoreDelay marks the current delay as a pause, not as overload.
func (q *admissionQueue) ignoreDelay(now time.Duration) { q.lastHealthy = now }

// pop removes the oldest calls, until it has maxCount or maxBytes.
func (q *admissionQueue) pop(maxCount, maxBytes int) (calls []Call, size int) {
	calls = make([]Call, 0, min(maxCount, len(q.calls)))
	for index := 0; index < cap(calls) && size < maxBytes; index++ {
		calls, size = append(calls, q.calls[index].Call), size+q.calls[index].size
	}
	clear(q.calls[:len(calls)])
	if q.bytes -= size; len(calls) == len(q.calls) {
		q.calls = q.calls[:0]
	} else {
		q.calls = q.calls[len(calls):]
	}
	return calls, size
}

// popExpired removes the calls that have waited for callTimeout.
func (q *admissionQueue) popExpired(now time.Duration) []Call {
	count := 0
	for count < len(q.calls) && now-q.calls[count].arrival > callTimeout {
		count++
	}
	calls, _ := q.pop(count, q.bytes+1)
	return calls
}

func (q *admissionQueue) popAll() []Call {
	calls, _ := q.pop(len(q.calls), q.bytes+1)
	return calls
}

func (l *leader) countRejections(count int) {
	l.shared.Counters.Rejections.Add(int64(count))
	l.load.window.rejectionCount += count
}

func (l *leader) reject(failure *pb.Failure, calls ...Call) {
	l.countRejections(len(calls))
	for _, call := range calls {
		call.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure})
	}
}

// rejectExcess refuses a call that a queue did not admit. The queue of a leader
// that is cut off fills too, but there "overloaded" would be wrong: clients stay
// with an overloaded node and shed load, and they must leave this one.
func (l *leader) rejectExcess(call Call) {
	if l.followers.hasHeardMajority(burstTolerance) {
		l.reject(Overloaded, call)
	} else {
		l.reject(stalled, call)
	}
}

func reroute(calls []Call) {
	for _, call := range calls {
		call.Reroute()
	}
}
