// Package writepipeline takes one leader's admitted writes to their responses.
//
//	fetch rows (parallel) -> evaluate (ordered) -> propose -> commit -> respond
//
// A Pipeline decides when a fetch starts and when an entry is due, and evaluates
// the entry. It starts no task, reads no clock and answers no caller: its owner
// does that with what it returns. The type parameter C is the owner's handle for
// a caller.
package writepipeline

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const (
	// An entry ends with the write that takes its evaluated size to maxEntryBytes.
	maxEntryBytes = 512 << 10
	// An entry needs entryGrowthBytes for each one, beyond the first, that awaits commit. So the
	// size of entries and their number in flight both grow as the square root of the load.
	entryGrowthBytes = 2 << 10
	// maxPipelineDepth bounds the writes that a leader which is cut off leaves in doubt.
	maxPipelineDepth = 48
	// Compression outlasts the contention of the disk, which it may itself have ended.
	compressionDuration = 30 * time.Second
	// maxUnappliedBytes bounds the evaluator's overlay, and the wait of a read.
	maxUnappliedBytes = 16 << 20
	// maxConflictBytes bounds the records in the conflicts that await commit, which an entry need not hold.
	maxConflictBytes = 16 << 20
)

// Pipeline is not safe for concurrent use. Like its evaluator, it must be
// discarded when the term ends or a proposal is dropped. The zero value is
// empty, and evaluates nothing before Start.
type Pipeline[C any] struct {
	evaluator *kv.Evaluator
	// fetches are running or unevaluated, in order of their start.
	fetches      []*Fetch[C]
	runningCount int
	// fetchLatency is that of the last fetch, with its waits. withheldFetchCount lowers maxRunningFetches.
	fetchLatency                           time.Duration
	withheldFetchCount, finishedFetchCount int
	unevaluatedCalls                       int
	unevaluatedBytes                       int
	reclassified                           []C
	proposals                              []*Proposal[C] // in log order
	conflictBytes                          int            // the sum over proposals
	needsEntry                             bool
	pacer                                  entryPacer
	isDiskContended                        bool
	compressionEnd                         ids.Timestamp

	unapplied      []entrySize // in log order
	unappliedBytes int
	window         replicationWindow
	// member takes the turns of small writes, and largeMember those of large ones, whose entries may hold
	// both. grantee is the one that the next entry is charged to. All are nil outside JoinScheduler and LeaveScheduler.
	member, largeMember, grantee *member
	// isGrantPartial is whether the Scheduler had no room for all fetched writes.
	isGrantPartial bool
}

type entrySize struct {
	index     ids.Index
	byteCount int
}

// Proposal is the writes of one entry. Conflicts are among them: the entry's
// commit confirms both the leadership and the effects that they saw.
type Proposal[C any] struct {
	Calls []C
	// Outcomes has one element for each of Calls.
	Outcomes   []kv.Outcome
	EntryBytes int
	// Arrival is when the oldest call was admitted, and Time when it was evaluated.
	Arrival, Time time.Duration
	// FetchDuration is the longest Fetch.Duration of the calls.
	FetchDuration time.Duration
	index         ids.Index
	lastVersion   ids.Version
	// submitTime is when the oldest call reached the leader.
	submitTime time.Duration
	// windowBytes is what awaited commit when it was proposed, itself included.
	windowBytes int
	sharedEntry windowEntry
	// conflictBytes is the size of the values in Outcomes.
	conflictBytes int
}

// Start begins evaluation. base must include every entry of earlier terms.
func (p *Pipeline[C]) Start(term ids.Term, base kv.Base) { p.evaluator = kv.NewEvaluator(term, base) }

// IsStarted reports whether Start has been called.
func (p *Pipeline[C]) IsStarted() bool { return p.evaluator != nil }

// RequestEntry makes an entry due, even an empty one, to raise log time.
func (p *Pipeline[C]) RequestEntry() { p.needsEntry = true }

// SetPressure slows entries. pressure says, from 0 to 1, how far storage or a split has fallen behind.
func (p *Pipeline[C]) SetPressure(pressure float64, now time.Duration) {
	p.pacer.setPressure(pressure, now)
}

// SetRetryLimit is kv.Evaluator.SetRetryLimit.
func (p *Pipeline[C]) SetRetryLimit(maxBytes int) { p.evaluator.SetRetryLimit(maxBytes) }

// SetDiskContended turns the compression of entries on or off.
func (p *Pipeline[C]) SetDiskContended(isContended bool) { p.isDiskContended = isContended }

