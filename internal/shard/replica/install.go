package replica

import (
	"errors"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

var errSnapshotIgnored = errors.New("the replica does not need the snapshot, or cannot take it now")

// Installation is a received snapshot, durable and open.
type Installation struct {
	From  ids.NodeID
	Offer *peerpb.SnapshotOffer
	// Name is the name of the store's directory.
	Name  string
	Store *storage.Store
	State *statemachine.State

	onDurable func()
}

// Install offers a snapshot to Raft. Unless done gets an error, the replica
// has taken ownership of the store, and a restart finds it: the leader takes
// that result for an acknowledgement of the snapshot's index.
func (r *Replica) Install(installation *Installation, done func(error)) {
	installation.onDurable = func() { done(nil) }
	r.queue.Post(func() {
		sender := ids.ReplicaID(installation.Offer.FromReplicaId)
		message := raftgroup.DecodeMessage(sender, r.id, &peerpb.Raft{Type: int32(raftpb.MsgSnap), Term: installation.Offer.LeaderTerm})
		if r.closed || installation.Offer.LeaderTerm == 0 || !r.checkSnapshotMatches(installation) || !r.recovery.permitMessage(message) {
			done(errSnapshotIgnored)
			return
		}
		r.wake()
		r.group.nodes[sender], r.group.incoming = installation.From, installation
		r.group.raft.OfferSnapshot(message, installation.State.DescribeForRaft())
		r.group.processReady()
		if r.group.incoming != nil {
			r.group.incoming = nil
			done(errSnapshotIgnored)
		}
	})
}

// installSnapshot switches the store and resets the log in one record, with
// the rest of write. The old store stays on disk until that is durable.
func (r *Replica) installSnapshot(installation *Installation, write raftlog.Write, synced func()) {
	state := installation.State
	r.logger.Info("installing snapshot", "index", state.Entry.Index)
	oldDirectory := r.shared.Layout.Store(r.shared.Catalog.Get(r.shardID).Directory)
	r.seeder.cancelTransfers()
	var stepCount atomic.Int32
	removeOldStore := func() {
		if stepCount.Add(1) == 2 {
			r.shared.LifeCycle.RemoveDirectory(oldDirectory)
		}
	}

	write.Reset = &state.Entry
	r.shared.Catalog.Update(func() { synced(); installation.onDurable(); removeOldStore() }, func(batch *catalog.Batch) {
		batch.Edit(r.shardID, func(record *statepb.Catalog) {
			record.Directory = installation.Name
			record.MarkDurable()
		})
		batch.RetainLog(r.shardID, r.describeNeededLog(&r.applied.Applied))
		batch.Write(write)
	})
	r.group.log.SetTruncatedChecksum(state.Entry, state.EntryChecksum)
	r.applied = appliedReport{Applied: state.Applied, store: installation.Store}
	r.group.raft.SetApplied(state.DescribeForRaft(), nil)
	r.store.Store(installation.Store)
	r.applier.install(installation.Store, state, removeOldStore)
}
