package replica

import (
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage"
)

// InspectState passes done the applied state, once the log has the entries of every message received so far.
// done runs even if the replica has closed, and must not block.
func (r *Replica) InspectState(done func(statemachine.Applied)) {
	r.queue.Post(func() {
		r.processBatch()
		done(r.applied.Applied)
	})
}

// GetStore returns the replica's store, which may close at any time.
func (r *Replica) GetStore() *storage.Store { return r.store.Load() }