// IsEntryDue reports whether to propose now. If only time is lacking, it also
// returns the delay after which to ask again.
func (p *Pipeline[C]) IsEntryDue(now time.Duration) (isDue bool, delay time.Duration) {
	hasWork, size := p.needsEntry, 0
	for _, f := range p.fetches {
		if f.isDone {
			hasWork, size = true, size+f.size
		}
	}
	if isDue, delay = p.isWithinOwnLimits(hasWork, size, now); !isDue || p.member == nil {
		p.YieldTurn(now)
		return isDue, delay
	}
	isDue, delay = p.requestTurns(size, now)
	p.isGrantPartial = p.grantee.grantedBytes < size
	return isDue, min(delay, PacingInterval)
}

// isWithinOwnLimits is IsEntryDue without the Scheduler, for fetched writes of the given size.
func (p *Pipeline[C]) isWithinOwnLimits(hasWork bool, size int, now time.Duration) (isDue bool, delay time.Duration) {
	if !hasWork || p.unappliedBytes >= maxUnappliedBytes || p.conflictBytes >= maxConflictBytes || p.window.getFreeBytes() <= 0 ||
		len(p.proposals) >= maxPipelineDepth || size < (len(p.proposals)-1)*entryGrowthBytes {
		return false, 0
	}
	// Small entries can fill a machine's packet queue, so each counts as MaxFetchBytes against the cap.
	if p.window.maxBytes > 0 && len(p.proposals)*MaxFetchBytes >= p.window.maxBytes {
		return false, 0
	}
	due := p.pacer.pacedTime
	if size < maxEntryBytes {
		due = max(due, p.getFetchDeadline())
	}
	if p.needsEntry {
		due = min(due, p.pacer.entryTime+maxEntryDelay)
	}
	if now < due {
		return false, min(due-now, PacingInterval)
	}
	if p.pacer.pressure >= 1 {
		return false, PacingInterval
	}
	return true, 0
}

// BeginEntry starts the entry that will have the given index.
func (p *Pipeline[C]) BeginEntry(index ids.Index, version ids.ClusterVersion, now kv.TimeBounds) {
	p.evaluator.SetClusterVersion(version)
	if p.isDiskContended {
		p.compressionEnd = now.Earliest.Add(compressionDuration)
	}
	p.evaluator.SetCompression(now.Earliest < p.compressionEnd)
	p.evaluator.BeginEntry(index, now)
}

// EvaluateFetched adds fetched writes to the entry. An error means that a stored
// result is corrupt; the entry must then not be proposed.
func (p *Pipeline[C]) EvaluateFetched(now time.Duration) (next *Proposal[C], err error) {
	limitBytes := min(max(p.window.getFreeBytes(), minWindowBytes), maxEntryBytes, 1+int(p.pacer.getLimit()*maxEntryDuration.Seconds()))
	if p.isGrantPartial {
		limitBytes = min(limitBytes, p.grantee.grantedBytes)
	}
	hasRoom := func(writeCount int) bool {
		return p.evaluator.EntryBytes() < limitBytes && p.conflictBytes+next.conflictBytes < maxConflictBytes || writeCount == 0 && limitBytes > 0
	}
	fetched, callCount, fetchedBytes := p.listFetched(min(p.pacer.getEntryLimit(), limitBytes), limitBytes/2), 0, 0
	for _, f := range fetched {
		if !f.IsLarge { // A value may have grown since FinishFetch.
			p.reclassifyWrites(f)
		}
		callCount, fetchedBytes = callCount+len(f.Calls), fetchedBytes+f.size
	}
	p.evaluator.ReserveEntry(min(fetchedBytes, limitBytes))
	next = &Proposal[C]{Time: now, Arrival: now, submitTime: now, Calls: make([]C, 0, callCount), Outcomes: make([]kv.Outcome, callCount)}
	for _, f := range fetched {
		next.Arrival, next.submitTime = min(next.Arrival, f.Arrival), min(next.submitTime, f.Arrival+f.CreditWait)
		if len(f.Calls) > 0 {
			next.FetchDuration = max(next.FetchDuration, f.Duration)
		}
		count := 0
		for ; err == nil && count < len(f.Writes) && hasRoom(len(next.Calls)+count); count++ {
			if count%kv.MaxPrefetchCount == 0 {
				p.evaluator.Prefetch(f.Writes[count:min(count+kv.MaxPrefetchCount, len(f.Writes))])
			}
			outcome := &next.Outcomes[len(next.Calls)+count]
			err = p.evaluator.EvaluateOutcome(&f.Writes[count], outcome)
			next.conflictBytes += outcome.CountValueBytes()
		}
		next.Calls, f.Calls, f.Writes = append(next.Calls, f.Calls[:count]...), f.Calls[count:], f.Writes[count:]
		if p.unevaluatedCalls -= count; len(f.Writes) > 0 {
			size := f.size * count / (count + len(f.Writes))
			f.size, p.unevaluatedBytes = f.size-size, p.unevaluatedBytes-size
			break
		}
		p.evaluator.Purge(f.Expired)
		p.evaluator.LogExpiries(f.Due)
		p.removeFetch(f)
	}
	return next, err
}

