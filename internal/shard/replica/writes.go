package replica

import (
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/platform/prefetch"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/peers"
	"github.com/finchline/splitkv/internal/shard/versioncache"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
)

// From minHandoffCalls on, another task sends an entry's responses, because
// the Raft queue is the one thread that all of a shard's writes pass.
const minHandoffCalls = 64

// prefetchDistance calls are loading while a task works on one.
const prefetchDistance = 8

type fetch = writepipeline.Fetch[Call]

// writePipeline connects a writepipeline.Pipeline to the admission queue, the store, Raft and the callers.
type writePipeline struct {
	writepipeline.Pipeline[Call]
	leader   *leader
	queue    *admission.WriteQueue[Call]
	versions *versioncache.Namespace
	fetches  admission.Flow
	// account is charged for the Pipeline, whose own limits hold for each shard.
	account *budget.Account
	// lockAccount is that of kv.Base.
	lockAccount *budget.Account
	isTimerSet  bool
	// isYielding puts the queue's waiting tasks between two entries of a backlog. The first is then
	// replicated, and further rows are fetched, while the second is evaluated.
	isYielding bool
	// windowShard is the descriptor by whose voters the Pipeline shares a window.
	windowShard *pb.Shard
	// lastFetchBytes estimates what the next fetch copies.
	lastFetchBytes int
}

func (w *writePipeline) admit(call *submittedCall) {
	if failure := w.leader.clockGate.orderAfterEarlierSteps(call); failure != nil {
		w.leader.reject(failure, call)
		return
	}
	if failure := w.queue.Push(call); failure != nil && !call.GetWrite().IsFlat() && call.Request().Kind().BypassesAdmission {
		w.queue.Requeue([]Call{call})
	} else if failure != nil {
		w.leader.rejectExcess(failure, call)
	}
}

func (w *writePipeline) rerouteReclassified() {
	for _, call := range w.TakeReclassified() {
		call.RerouteAsLarge()
	}
}

// rerouteKnownLarge takes small writes of the given total size, and returns those that may be fetched as such.
func (w *writePipeline) rerouteKnownLarge(calls []Call, size int) ([]Call, int) {
	calls = slices.DeleteFunc(calls, func(call Call) bool {
		isLarge := w.CopiesLargeValue(call.GetWrite())
		if isLarge {
			size -= call.GetSize()
			call.RerouteAsLarge()
		}
		return isLarge
	})
	return calls, size
}

func (w *writePipeline) proposeAndFetch() {
	l := w.leader
	if !l.canPropose() {
		w.YieldTurn(l.now)
		return
	}
	w.updateWindow()
	w.SetPressure(max(l.replica.applied.store.Pressure(), l.coordinator.pressure), l.now)
	w.SetRetryLimit(l.replica.applier.retryAccount.GetLimitBytes())
	// The queue refuses those that have expired, and the others are fetched again.
	w.queue.Requeue(w.RemoveFetched(l.now))
	if !w.isYielding && w.isProposalDue() && w.proposeEntry() && w.HasFinishedFetches() {
		w.isYielding = true
		l.replica.post(func() { w.isYielding = false })
	}
	w.ReleaseApplied(l.replica.applied.Entry.Index)
	w.startFetches()
	w.account.Set(w.GetMemoryBytes())
}

func (w *writePipeline) updateWindow() {
	if r := w.leader.replica; w.windowShard != r.applied.Shard {
		w.windowShard = r.applied.Shard
		w.JoinScheduler(&r.shared.WriteScheduler, peers.AppendVoterNodes(nil, w.windowShard), func() { r.post(func() {}) }, w.leader.now)
	}
}

func (w *writePipeline) hasRoom() bool {
	w.account.Set(w.GetMemoryBytes())
	return w.account.HasRoom(0)
}

