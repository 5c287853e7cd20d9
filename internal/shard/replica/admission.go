package replica

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/shard/leadership"
	"github.com/finchline/splitkv/internal/shard/reads"
)

// callTimeout bounds the wait of a call for a majority.
const callTimeout = admission.MaxWait

var (
	diskFull = &pb.Failure{
		Reason: pb.Failure_REASON_DISK_FULL, Message: "the disk of the shard's leader is full", RetryDelayMs: 1000,
	}
	stalled = &pb.Failure{
		Reason: pb.Failure_REASON_UNAVAILABLE, Message: "shard is making no progress", RetryDelayMs: admission.RetryDelayMs,
	}
	leadershipLost = &pb.Failure{
		Reason: pb.Failure_REASON_UNAVAILABLE, Message: "leadership changed while the write was being replicated",
	}
)

// EstimateSize approximates what a write adds to an entry, apart from stored
// values, or the memory of a read's keys.
func EstimateSize(request interface{ EstimateBytes() int }) int {
	const resultBytes = 48
	return resultBytes + request.EstimateBytes()
}

func (l *leader) createQueues() {
	pool := l.shared.Budget.Queues
	l.clockGate.waiting, l.clockGate.disputed = admission.NewQueue[Call](pool), admission.NewQueue[Call](pool)
	l.writes.queue = admission.NewWriteQueue[Call](pool)
	l.writes.account, l.writes.lockAccount = l.shared.Budget.UnappliedEntries.NewAccount(), l.shared.Budget.Locks.NewAccount()
	l.reads.Rounds, l.reads.readExecutor = reads.NewRounds[Call](pool), newReadExecutor(l.replica, true, l.reads.finishJob)
}

// updateAdmission precedes each batch of calls, and follows each change of the queues.
func (l *leader) updateAdmission() {
	executingCount, arrival := l.writes.GetExecuting(l.now)
	l.writes.queue.Update(executingCount, l.now-arrival, l.now)
	l.clockGate.waiting.Update()
	l.clockGate.disputed.Update()
	l.reads.Waiting.Update()
}

func (l *leader) countRejections(count int) {
	l.shared.Counters.Rejections.Add(int64(count))
	l.load.window.rejectionCount += count
}

func (l *leader) reject(failure *pb.Failure, calls ...Call) {
	if len(calls) == 0 {
		return
	}
	if l.countRejections(len(calls)); failure == stalled {
		failure = l.describeStall()
	}
	l.recordFailure(calls, failure, false)
	for _, call := range calls {
		call.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure})
	}
}

// rejectExcess refuses calls for which a queue had no room or time.
func (l *leader) rejectExcess(failure *pb.Failure, calls ...Call) {
	if len(calls) > 0 && l.isUnavailable() {
		failure = stalled
	}
	l.reject(failure, calls...)
}

// isUnavailable reports whether the leader is stalled or cut off. Its queues then fill too, but "overloaded"
// would be wrong: clients stay with an overloaded node and shed load, and they must leave this one.
func (l *leader) isUnavailable() bool {
	cause := l.getStallCause()
	return cause != leadership.NoStall && cause != leadership.StorageStall || !l.followers.hasHeardMajority(isolationTimeout)
}

func reroute(calls []Call) {
	for _, call := range calls {
		call.Reroute()
	}
}