// FinishEntry returns the entry's encoding, as kv.Evaluator.FinishEntry does.
func (p *Pipeline[C]) FinishEntry(control []byte) []byte { return p.evaluator.FinishEntry(control) }

// AddProposal records that the entry of next was logged at index.
func (p *Pipeline[C]) AddProposal(next *Proposal[C], index ids.Index) {
	next.index, next.lastVersion, next.EntryBytes = index, p.evaluator.GetLastVersion(), p.evaluator.EntryBytes()
	p.proposals, p.needsEntry = append(p.proposals, next), false
	p.unapplied, p.unappliedBytes = append(p.unapplied, entrySize{index, next.EntryBytes}), p.unappliedBytes+next.EntryBytes
	p.conflictBytes += next.conflictBytes
	p.window.usedBytes += next.EntryBytes
	next.windowBytes = p.window.usedBytes
	if p.member != nil {
		next.sharedEntry = p.addSharedEntry(next.EntryBytes, next.Time)
	}
	p.pacer.countEntry(next.EntryBytes, next.Time)
}

// PopCommitted removes the oldest proposal if commit covers it, and else returns nil.
// Its responses need not wait for the apply: an entry of the leader's own term that
// precedes any cutover cannot fail to apply.
func (p *Pipeline[C]) PopCommitted(commit ids.Index, now time.Duration) *Proposal[C] {
	if len(p.proposals) == 0 || p.proposals[0].index > commit {
		return nil
	}
	first := p.proposals[0]
	p.evaluator.SetAnsweredVersion(first.lastVersion)
	p.proposals, p.conflictBytes = slices.Delete(p.proposals, 0, 1), p.conflictBytes-first.conflictBytes
	p.window.recordCommit(first.EntryBytes, first.windowBytes, now-first.Time)
	if p.member != nil {
		p.member.recordCommit(first.sharedEntry, now-first.Time, now)
	}
	return first
}

// AbandonProposed removes the calls that were evaluated before cutoff. Their outcome is unknown.
func (p *Pipeline[C]) AbandonProposed(cutoff time.Duration) (calls []C) {
	for _, proposal := range p.proposals {
		if proposal.Time < cutoff {
			calls, p.conflictBytes = append(calls, proposal.Calls...), p.conflictBytes-proposal.conflictBytes
			proposal.Calls, proposal.Outcomes, proposal.conflictBytes = nil, nil, 0
		}
	}
	return calls
}

// ReleaseApplied forgets the effects that the store has, and that every unevaluated fetch has seen there.
func (p *Pipeline[C]) ReleaseApplied(applied ids.Index) {
	for ; len(p.unapplied) > 0 && p.unapplied[0].index <= applied; p.unapplied = p.unapplied[1:] {
		p.unappliedBytes -= p.unapplied[0].byteCount
	}
	if len(p.fetches) > 0 {
		applied = p.fetches[0].startIndex
	}
	p.evaluator.Release(applied)
}

// Trim frees the buffers that a burst of writes has grown.
func (p *Pipeline[C]) Trim() {
	if p.IsStarted() {
		p.evaluator.Trim()
	}
}

// HasProposedAt reports whether the last entry was proposed at now.
func (p *Pipeline[C]) HasProposedAt(now time.Duration) bool { return p.pacer.entryTime == now }

// IsFlowing reports whether the last entry is as recent as those of a busy leader.
func (p *Pipeline[C]) IsFlowing(now time.Duration) bool { return p.pacer.isFlowing(now) }

// HasFetches reports whether a fetch is running or unevaluated.
func (p *Pipeline[C]) HasFetches() bool { return len(p.fetches) > 0 }

// HasFinishedFetches reports whether a fetch awaits its evaluation.
func (p *Pipeline[C]) HasFinishedFetches() bool { return len(p.fetches) > p.runningCount }

// HasRunningFetches reports whether a fetch waits for the store.
func (p *Pipeline[C]) HasRunningFetches() bool { return p.runningCount > 0 }

// HasProposals reports whether an entry of writes awaits its commit.
func (p *Pipeline[C]) HasProposals() bool { return len(p.proposals) > 0 }
