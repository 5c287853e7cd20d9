package replica

import (
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const (
	// One fetch task takes up to fetchCalls writes. A second task starts only
	// for minParallelFetchCalls, so that light load shares one.
	fetchCalls            = 128
	minParallelFetchCalls = 16
	maxFetchTasks         = 16
	// maxUnevaluatedCalls and maxUnevaluatedBytes bound what has left the admission queue.
	maxUnevaluatedCalls = 4096
	maxUnevaluatedBytes = 8 << 20

	// An entry ends with the write that takes its evaluated size to maxEntryBytes.
	maxEntryBytes = 512 << 10
	// While minPipelineDepth entries await commit, writes gather into the next
	// one, until it has eagerEntryBytes.
	minPipelineDepth = 2
	maxPipelineDepth = 16
	eagerEntryBytes  = 128 << 10
	// maxUnappliedBytes bounds the overlay, and the wait of a read.
	maxUnappliedBytes = 16 << 20
	// From minHandoffCalls on, another task sends an entry's responses, because
	// the Raft queue is the one thread that all of a shard's writes pass.
	minHandoffCalls = 64
)

// writePipeline takes writes from admission to their responses.
type writePipeline struct {
	leader *leader
	queue  admissionQueue
	// fetches are running or unevaluated, in order of their start.
	fetches          []*fetch
	runningCount     int
	unevaluatedCalls int
	unevaluatedBytes int
	proposals        []proposal // in log order
	// needsEntry asks for an entry, even an empty one, to raise log time.
	needsEntry bool

	pacer      entryPacer
	isTimerSet bool
}

// fetch is one task's reading of rows.
type fetch struct {
	// startIndex was applied before the fetch started. The overlay keeps every
	// later effect until the fetch has been evaluated.
	startIndex ids.Index
	time       time.Duration
	// waitDuration is how long the oldest call was in the admission queue.
	waitDuration time.Duration
	calls        []Call
	writes       []kv.Write
	// expired holds the result of a sweep.
	expired [][]byte
	// size estimates the calls' share of an entry, and rowBytes counts the fetched rows.
	size, rowBytes int
	isDone         bool
}

type proposal struct {
	index     ids.Index
	time      time.Duration
	arrival   time.Duration // of the oldest call
	calls     []Call
	responses []pb.Response
}

func (w *writePipeline) admit(call Call) {
	if l := w.leader; !w.queue.push(call, estimateEntryBytes(call.Request()), l.now) {
		l.rejectExcess(call)
	}
}

// estimateEntryBytes approximates what request adds to an entry, apart from stored values.
func estimateEntryBytes(request *pb.Request) int {
	const resultBytes, rowBytes = 48, 24
	size := resultBytes
	for _, mutation := range request.Txn.GetMutations() {
		size += rowBytes + len(mutation.Key) + len(mutation.Value)
	}
	for _, condition := range request.Txn.GetConditions() {
		size += len(condition.Value)
	}
	for _, record := range request.Load.GetRecords() {
		size += rowBytes + len(record.Key) + len(record.Value)
	}
	return size
}

func (w *writePipeline) advance() {
	l := w.leader
	if !l.canPropose() {
		w.queue.ignoreDelay(l.now)
		return
	}
	w.pacer.setPressure(max(l.replica.applied.store.Pressure(), l.coordinator.pressure), l.now)
	for l.canPropose() && w.isProposalDue() && w.proposeEntry() {
		continue
	}
	w.startFetches()
	released := l.replica.applied.Entry.Index
	if len(w.fetches) > 0 {
		released = w.fetches[0].startIndex
	}
	l.evaluator.Release(released)
}

func (w *writePipeline) startFetches() {
	for len(w.queue.calls) > 0 && w.unevaluatedCalls < maxUnevaluatedCalls && w.unevaluatedBytes < maxUnevaluatedBytes &&
		(w.runningCount == 0 || w.runningCount < maxFetchTasks && (len(w.queue.calls) >= minParallelFetchCalls || w.isHeadLate())) {
		waitDuration := w.leader.now - w.queue.calls[0].arrival
		calls, size := w.queue.pop(fetchCalls, eagerEntryBytes)
		f := &fetch{calls: calls, size: size, waitDuration: waitDuration}
		w.startFetch(f, func(source kv.RowSource, _ ids.Timestamp) error {
			f.writes = make([]kv.Write, len(calls))
			for index, call := range calls {
				f.writes[index] = kv.Write{Request: call.Request(), RequestTime: getRequestTime(call)}
			}
			count, rowBytes, err := kv.Fetch(source, f.writes)
			f.writes, f.rowBytes = f.writes[:count], rowBytes
			return err
		})
	}
}

// isHeadLate reports that the running fetch is slow, so others must not wait for it.
func (w *writePipeline) isHeadLate() bool {
	return w.leader.now-w.queue.calls[0].arrival > time.Millisecond/2
}

func (w *writePipeline) startFetch(f *fetch, read func(source kv.RowSource, logTime ids.Timestamp) error) {
	r := w.leader.replica
	store := r.applied.store
	f.startIndex, f.time = r.applied.Entry.Index, w.leader.now
	w.fetches = append(w.fetches, f)
	w.runningCount++
	w.unevaluatedCalls += len(f.calls)
	w.unevaluatedBytes += f.size
	r.shared.Runtime.Go(func() {
		snapshot, err := store.Snapshot()
		if err == nil {
			err = read(snapshot, snapshot.Mark().LogTime)
			snapshot.Close()
		}
		r.shared.Runtime.HitFailpoint("fetch.after")
		r.queue.Post(func() {
			w.runningCount--
			f.isDone = true
			w.unevaluatedBytes += f.rowBytes
			if err != nil {
				r.handleStoreError(err)
				w.leader.reject(stalled, w.remove(f)...)
			} else if w.leader.closed || len(f.calls)+len(f.expired) == 0 {
				reroute(w.remove(f))
			} else if len(f.writes) < len(f.calls) {
				w.requeueUnfetched(f)
			}
		})
	})
}

// requeueUnfetched returns the calls that f had no room for to the head of the queue.
func (w *writePipeline) requeueUnfetched(f *fetch) {
	var unfetched []queuedCall
	size := 0
	for _, call := range f.calls[len(f.writes):] {
		queued := queuedCall{call, f.time - f.waitDuration, estimateEntryBytes(call.Request())}
		unfetched, size = append(unfetched, queued), size+queued.size
	}
	w.queue.calls, w.queue.bytes = slices.Insert(w.queue.calls, 0, unfetched...), w.queue.bytes+size
	f.calls, f.size = f.calls[:len(f.writes)], f.size-size
	w.unevaluatedCalls -= len(unfetched)
	w.unevaluatedBytes -= size
}

func (w *writePipeline) remove(f *fetch) []Call {
	w.fetches = slices.DeleteFunc(w.fetches, func(other *fetch) bool { return other == f })
	w.unevaluatedCalls -= len(f.calls)
	w.unevaluatedBytes -= f.size + f.rowBytes
	return f.calls
}

func (w *writePipeline) listFetched(maxBytes int) (fetched []*fetch, callCount int) {
	size := 0
	for _, f := range w.fetches {
		if f.isDone && size < maxBytes {
			fetched, callCount, size = append(fetched, f), callCount+len(f.calls), size+f.size
		}
	}
	return fetched, callCount
}

func (w *writePipeline) isProposalDue() bool {
	l := w.leader
	hasWork, size := w.needsEntry, 0
	for _, f := range w.fetches {
		if f.isDone {
			hasWork, size = true, size+f.size
		}
	}
	if !hasWork || len(w.proposals) >= maxPipelineDepth || len(w.proposals) >= minPipelineDepth && size < eagerEntryBytes {
		return false
	}
	if due := w.pacer.getDueTime(size); l.now < due {
		w.wakeAfter(min(due-l.now, pacingInterval))
		return false
	}
	return l.group.log.BytesAfter(l.replica.applied.Entry.Index) < maxUnappliedBytes
}

func (w *writePipeline) wakeAfter(delay time.Duration) {
	if r := w.leader.replica; !w.isTimerSet {
		w.isTimerSet = true
		r.shared.Runtime.After(delay, func() { r.post(func() { w.isTimerSet = false }) })
	}
}

// proposeEntry evaluates fetched writes into one entry. Conflicts join it too:
// its commit confirms both the leadership and the effects that they saw.
func (w *writePipeline) proposeEntry() bool {
	l := w.leader
	fetched, callCount := w.listFetched(w.pacer.getEntryLimit())
	if w.pacer.pressure >= 1 || !l.beginEntry() {
		w.wakeAfter(pacingInterval)
		return false
	}
	next := proposal{time: l.now, arrival: l.now, calls: make([]Call, 0, callCount), responses: make([]pb.Response, callCount)}
	for _, f := range fetched {
		if !w.evaluateFetch(f, &next) {
			break
		}
	}
	entryBytes := l.evaluator.EntryBytes()
	if !l.holds.contains(holdInvalid) {
		next.index = l.propose(nil, nil)
	}
	if next.index == 0 {
		l.reject(stalled, next.calls...)
		return false
	}
	w.proposals = append(w.proposals, next)
	l.load.window.writeCount += len(next.calls)
	l.load.window.writeBytes += entryBytes
	w.pacer.countEntry(len(next.calls), entryBytes, l.now)
	w.needsEntry = false
	return true
}

// evaluateFetch moves the calls of f to next, and returns false if the entry filled first.
func (w *writePipeline) evaluateFetch(f *fetch, next *proposal) bool {
	l := w.leader
	next.arrival = min(next.arrival, f.time-f.waitDuration)
	for ; len(f.writes) > 0; f.writes, f.calls = f.writes[1:], f.calls[1:] {
		if l.evaluator.EntryBytes() >= maxEntryBytes {
			return false
		}
		if err := l.evaluator.Evaluate(&f.writes[0], &next.responses[len(next.calls)]); err != nil {
			l.replica.handleStoreError(err)
			l.holds.set(holdInvalid, true)
		}
		next.calls = append(next.calls, f.calls[0])
		w.unevaluatedCalls--
	}
	l.evaluator.Purge(f.expired)
	w.remove(f)
	return true
}

// respondCommitted answers at commit, without waiting for the apply: an entry
// of the leader's own term that precedes any cutover cannot fail to apply.
func (w *writePipeline) respondCommitted() {
	l := w.leader
	for len(w.proposals) > 0 && w.proposals[0].index <= l.group.commit {
		committed := w.popProposal()
		l.load.saturation.observeCommit(len(committed.calls), l.now-committed.arrival, l.now-committed.time)
		if len(committed.calls) < minHandoffCalls {
			committed.respond(&l.shared.Counters)
		} else {
			l.shared.Runtime.Go(func() { committed.respond(&l.shared.Counters) })
		}
	}
}

func (p proposal) respond(counters *Counters) {
	var appliedCount, conflictCount int64
	for index, call := range p.calls {
		switch p.responses[index].Outcome {
		case pb.Outcome_OUTCOME_APPLIED:
			appliedCount++
		case pb.Outcome_OUTCOME_CONFLICT:
			conflictCount++
		}
		call.Respond(&p.responses[index])
	}
	counters.AppliedWrites.Add(appliedCount)
	counters.Conflicts.Add(conflictCount)
}

func (w *writePipeline) popProposal() proposal {
	first := w.proposals[0]
	w.proposals = slices.Delete(w.proposals, 0, 1)
	return first
}

func (p *proposal) abandon(failure *pb.Failure) {
	for _, call := range p.calls {
		call.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: failure})
	}
	p.calls = nil
}