func (w *writePipeline) startFetches() {
	l := w.leader
	for w.queue.Len() > 0 && w.ShouldStartFetch(w.queue.Len(), w.queue.GetDelay(l.now)) && w.hasRoom() {
		popWrites, isLarge := w.queue.Pop, w.queue.IsLargeNext()
		if w.HasLargeBacklog() {
			popWrites, isLarge = w.queue.PopSmall, false
		}
		calls, size, expired := popWrites(writepipeline.MaxFetchCalls, writepipeline.MaxFetchBytes, l.now+w.GetFetchMargin(w.queue.GetDelay(l.now)))
		if len(calls)+len(expired) == 0 {
			return
		}
		if !isLarge {
			calls, size = w.rerouteKnownLarge(calls, size)
		}
		if l.rejectExcess(admission.ExpiredFailure, expired...); len(calls) == 0 {
			continue
		}
		f := &fetch{Calls: calls, IsLarge: isLarge, Arrival: calls[0].GetDeadline().Arrival, CreditWait: calls[0].GetDeadline().CreditWait}
		watched := l.lease.getWatchedRanges()
		rangeExpiries := l.expiries.listRangeExpiries(calls, watched)
		w.startFetch(f, size, func(source kv.FetchSource, logTime ids.Timestamp) error {
			writes := make([]kv.Write, len(calls))
			for index, call := range calls {
				writes[index] = kv.Write{PreparedWrite: call.GetWrite(), RequestTime: getRequestTime(call), RangeExpiries: rangeExpiries[index]}
				f.Expiry = min(f.Expiry, call.GetDeadline().GetExpiry())
			}
			cached := kv.CachedVersions{Namespace: w.versions, LogTime: logTime}
			count, rowBytes, err := kv.Fetch(source, cached, writes)
			if err == nil && len(watched) > 0 {
				count, f.RowBytes, err = kv.FetchWatched(source, cached, watched, writes[:count])
			}
			f.Writes, f.RowBytes = writes[:count], f.RowBytes+rowBytes
			return err
		}, func() {})
	}
}

// startFetch runs read in another task, and then onFetched on the Raft queue, even if it failed.
func (w *writePipeline) startFetch(f *fetch, size int, read func(source kv.FetchSource, logTime ids.Timestamp) error, onFetched func()) {
	l, r := w.leader, w.leader.replica
	store, isFirst := r.applied.store, !w.HasRunningFetches()
	w.BeginFetch(f, size, r.applied.Entry.Index, l.now)
	source, expectedBytes := &pacedSource{paceAllocation: r.shared.Budget.PaceAllocation}, w.lastFetchBytes
	fetchRows := func() {
		source.paceAllocation(expectedBytes) // The fetch holds no rows yet.
		start := r.shared.Runtime.Elapsed()
		snapshot, err := store.Snapshot()
		if err == nil {
			source.FetchSource = snapshot
			err = read(source, snapshot.Mark().LogTime)
			snapshot.Close()
		}
		r.shared.Runtime.HitFailpoint("fetch.after")
		f.Duration = r.shared.Runtime.Elapsed() - start
		r.queue.Post(func() {
			w.lastFetchBytes = source.copiedBytes
			onFetched()
			switch {
			case err != nil:
				r.handleStoreError(err)
				l.reject(stalled, w.CancelFetch(f)...)
			case l.closed:
				reroute(w.CancelFetch(f))
			default:
				w.RecordFetchLatency(f, r.shared.Runtime.Elapsed())
				w.queue.Requeue(w.FinishFetch(f))
				w.rerouteReclassified()
			}
		})
	}
	// Only the further fetches of a busy shard yield, so a quiet one waits for none, and none stalls.
	if isFirst {
		r.shared.Cork.GetRuntime().Go(fetchRows)
		return
	}
	r.shared.FetchScheduler.Submit(&w.fetches, func() (isDone bool) { fetchRows(); return true })
}

func (w *writePipeline) isProposalDue() bool {
	isDue, delay := w.IsEntryDue(w.leader.now)
	if delay > 0 {
		w.wakeAfter(delay)
	}
	return isDue
}

func (w *writePipeline) wakeAfter(delay time.Duration) {
	if r := w.leader.replica; !w.isTimerSet {
		w.isTimerSet = true
		r.shared.Runtime.After(delay, func() { r.post(func() { w.isTimerSet = false }) })
	}
}

func (w *writePipeline) proposeEntry() bool {
	l := w.leader
	if !l.beginEntry() {
		w.wakeAfter(writepipeline.PacingInterval)
		return false
	}
	next, err := w.EvaluateFetched(l.now)
	defer w.rerouteReclassified()
	var index ids.Index
	if err != nil {
		l.replica.handleStoreError(err)
		l.holds.set(holdInvalid, true)
	} else {
		index = l.propose(nil, nil)
	}
	if index == 0 {
		l.reject(stalled, next.Calls...)
		return false
	}
	w.AddProposal(next, index)
	l.load.countWrites(next)
	return true
}

