package replica

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage/raftlog"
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
		r.expiredRows.update(r.applied.store, r.shared.Runtime.Now())
		r.applied.store.CollectGarbage(func() { r.applier.queue.Post(r.applier.flush) })
		if r.leader != nil {
			r.leader.sweeper.maintain()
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

// Retention says for which followers a leader keeps log.
type Retention int

// The node chooses by the size of its log and the space on its disk.
const (
	RetainForAll Retention = iota
	// RetainForSnapshots keeps what follows a snapshot until its receiver has
	// caught up. Otherwise a large, busy shard would send snapshots forever.
	RetainForSnapshots
	RetainForNone
)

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

// ReleaseLog truncates the log through index, or as far as is safe.
func (r *Replica) ReleaseLog(index ids.Index, retention Retention) {
	r.post(func() {
		r.reporter.pinsLog.Store(retention != RetainForAll && (r.applied.isFrozen() || r.group.leaderID == 0))
		// A restart rebuilds a pending child at its cutover, whatever its store holds.
		if r.applier.isPending() {
			return
		}
		// If this follower comes to lead, the learner catches up from its log.
		if r.leader == nil && r.applied.Shard.IsMoving() && retention == RetainForAll {
			return
		}
		index = min(index, r.getDurableIndex())
		if r.leader != nil && retention != RetainForNone {
			index = min(index, r.leader.followers.getRetainedIndex(retention))
		}
		if first, _ := r.group.log.FirstIndex(); uint64(index) >= first {
			r.shared.Log.Append(nil, raftlog.Write{Shard: r.shardID, TruncateThrough: index})
		}
	})
}
