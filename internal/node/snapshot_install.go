package node

import (
	"errors"
	"fmt"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/snapshot"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

var errCannotCreate = errors.New("the node cannot create the replica now")

// canCreateLocked reports whether a snapshot may create the given replica.
func (s *replicaSet) canCreateLocked(shard ids.ShardID, id ids.ReplicaID) bool {
	if s.closed || s.running[shard] != nil || s.changing[shard] {
		return false
	}
	switch record := s.shared.Catalog.Get(shard); record.GetState() {
	case statepb.Catalog_STATE_UNSPECIFIED:
		return true
	case statepb.Catalog_STATE_DAMAGED:
		return uint64(id) >= record.ReplicaId
	case statepb.Catalog_STATE_PENDING: // A child that has failed may do so again. The first of the cut and the snapshot to finish starts it.
		return uint64(id) >= record.ReplicaId && s.damageReports[shard] != nil
	case statepb.Catalog_STATE_REMOVED:
		return uint64(id) > record.ReplicaId
	default:
		return false
	}
}

// wouldDropNewerLog reports whether a store at index is older than the start of
// the local log, and so would replace writes that this node acknowledged. Only
// a leader of their term, or of a later one, is sure to have them too.
func (s *replicaSet) wouldDropNewerLog(offer *peerpb.SnapshotOffer, index ids.Index) bool {
	shard := offer.Shard.ShardID()
	return s.precedesLog(shard, index) && ids.Term(offer.LeaderTerm) < s.shared.Log.Group(shard).LastEntry().Term
}

// precedesLog reports whether the local log has been truncated past index.
func (s *replicaSet) precedesLog(shard ids.ShardID, index ids.Index) bool {
	first, _ := s.shared.Log.Group(shard).FirstIndex()
	return uint64(index)+1 < first
}

func (s *replicaSet) checkOffer(offer *peerpb.SnapshotOffer) error {
	shard, id := offer.Shard.ShardID(), ids.ReplicaID(offer.ToReplicaId)
	if err := s.checkSnapshotSpace(offer); err != nil {
		return err
	}
	// Repairing a replica that the node already holds adds no lasting store.
	if record := s.shared.Catalog.Get(shard); record == nil || isTombstone(record) {
		// The offered snapshot already counts as incoming.
		if err := s.shared.Host.CheckOpenFileLimit(0); err != nil {
			s.shared.Logger.Warn("refusing a replica", "shard", shard, "error", err)
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.running[shard]; r != nil && r.ID() == id && offer.LeaderTerm != 0 {
		return nil
	}
	if !s.canCreateLocked(shard, id) {
		return errCannotCreate
	}
	if offer.Index != 0 && s.wouldDropNewerLog(offer, ids.Index(offer.Index)) {
		return fmt.Errorf("the snapshot at index %d precedes the log of node %d", offer.Index, s.shared.NodeID)
	}
	// An ancestor that still hears from its leader will create the shard for
	// free. One that does not is no obstacle, because stores share no keys.
	// A merge changes the replica IDs of its right parent, so any ancestor of a voter counts.
	for _, r := range s.listLocked() {
		view := r.View()
		if isAncestor(view.Shard, offer.Shard) && (r.ID() == id || offer.Shard.FindReplica(id).IsVoter()) && s.isApproachingCutover(view) {
			r.Wake()
			return fmt.Errorf("shard %d will create the replica when it splits", r.ShardID())
		}
	}
	if s.willMergeIntoLocked(shard, id) {
		return fmt.Errorf("node %d will create the replica from the two parents of its merge", s.shared.NodeID)
	}
	s.postponeReinstatementLocked(offer)
	return nil
}

// install hands a received store to its replica, or creates the replica.
func (s *replicaSet) install(from ids.NodeID, offer *peerpb.SnapshotOffer, name string, done func(error)) {
	store, err := s.shared.Engine.OpenExport(s.shared.Layout.Store(name), snapshot.ListFileNames(offer))
	if err != nil {
		done(err)
		return
	}
	finish := func(err error) {
		if err == nil {
			done(nil)
		} else {
			store.Close(func() { done(err) })
		}
	}
	shard, id := offer.Shard.ShardID(), ids.ReplicaID(offer.ToReplicaId)
	state, err := statemachine.LoadState(store)
	if err == nil && (state.Shard.ShardID() != shard || state.Shard.FindReplica(id).NodeID() != s.shared.NodeID) {
		err = fmt.Errorf("the snapshot does not list replica %d of shard %d", id, shard)
	}
	// The sender credits the replica with the offered index.
	if err == nil && uint64(state.Entry.Index) < offer.Index {
		err = fmt.Errorf("the snapshot holds index %d, but was offered at index %d", state.Entry.Index, offer.Index)
	}
	if err != nil {
		finish(err)
		return
	}
	installation := &replica.Installation{From: from, Offer: offer, Name: name, Store: store, State: state}
	s.shared.Runtime.HitFailpoint("snapshot.install.before")
	if r := s.get(shard); r != nil && r.ID() == id {
		r.Install(installation, finish)
	} else if !s.create(installation, id, func() { finish(nil) }) {
		finish(errCannotCreate)
	}
}

// keepsRaftState reports whether record is that of the damaged or pending replica id, and a snapshot at index
// leaves it its term, its vote and every entry that can commit. A release that
// records no Damage may have marked the store because the log had lost entries.
func (s *replicaSet) keepsRaftState(record *statepb.Catalog, id ids.ReplicaID, index ids.Index) bool {
	return record.GetReplicaId() == uint64(id) && (record.IsPending() || record.Damage != statepb.Catalog_DAMAGE_UNSPECIFIED) &&
		!s.precedesLog(record.Shard.ShardID(), index)
}

// create starts a replica from a snapshot. It starts as recovering if
// the node may have held and forgotten it.
func (s *replicaSet) create(installation *replica.Installation, id ids.ReplicaID, done func()) bool {
	state := installation.State
	shard := state.Shard.ShardID()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.canCreateLocked(shard, id) || s.wouldDropNewerLog(installation.Offer, state.Entry.Index) {
		return false
	}
	s.shared.Logger.Info("creating replica from a snapshot", "shard", shard, "index", state.Entry.Index)
	s.changing[shard] = true
	previous, recorded := s.shared.Catalog.Get(shard), s.shared.Catalog.Shards()
	onDurable := func() {
		s.shared.Runtime.HitFailpoint("snapshot.install.after")
		s.startCreatedReplica(previous, replica.Options{Store: installation.Store, State: state})
		done()
	}
	s.shared.Catalog.Update(func() { s.shared.Runtime.Go(onDurable) }, func(batch *catalog.Batch) {
		record := &statepb.Catalog{
			State: statepb.Catalog_STATE_ACTIVE, Shard: state.Shard, ReplicaId: uint64(id),
			Directory: installation.Name, Recovering: !s.hasNeverHeldLocked(batch, state.Shard, recorded),
			MissedCutoverEpoch: batch.GetIdentity().DiskEpoch, // Create clears that of a recovering replica.
		}
		if old := batch.Get(shard); s.keepsRaftState(old, id, state.Entry.Index) {
			record.Recovering, record.VoteFloorTerm, record.RecoveredThroughIndex = old.Recovering, old.VoteFloorTerm, old.RecoveredThroughIndex
			record.MissedCutoverEpoch, record.LedTerm = old.MissedCutoverEpoch, old.LedTerm
		}
		batch.Create(record, state.Entry)
	})
	return true
}