// expire ends the calls that a stalled shard has held for too long.
func (w *writePipeline) expire() {
	l := w.leader
	l.reject(stalled, w.queue.popExpired(l.now)...)
	for len(w.fetches) > 0 && w.fetches[0].isDone && l.now-w.fetches[0].time > callTimeout {
		l.reject(stalled, w.remove(w.fetches[0])...)
	}
	for index := range w.proposals {
		if l.now-w.proposals[index].time > callTimeout {
			w.proposals[index].abandon(stalled)
		}
	}
}

func (w *writePipeline) removeFetched() (calls []Call) {
	fetched, _ := w.listFetched(math.MaxInt)
	for _, f := range fetched {
		calls = append(calls, w.remove(f)...)
	}
	return calls
}

// rerouteUnevaluated hands back every call that no entry holds. A running
// fetch follows when it ends.
func (w *writePipeline) rerouteUnevaluated() {
	reroute(w.removeFetched())
	reroute(w.queue.popAll())
}

// isEntryImminent is false once entries have stopped, even if writes are waiting.
func (w *writePipeline) isEntryImminent() bool {
	return len(w.queue.calls)+len(w.fetches) > 0 && w.leader.canPropose() && w.pacer.isFlowing(w.leader.now)
}

func (w *writePipeline) isEmpty() bool {
	return len(w.queue.calls) == 0 && len(w.fetches) == 0 && len(w.proposals) == 0
}

func (w *writePipeline) close() {
	w.rerouteUnevaluated()
	for index := range w.proposals {
		w.proposals[index].abandon(leadershipLost)
	}
}
