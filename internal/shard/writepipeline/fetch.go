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
	maxRunningFetches     = 16
	// maxUnevaluatedCalls and maxUnevaluatedBytes bound what has left the admission queue.
	maxUnevaluatedCalls = 4096
	maxUnevaluatedBytes = 8 << 20
	// Under a limit, so does maxUnevaluatedDuration of that rate: only the queue refuses early, and is fair to small writes.
	maxUnevaluatedDuration = 200 * time.Millisecond
)

// Fetch is one task's reading of rows.
type Fetch[C any] struct {
	Calls []C
	// Arrival is when the oldest call was admitted.
	Arrival time.Duration
	// Expiry is when the first call is too late to be evaluated. The task may lower it.
	Expiry time.Duration

	// The task sets these: the writes of a prefix of Calls and the size of their
	// rows, or the store keys of the expired rows that a sweep found.
	Writes   []kv.Write
	RowBytes int
	Expired  [][]byte

	// startIndex was applied before the fetch started. The evaluator keeps every
	// later effect until the fetch has been evaluated.
	startIndex ids.Index
	// size estimates the calls' share of an entry.
	size   int
	isDone bool
	// isLarge is the calls' class in admission.WriteQueue.
	isLarge bool
}

// ShouldStartFetch reports whether to fetch for the waitingCount admitted
// writes, the oldest of which has waited for waitDuration.
func (p *Pipeline[C]) ShouldStartFetch(waitingCount int, waitDuration time.Duration) bool {
	unevaluatedBytes := p.unevaluatedBytes - p.getLargeBacklogBytes()
	if p.unevaluatedCalls >= maxUnevaluatedCalls || unevaluatedBytes >= min(maxUnevaluatedBytes, 1+int(p.pacer.getLimit()*maxUnevaluatedDuration.Seconds())) {
		return false
	}
	if p.member != nil && p.member.isWaiting && unevaluatedBytes >= MaxFetchBytes {
		return false
	}
	return p.runningCount == 0 ||
		p.runningCount < maxRunningFetches && (waitingCount >= minParallelFetchCalls || waitDuration > slowFetchDuration)
}

// HasLargeBacklog reports whether enough large writes wait for a turn, so that only small ones may be fetched.
func (p *Pipeline[C]) HasLargeBacklog() bool { return p.getLargeBacklogBytes() > 0 }

func (p *Pipeline[C]) isLargeWriteWaiting() bool {
	return p.largeMember != nil && p.largeMember.hasDueTime
}

// getLargeBacklogBytes returns the size of the large writes that wait for a turn, or zero below MaxFetchBytes.
func (p *Pipeline[C]) getLargeBacklogBytes() (byteCount int) {
	if !p.isLargeWriteWaiting() {
		return 0
	}
	for _, f := range p.fetches {
		if f.isLarge {
			byteCount += f.size + f.RowBytes
		}
	}
	if byteCount < MaxFetchBytes {
		return 0
	}
	return byteCount
}

// BeginFetch registers f, whose task must read a state that includes applied.
// size estimates what the calls add to an entry. FinishFetch or CancelFetch must follow.
func (p *Pipeline[C]) BeginFetch(f *Fetch[C], size int, applied ids.Index, now time.Duration) {
	f.size, f.startIndex, f.Expiry = size, applied, now+admission.MaxWait
	f.isLarge = size/max(len(f.Calls), 1) >= admission.MinLargeWriteBytes
	p.fetches = append(p.fetches, f)
	p.runningCount++
	p.unevaluatedCalls += len(f.Calls)
	p.unevaluatedBytes += size
}

// FinishFetch makes f ready for evaluation, and returns the calls that it had no room for.
func (p *Pipeline[C]) FinishFetch(f *Fetch[C]) (unfetched []C) {
	if len(f.Writes)+len(f.Expired) == 0 {
		return p.CancelFetch(f)
	}
	p.markDone(f)
	if unfetched = f.Calls[len(f.Writes):]; len(unfetched) > 0 {
		size := f.size * len(unfetched) / len(f.Calls)
		f.Calls, f.size = f.Calls[:len(f.Writes):len(f.Writes)], f.size-size
		p.unevaluatedCalls -= len(unfetched)
		p.unevaluatedBytes -= size
	}
	return unfetched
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

// GetExecuting returns the number of unanswered calls, and the arrival of the oldest, or now.
// It omits large writes that wait for a turn, because their wait predicts nothing for small ones.
func (p *Pipeline[C]) GetExecuting(now time.Duration) (callCount int, arrival time.Duration) {
	callCount, arrival = p.unevaluatedCalls, now
	for _, f := range p.fetches {
		if f.isLarge && p.isLargeWriteWaiting() {
			callCount -= len(f.Calls)
		} else if len(f.Calls) > 0 {
			arrival = min(arrival, f.Arrival)
		}
	}
	for _, proposal := range p.proposals {
		if len(proposal.Calls) > 0 {
			callCount, arrival = callCount+len(proposal.Calls), min(arrival, proposal.Arrival)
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
	return slices.ContainsFunc(p.fetches, func(f *Fetch[C]) bool { return f.isDone && f.isLarge == isLarge })
}

// measureFetched estimates the fetched writes of one class, and the first of them.
func (p *Pipeline[C]) measureFetched(isLarge bool) (size, writeBytes int) {
	for _, f := range p.fetches {
		if f.isDone && f.isLarge == isLarge {
			size, writeBytes = size+f.size, cmp.Or(writeBytes, f.size/max(len(f.Calls), 1))
		}
	}
	return size, writeBytes
}

func (p *Pipeline[C]) listFetched(maxBytes int) (fetched []*Fetch[C], callCount int) {
	size, admitsLarge := 0, p.member == nil || p.grantee == p.largeMember
	for _, f := range p.fetches {
		if f.isDone && size < maxBytes && (admitsLarge || !f.isLarge) {
			fetched, callCount, size = append(fetched, f), callCount+len(f.Calls), size+f.size
		}
	}
	return fetched, callCount
}
