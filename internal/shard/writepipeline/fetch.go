package writepipeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const (
	// MaxFetchCalls bounds the writes of one fetch.
	MaxFetchCalls = 128
	// MaxFetchBytes bounds their estimated size.
	MaxFetchBytes = 128 << 10

	// A second fetch starts only for minParallelFetchCalls, so that light load
	// shares one, or after slowFetchDuration, so that a slow one delays no other write.
	minParallelFetchCalls = 16
	slowFetchDuration     = time.Millisecond / 2
	// Fetches that take maxFetchLatency mostly wait for each other, and their writes would expire. So each
	// halves the number that may run, down to minRunningFetches, and each faster one adds one.
	minRunningFetches, maxRunningFetches = 2, 16
	maxFetchLatency                      = admission.MaxWait / 4
	// maxFetchWait counts from the start of the oldest fetch, so a stuck one delays only one entry.
	maxFetchWait = time.Millisecond
	// maxUnevaluatedCalls and maxUnevaluatedBytes bound what has left the admission queue.
	maxUnevaluatedCalls = 4096
	maxUnevaluatedBytes = 8 << 20
	// Under a limit, so does maxUnevaluatedDuration of that rate: only the queue refuses early, and is fair to small writes.
	maxUnevaluatedDuration = 200 * time.Millisecond
)

// Fetch is one task's reading of rows.
type Fetch[C any] struct {
	Calls []C
	// IsLarge is the calls' class in admission.WriteQueue.
	IsLarge bool
	// Arrival is when the oldest call was admitted.
	Arrival time.Duration
	// CreditWait is how long that call then waited for credit, outside the leader.
	CreditWait time.Duration
	// Expiry is when the first call is too late to be evaluated. The task may lower it.
	Expiry time.Duration

	// The task sets these: the writes of a prefix of Calls and the size of their
	// rows, or the store keys of the expired rows that a sweep found.
	Writes   []kv.Write
	RowBytes int
	Expired  [][]byte
	// Due has, in place of those, the watched records whose expiries are to be logged.
	Due kv.DueRecords
	// Duration is how long the task took.
	Duration time.Duration

	// startIndex was applied before the fetch started. The evaluator keeps every
	// later effect until the fetch has been evaluated.
	startIndex ids.Index
	startTime  time.Duration
	// size estimates the calls' share of an entry.
	size   int
	isDone bool
}

// ShouldStartFetch reports whether to fetch for the waitingCount admitted
// writes, the oldest of which has waited for waitDuration.
func (p *Pipeline[C]) ShouldStartFetch(waitingCount int, waitDuration time.Duration) bool {
	largeBacklogBytes := p.getLargeBacklogBytes()
	unevaluatedBytes := p.unevaluatedBytes - largeBacklogBytes
	if p.unevaluatedCalls >= maxUnevaluatedCalls || unevaluatedBytes >= p.getUnevaluatedLimit() {
		return false
	}
	if (largeBacklogBytes > 0 || p.member != nil && p.member.isWaiting) && unevaluatedBytes >= MaxFetchBytes {
		return false
	}
	return p.runningCount == 0 ||
		p.runningCount < maxRunningFetches-p.withheldFetchCount && (waitingCount >= minParallelFetchCalls || waitDuration > slowFetchDuration)
}

func (p *Pipeline[C]) getUnevaluatedLimit() int {
	return min(maxUnevaluatedBytes, 1+int(p.pacer.getLimit()*maxUnevaluatedDuration.Seconds()))
}

// HasLargeBacklog reports whether enough large writes wait for a turn, so that only small ones may be fetched.
func (p *Pipeline[C]) HasLargeBacklog() bool { return p.getLargeBacklogBytes() > 0 }

// isLargeWriteWaiting reports whether fetched large writes wait for the Scheduler, or for the shard's own window.
func (p *Pipeline[C]) isLargeWriteWaiting() bool {
	return p.largeMember != nil && p.largeMember.hasDueTime || p.window.getFreeBytes() <= 0
}

