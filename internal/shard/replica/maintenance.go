package replica

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// MaintenanceInterval is the period of Replica.Maintain.
const MaintenanceInterval = 10 * time.Second

// idleFlushBytes is the most unflushed log that an idle replica keeps in memory.
const idleFlushBytes = 1 << 20

// idleRetryBytes is the most that an idle shard keeps of expired retry results.
const idleRetryBytes = 64 << 10

// Maintain does the work that even a quiescent replica has.
func (r *Replica) Maintain() {
	r.post(func() {
		if !r.NeedsTicks() && r.group.log.BytesAfter(r.getDurableIndex()) > idleFlushBytes {
			r.applier.queue.Post(r.applier.flush)
		}
		r.applier.queue.Post(r.applier.flushExpiredResults)
		if !r.applier.isPending() { // Otherwise the inherited rows are not in the files yet.
			r.expiredRows.coverStoredRows(r.applied.store, r.applied.LatestExpiry != 0)
		}
		r.expiredRows.update(r.applied.store, r.shared.Runtime.Now())
		r.sweepSchedule.update(r.shared.Runtime, r.shared.Config.SweepInterval, r.applied.store.DiskBytes(), r.leader != nil)
		r.applied.store.CollectGarbage(func() { r.applier.queue.Post(r.applier.flush) })
		r.renewWatchHold(0)
		if r.leader != nil {
			r.leader.sweeper.maintain()
			r.leader.lease.maintain()
			r.leader.load.considerSize()
			if r.quiescent.Load() && r.applied.retryBytes > idleRetryBytes {
				r.wake()
				r.leader.writes.RequestEntry() // only log time expires results
			}
		}
	})
}

// getDurableIndex returns the index through which a restart needs no log.
func (r *Replica) getDurableIndex() ids.Index {
	return min(r.applied.store.DurableIndex(), r.applied.Entry.Index)
}

// FlushThrough starts to make the store durable through index.
func (r *Replica) FlushThrough(index ids.Index) {
	r.post(func() {
		if !r.applier.isPending() && r.getDurableIndex() < index {
			r.applier.queue.Post(func() { r.applier.flushThrough(index) })
		}
	})
}

// GetStoreBytes returns the size of the replica's store.
func (r *Replica) GetStoreBytes() int64 { return r.store.Load().DiskBytes() }

// GetStorageUrgency returns the urgency of the store's flushes and compactions.
func (r *Replica) GetStorageUrgency() float64 { return r.store.Load().GetUrgency() }
