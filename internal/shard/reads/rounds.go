// Package reads decides when a linearizable read may be served.
//
// Reads wait for a round: one request for the index that covers every write
// acknowledged so far. A leader asks a majority, and a follower asks its leader.
// A read joins only a round that starts after its arrival, and is served once its
// replica has applied that round's index. No clock is trusted.
//
// The package starts no task and sends no message. The type parameter C is its owner's handle for a caller.
package reads

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
)

const (
	// Beyond maxUnconfirmedRounds in flight, a round starts only if it costs no packet.
	maxUnconfirmedRounds = 2
	maxRoundCalls        = 4096
	maxRoundBytes        = 4 << 20
)

// Barrier joins a round like a read. It gets the round's index once that has been applied, or zero if the round failed.
type Barrier func(index ids.Index)

// Rounds holds one replica's reads until they may be served. It is not safe for concurrent use.
type Rounds[C admission.Item] struct {
	// Waiting has the reads for the next round.
	Waiting  *admission.Queue[C]
	barriers []Barrier
	rounds   []*Round[C] // in order of their start
}

// Round is the reads that share one confirmation.
type Round[C any] struct {
	Calls []C
	Start time.Duration

	id       uint64
	index    ids.Index // zero until confirmed
	minIndex ids.Index
	barriers []Barrier
}

// NewRounds charges the waiting reads to pool.
func NewRounds[C admission.Item](pool *budget.Pool) Rounds[C] {
	return Rounds[C]{Waiting: admission.NewQueue[C](pool)}
}

// AddBarrier adds barrier to the next round.
func (r *Rounds[C]) AddBarrier(barrier Barrier) { r.barriers = append(r.barriers, barrier) }

// IsRoundDue reports whether to call StartRound. sharesPackets says that its messages would leave with others.
func (r *Rounds[C]) IsRoundDue(sharesPackets bool) bool {
	if r.Waiting.Len()+len(r.barriers) == 0 {
		return false
	}
	callCount, unconfirmedCount := 0, 0
	for _, round := range r.rounds {
		callCount += len(round.Calls)
		if round.index == 0 {
			unconfirmedCount++
		}
	}
	return (unconfirmedCount < maxUnconfirmedRounds || sharesPackets) && callCount < maxRoundCalls
}

// StartRound precedes the request for a confirmation with a new id. The round's
// index is at least minIndex. It returns the reads whose deadlines have passed.
func (r *Rounds[C]) StartRound(id uint64, minIndex ids.Index, now time.Duration) (expired []C) {
	round := &Round[C]{id: id, Start: now, minIndex: minIndex, barriers: r.barriers}
	round.Calls, _, expired = r.Waiting.Pop(maxRoundCalls, maxRoundBytes, now)
	r.rounds, r.barriers = append(r.rounds, round), nil
	return expired
}

// Confirm takes the answer to the request with id, and reports whether its round is still waiting.
func (r *Rounds[C]) Confirm(id uint64, index ids.Index) bool {
	for _, round := range r.rounds {
		if round.id == id {
			round.index = max(index, round.minIndex)
			return true
		}
	}
	return false
}

// PopApplied ends and returns the oldest round if applied covers its index. Otherwise it returns nil.
func (r *Rounds[C]) PopApplied(applied ids.Index) *Round[C] {
	if len(r.rounds) == 0 || r.rounds[0].index == 0 || r.rounds[0].index > applied {
		return nil
	}
	return r.popRound(r.rounds[0].index)
}

func (r *Rounds[C]) popRound(index ids.Index) *Round[C] {
	round := r.rounds[0]
	r.rounds = slices.Delete(r.rounds, 0, 1)
	for _, barrier := range round.barriers {
		barrier(index)
	}
	return round
}

// AbandonRounds fails the rounds that started before cutoff, and returns their reads.
func (r *Rounds[C]) AbandonRounds(cutoff time.Duration) (calls []C) {
	for r.HasRoundBefore(cutoff) {
		calls = append(calls, r.popRound(0).Calls...)
	}
	return calls
}

// HasRoundBefore reports whether a round that started before cutoff is still waiting.
func (r *Rounds[C]) HasRoundBefore(cutoff time.Duration) bool {
	return len(r.rounds) > 0 && r.rounds[0].Start < cutoff
}

// RemoveCalls removes and returns every read. The barriers stay.
func (r *Rounds[C]) RemoveCalls() (calls []C) {
	for _, round := range r.rounds {
		calls, round.Calls = append(calls, round.Calls...), nil
	}
	return append(calls, r.Waiting.RemoveAll()...)
}

// Clear is RemoveCalls, and also fails every round and barrier.
func (r *Rounds[C]) Clear() []C {
	calls := r.RemoveCalls()
	r.rounds, r.barriers = append(r.rounds, &Round[C]{barriers: r.barriers}), nil
	for len(r.rounds) > 0 {
		r.popRound(0)
	}
	return calls
}

// IsEmpty reports whether nothing is waiting.
func (r *Rounds[C]) IsEmpty() bool { return r.Waiting.Len()+len(r.barriers)+len(r.rounds) == 0 }