// getLargeBacklogBytes returns the size of the unevaluated large writes, or zero while more may be fetched.
func (p *Pipeline[C]) getLargeBacklogBytes() (byteCount int) {
	limitBytes := p.getUnevaluatedLimit()
	if p.isLargeWriteWaiting() {
		limitBytes = min(limitBytes, MaxFetchBytes)
	}
	if p.unevaluatedBytes < limitBytes {
		return 0
	}
	for _, f := range p.fetches {
		if f.IsLarge {
			byteCount += f.size + f.RowBytes
		}
	}
	if byteCount < limitBytes {
		return 0
	}
	return byteCount
}

// BeginFetch registers f, whose task must read a state that includes applied.
// size estimates what the calls add to an entry. FinishFetch or CancelFetch must follow.
func (p *Pipeline[C]) BeginFetch(f *Fetch[C], size int, applied ids.Index, now time.Duration) {
	f.size, f.startIndex, f.startTime, f.Expiry = size, applied, now, now+admission.MaxWait
	p.fetches = append(p.fetches, f)
	p.runningCount++
	p.unevaluatedCalls += len(f.Calls)
	p.unevaluatedBytes += size
}

// getFetchDeadline returns the time until which fetched writes wait for running fetches, so that a round makes one entry.
func (p *Pipeline[C]) getFetchDeadline() time.Duration {
	if p.runningCount == 0 {
		return 0
	}
	return p.fetches[0].startTime + maxFetchWait
}

// HasFetchThrough reports whether a fetch is left that began while the applied index was at most index.
func (p *Pipeline[C]) HasFetchThrough(index ids.Index) bool {
	return len(p.fetches) > 0 && p.fetches[0].startIndex <= index
}

// RecordFetchLatency precedes FinishFetch.
func (p *Pipeline[C]) RecordFetchLatency(f *Fetch[C], now time.Duration) {
	p.finishedFetchCount++
	if p.fetchLatency = now - f.startTime; p.fetchLatency < maxFetchLatency {
		p.withheldFetchCount = max(p.withheldFetchCount-1, 0)
	} else {
		p.withheldFetchCount = maxRunningFetches - max((maxRunningFetches-p.withheldFetchCount)/2, minRunningFetches)
	}
}

// GetFinishedFetchCount returns the number of calls of RecordFetchLatency.
func (p *Pipeline[C]) GetFinishedFetchCount() int { return p.finishedFetchCount }

// GetFetchMargin returns how much time a write must have left to be worth a slow fetch. Behind a standing queue, the oldest writes
// would all expire during theirs. queueDelay bounds the result, so that one slow fetch causes no refusals once the queue is short.
func (p *Pipeline[C]) GetFetchMargin(queueDelay time.Duration) time.Duration {
	if p.fetchLatency < maxFetchLatency {
		return 0
	}
	return min(2*p.fetchLatency, queueDelay)
}

// FinishFetch makes f ready for evaluation, and returns the calls that it had no room for.
func (p *Pipeline[C]) FinishFetch(f *Fetch[C]) (unfetched []C) {
	if len(f.Writes)+len(f.Expired)+f.Due.Len() == 0 {
		return p.CancelFetch(f)
	}
	p.markDone(f)
	unfetched = f.Calls[len(f.Writes):]
	p.truncateFetch(f, len(f.Writes))
	copiedBytes := p.reclassifyWrites(f)
	f.size, p.unevaluatedBytes = f.size+copiedBytes, p.unevaluatedBytes+copiedBytes
	if len(f.Writes)+len(f.Expired)+f.Due.Len() == 0 {
		p.removeFetch(f)
	}
	return unfetched
}

