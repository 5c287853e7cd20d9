package rounds

import (
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
)

const (
	// maxBatchCalls fill an entry well enough, so a busy shard waits for no batch time.
	maxBatchCalls = 128
	// maxForwardedSurplus bounds how many calls it takes to notice that the majority has changed.
	maxForwardedSurplus = 512
)

// Batcher paces the leaders of a node whose requests mostly come through gateways.
//
// Each gateway forwards its round by itself. A leader that served each forward on arrival would make
// an entry, a sync and frames for each. A Batcher is safe for concurrent use. Its fields are set before the first call.
type Batcher[Shard comparable, Call any] struct {
	Runtime env.Runtime
	// Pacer and Cork may be nil. Without a Pacer, nothing waits.
	Pacer *Pacer
	Cork  *Cork
	// Submit takes ownership of calls.
	Submit func(shard Shard, calls []Call)

	mutex sync.Mutex
	// forwardedSurplus is the recent number of forwarded calls, less that of the node's own.
	forwardedSurplus int
	// A timer is set while shards has the keys of calls, in a deterministic order.
	shards []Shard
	calls  map[Shard][]Call
}

// AddCalls takes ownership of calls, and submits them now or at the Pacer's next batch time.
func (b *Batcher[Shard, Call]) AddCalls(shard Shard, calls []Call, isForwarded bool) {
	if due := b.deferCalls(shard, calls, isForwarded); len(due) > 0 {
		b.Submit(shard, due)
	}
}

func (b *Batcher[Shard, Call]) deferCalls(shard Shard, calls []Call, isForwarded bool) (due []Call) {
	if b.Pacer == nil {
		return calls
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isForwarded {
		b.forwardedSurplus = min(b.forwardedSurplus+len(calls), maxForwardedSurplus)
	} else {
		b.forwardedSurplus = max(b.forwardedSurplus-len(calls), -maxForwardedSurplus)
	}
	if b.forwardedSurplus <= 0 || len(calls) >= maxBatchCalls {
		return calls
	}
	if len(b.shards) == 0 {
		delay := b.Pacer.GetBatchDelay(time.UnixMicro(int64(b.Runtime.Now())))
		if delay == 0 {
			return calls
		}
		b.calls = make(map[Shard][]Call)
		b.Runtime.After(delay, b.submitBatches)
	}
	batch, isListed := b.calls[shard]
	if !isListed {
		b.shards = append(b.shards, shard)
	}
	if batch = append(batch, calls...); len(batch) >= maxBatchCalls {
		batch, due = nil, batch
	}
	b.calls[shard] = batch
	return due
}

func (b *Batcher[Shard, Call]) submitBatches() {
	b.mutex.Lock()
	shards, calls := b.shards, b.calls
	b.shards, b.calls = nil, nil
	b.mutex.Unlock()
	b.Cork.BeginTasks(len(shards))
	defer b.Cork.EndTasks(len(shards))
	for _, shard := range shards {
		if len(calls[shard]) > 0 {
			b.Submit(shard, calls[shard])
		}
	}
}
