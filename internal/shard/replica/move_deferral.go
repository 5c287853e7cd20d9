package replica

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage"
)

// compactionDeferral postpones a store's compactions while its shard moves a
// replica. The sender's next round would copy their output again, the learner
// needs its disk to catch up, and the outgoing replica is about to be deleted.
type compactionDeferral struct {
	store  *storage.Store // nil unless its compactions are deferred
	resume func()
}

func (d *compactionDeferral) update(applied *appliedReport) {
	isMoving := applied.Shard.IsMoving()
	if d.store != nil && (!isMoving || d.store != applied.store) {
		d.resume()
		d.store = nil
	}
	if d.store == nil && isMoving {
		d.store, d.resume = applied.store, applied.store.DeferCompactions()
	}
}

// isFlushDeferred reports whether the applier lets its memory table grow. A
// follower that a learner is replacing would flush rows only to delete them, and
// take a contended disk from the node's other shards. It still logs and applies
// every entry, and flushes as usual once its backlog reaches the limit.
func (a *applier) isFlushDeferred() bool {
	learner := findRole(a.Shard, pb.Replica_ROLE_LEARNER)
	return learner != nil && ids.ReplicaID(learner.ReplacesReplicaId) == a.replica.id && !a.replica.View().IsLeader &&
		a.store.Pressure() < 1 && a.shared.isDiskContended()
}