func (p *Pipeline[C]) truncateFetch(f *Fetch[C], callCount int) {
	if removedCount := len(f.Calls) - callCount; removedCount > 0 {
		size := f.size * removedCount / len(f.Calls)
		f.Calls, f.Writes, f.size = f.Calls[:callCount:callCount], f.Writes[:callCount], f.size-size
		p.unevaluatedCalls -= removedCount
		p.unevaluatedBytes -= size
	}
}

// CancelFetch removes f, whose task has ended, and returns its calls.
func (p *Pipeline[C]) CancelFetch(f *Fetch[C]) []C {
	p.markDone(f)
	return p.removeFetch(f)
}

// RemoveFetched removes the finished fetches that expire before cutoff, and returns their calls.
func (p *Pipeline[C]) RemoveFetched(cutoff time.Duration) (calls []C) {
	for index := 0; index < len(p.fetches); {
		if f := p.fetches[index]; f.isDone && f.Expiry < cutoff {
			calls = append(calls, p.removeFetch(f)...)
		} else {
			index++
		}
	}
	return calls
}

// GetExecuting returns the number of unanswered calls, and when the oldest reached the leader, or now.
// It omits large writes that wait for a turn, because their wait predicts nothing for small ones.
func (p *Pipeline[C]) GetExecuting(now time.Duration) (callCount int, arrival time.Duration) {
	callCount, arrival = p.unevaluatedCalls, now
	for _, f := range p.fetches {
		if f.IsLarge && p.isLargeWriteWaiting() {
			callCount -= len(f.Calls)
		} else if len(f.Calls) > 0 {
			arrival = min(arrival, f.Arrival+f.CreditWait)
		}
	}
	for _, proposal := range p.proposals {
		if len(proposal.Calls) > 0 {
			callCount, arrival = callCount+len(proposal.Calls), min(arrival, proposal.submitTime)
		}
	}
	return callCount, arrival
}

func (p *Pipeline[C]) markDone(f *Fetch[C]) {
	f.isDone = true
	p.runningCount--
	p.unevaluatedBytes += f.RowBytes
}

func (p *Pipeline[C]) removeFetch(f *Fetch[C]) []C {
	p.fetches = slices.DeleteFunc(p.fetches, func(other *Fetch[C]) bool { return other == f })
	p.unevaluatedCalls -= len(f.Calls)
	p.unevaluatedBytes -= f.size + f.RowBytes
	return f.Calls
}

func (p *Pipeline[C]) hasFetched(isLarge bool) bool {
	return slices.ContainsFunc(p.fetches, func(f *Fetch[C]) bool { return f.isDone && f.IsLarge == isLarge })
}

// measureFetched estimates the fetched writes of one class, and the first of them.
func (p *Pipeline[C]) measureFetched(isLarge bool) (size, writeBytes int) {
	for _, f := range p.fetches {
		if f.isDone && f.IsLarge == isLarge {
			size, writeBytes = size+f.size, cmp.Or(writeBytes, f.size/max(len(f.Calls), 1))
		}
	}
	return size, writeBytes
}

// listFetched returns the fetches of the next entry: the oldest, until they reach maxBytes. If those
// include large writes, up to maxPassingBytes of small ones precede them, however long the backlog is.
func (p *Pipeline[C]) listFetched(maxBytes, maxPassingBytes int) (fetched []*Fetch[C]) {
	size, hasLarge, admitsLarge := 0, false, p.member == nil || p.grantee == p.largeMember
	for _, f := range p.fetches {
		if f.isDone && size < maxBytes && (admitsLarge || !f.IsLarge) {
			fetched, size, hasLarge = append(fetched, f), size+f.size, hasLarge || f.IsLarge
		}
	}
	if !hasLarge {
		return fetched
	}
	var passing []*Fetch[C]
	for _, f := range p.fetches {
		if f.isDone && !f.IsLarge && f.size <= maxPassingBytes {
			passing, maxPassingBytes = append(passing, f), maxPassingBytes-f.size
		}
	}
	return append(passing, slices.DeleteFunc(fetched, func(f *Fetch[C]) bool { return slices.Contains(passing, f) })...)
}