func (w *writePipeline) respondCommitted() {
	l := w.leader
	for committed := w.PopCommitted(l.group.commit, l.now); committed != nil; committed = w.PopCommitted(l.group.commit, l.now) {
		l.load.recordCommit(committed.Time-committed.Arrival, l.now-committed.Time)
		l.replica.flowSignals.recordCommit(l.now-committed.Time, committed.FetchDuration, l.now)
		l.load.recordSenderWait(committed.Calls)
		w.queue.Execution.CountFinished(len(committed.Calls))
		if shard, now := l.replica.applied.Shard, l.now; len(committed.Calls) < minHandoffCalls {
			l.replica.finishEntry(committed, shard, now)
		} else {
			l.shared.Runtime.Go(func() { l.replica.finishEntry(committed, shard, now) })
		}
	}
}

func (r *Replica) finishEntry(committed *writepipeline.Proposal[Call], shard *pb.Shard, commitTime time.Duration) {
	r.recordServed(shard, committed.Calls, func(index int) []byte { return committed.Calls[index].GetFirstKey() },
		latency.Stages{latency.Reading: committed.FetchDuration, latency.Replication: commitTime - committed.Time}, commitTime)
	respondEvaluated(committed, &r.shared.Counters)
}

func respondEvaluated(committed *writepipeline.Proposal[Call], counters *Counters) {
	var appliedCount, conflictCount int64
	for index, call := range committed.Calls {
		if ahead := index + prefetchDistance; ahead < len(committed.Calls) {
			committed.Calls[ahead].Prefetch()
			prefetch.Object(committed.Outcomes[ahead].Conflict)
		}
		response := committed.Outcomes[index].Response
		if plain := &committed.Outcomes[index].PlainResponse; response == nil {
			if plain.Conflict == nil {
				appliedCount++
			} else {
				conflictCount++
			}
			call.RespondPlain(*plain)
			continue
		}
		switch response.Outcome {
		case pb.Outcome_OUTCOME_APPLIED:
			appliedCount++
		case pb.Outcome_OUTCOME_CONFLICT:
			conflictCount++
		default:
			if response.Failure.GetReason() == pb.Failure_REASON_OVERLOADED {
				counters.Rejections.Add(1)
			}
		}
		call.Respond(response)
	}
	counters.AppliedWrites.Add(appliedCount)
	counters.Conflicts.Add(conflictCount)
}

func (w *writePipeline) respondUnknown(calls []Call, failure *pb.Failure) {
	if len(calls) > 0 {
		w.leader.recordFailure(calls, failure, true)
	}
	for _, call := range calls {
		call.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: failure})
	}
}

// expire ends the calls that a stalled shard has held for too long.
func (w *writePipeline) expire() {
	l := w.leader
	w.queue.Requeue(w.RemoveFetched(l.now))
	l.rejectExcess(admission.ExpiredFailure, w.queue.RemoveExpired(l.now)...)
	if abandoned := w.AbandonProposed(l.now - callTimeout); len(abandoned) > 0 {
		w.respondUnknown(abandoned, l.describeStall())
	}
}

// rerouteUnevaluated hands back every call that no entry holds. A running
// fetch follows when it ends.
func (w *writePipeline) rerouteUnevaluated() {
	reroute(w.leader.clockGate.keepConfirmations(append(w.RemoveFetched(math.MaxInt64), w.queue.RemoveAll()...)))
}

// isEntryImminent is false once entries have stopped, even if writes are waiting.
func (w *writePipeline) isEntryImminent() bool {
	return (w.queue.Len() > 0 || w.HasFetches()) && w.leader.canPropose() && w.IsFlowing(w.leader.now)
}

func (w *writePipeline) isEmpty() bool {
	return w.queue.Len() == 0 && !w.HasFetches() && !w.HasProposals()
}

func (w *writePipeline) close() {
	w.LeaveScheduler(w.leader.now)
	w.versions.Close()
	w.account.Close()
	w.lockAccount.Close()
	w.rerouteUnevaluated()
	w.respondUnknown(w.AbandonProposed(math.MaxInt64), leadershipLost)
}
