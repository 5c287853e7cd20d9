package node

import (
	"cmp"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node/replicagc"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// A replica's catalog record moves through these states:
//
//	              +--> PENDING_FROZEN --+-------+
//	              |                     v       v
//	cutover -> PENDING -> ACTIVE -> FROZEN -> RETIRED
//	snapshot, recovery ->  |  ^
//	                       v  | snapshot, or see reinstatement.go
//	               DAMAGED, REMOVED
//
// A restart opens only the ACTIVE and FROZEN stores. A frozen replica replays its
// cutover, which starts its pending children, and those that are frozen do the
// same. A lineage is so rebuilt oldest first. The child of a merge is never pending; see merges.go.
// RETIRED and REMOVED are tombstones, which shrink but never end; see tombstones.go.

func isTombstone(record *statepb.Catalog) bool {
	return record.State == statepb.Catalog_STATE_RETIRED || record.State == statepb.Catalog_STATE_REMOVED
}

func setState(batch *catalog.Batch, shard ids.ShardID, state statepb.Catalog_State) {
	batch.Edit(shard, func(record *statepb.Catalog) {
		switch {
		case record.Damage == statepb.Catalog_DAMAGE_ROWS:
		case state != statepb.Catalog_STATE_DAMAGED:
			record.Damage = statepb.Catalog_DAMAGE_UNSPECIFIED
		case record.IsPending():
			record.Damage = statepb.Catalog_DAMAGE_PENDING
		default:
			record.Damage = statepb.Catalog_DAMAGE_FILES
		}
		record.State = state
	})
	if record := batch.Get(shard); isTombstone(record) {
		if record.NeededLog != nil {
			batch.RetainLog(shard, record.NeededLog)
			batch.Edit(shard, func(record *statepb.Catalog) { record.NeededLog = nil })
		}
		batch.Write(raftlog.Write{Shard: shard, Clear: true})
	}
}

// retainTombstoneLogs moves the entries that a log of format version 1 has kept under tombstones.
func retainTombstoneLogs(records *catalog.Catalog) {
	for _, shard := range records.Shards() {
		if record := records.Get(shard); isTombstone(record) && record.NeededLog != nil {
			records.Update(nil, func(batch *catalog.Batch) {
				batch.Edit(shard, func(record *statepb.Catalog) { record.NeededLog.Shard = cmp.Or(record.NeededLog.Shard, record.Shard) })
				setState(batch, shard, record.State)
			})
		}
	}
}

func setFrozen(batch *catalog.Batch, shard ids.ShardID) {
	if batch.Get(shard).IsPending() {
		setState(batch, shard, statepb.Catalog_STATE_PENDING_FROZEN)
	} else {
		setState(batch, shard, statepb.Catalog_STATE_FROZEN)
	}
}

// CreateChildren implements replica.LifeCycle.
func (s *replicaSet) CreateChildren(parent ids.ShardID, children []*pb.Shard, commit *statepb.SplitCommit, cutover ids.EntryID, durable func()) []bool {
	needed := make([]bool, len(children))
	s.mu.Lock()
	s.shared.Catalog.Update(func() { s.shared.Runtime.Go(durable) }, func(batch *catalog.Batch) {
		parentRecord := batch.Get(parent)
		setFrozen(batch, parent)
		for index, child := range children {
			if batch.Get(child.ShardID()) == nil {
				batch.Create(&statepb.Catalog{
					State: statepb.Catalog_STATE_PENDING, Shard: child, ParentId: uint64(parent),
					ReplicaId: parentRecord.ReplicaId, Directory: catalog.NameStore(child.ShardID(), 0),
					// An old disk may have created this child before, and voted in it.
					Recovering:         parentRecord.Recovering || uint64(cutover.Index) <= parentRecord.RecoveredThroughIndex,
					MissedCutoverEpoch: batch.GetIdentity().DiskEpoch,
				}, cutover)
			}
			if s.canRebuildLocked(batch.Get(child.ShardID()), cutover.Index) {
				setState(batch, child.ShardID(), statepb.Catalog_STATE_PENDING)
			}
			needed[index] = batch.Get(child.ShardID()).IsPending() && s.running[child.ShardID()] == nil && !s.changing[child.ShardID()]
		}
	})
	s.mu.Unlock()
	for index, child := range children {
		// Requests follow the commit to the appointed leader. A search for it would cost a round trip.
		leader := child.FindReplica(reshard.GetFirstLeader(commit, index))
		s.node.routes.Update(&pb.Route{Shard: child, LeaderNodeId: leader.GetNodeId()})
	}
	return needed
}

// StartChild implements replica.LifeCycle.
func (s *replicaSet) StartChild(options replica.Options) {
	shard := options.State.Shard.ShardID()
	s.mu.Lock()
	defer s.mu.Unlock()
	if record := s.shared.Catalog.Get(shard); record.IsPending() && record.Damage == statepb.Catalog_DAMAGE_ROWS {
		s.shared.Catalog.Update(nil, func(batch *catalog.Batch) { setState(batch, shard, statepb.Catalog_STATE_DAMAGED) })
		s.shared.Runtime.Go(s.abandonOrphanedChildren)
	}
	if !s.shared.Catalog.Get(shard).IsPending() || s.changing[shard] { // removeCorruptReplica changes the record after it releases s.mu.
		endTask, directory := s.beginTaskLocked(), options.Store.Directory()
		options.Store.Close(func() {
			// The staging has released the directory, and a snapshot or a removal may have overtaken the cut.
			if record := s.shared.Catalog.Get(shard); isTombstone(record) || s.shared.Layout.Store(record.Directory) != directory {
				s.removeDirectory(directory)
			}
			endTask()
		})
		return
	}
	// A child that is rebuilt after a restart may have had an election already.
	if s.shared.Log.Group(shard).HardState().Term > options.State.Entry.Term {
		options.FirstLeader = 0
	}
	s.startLocked(options)
	s.node.inheritConfirmation(s.running[shard])
}

// startCreatedReplica ends the change of a shard whose new record is durable. previous is the record that it replaced, or nil.
func (s *replicaSet) startCreatedReplica(previous *statepb.Catalog, options replica.Options) {
	if previous != nil && !isTombstone(previous) && !previous.IsPending() { // StartChild deletes the store of a pending child.
		s.RemoveDirectory(s.shared.Layout.Store(previous.Directory))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	shard := options.State.Shard.ShardID()
	delete(s.changing, shard)
	if s.startLocked(options); previous == nil {
		s.node.inheritConfirmation(s.running[shard])
	}
}

// Retire implements replica.LifeCycle. A frozen child stays pending until its own
// children let it retire, so an ancestor outlasts its pending descendants at any depth.
func (s *replicaSet) Retire(parent *replica.Replica) {
	if s.isNeededByChild(parent.ShardID()) || s.isNeededByMerge(parent) || s.retainForRecovery(s.shared.Catalog.Get(parent.ShardID())) {
		return
	}
	s.recordMissedCutoverEpoch(parent)
	s.destroy(parent, statepb.Catalog_STATE_RETIRED)
}

// recordMissedCutoverEpoch stores a positive result of hasMissedCutover, for when r no longer runs.
func (s *replicaSet) recordMissedCutoverEpoch(r *replica.Replica) {
	shard := r.ShardID()
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		record, epoch := batch.Get(shard), batch.GetIdentity().DiskEpoch
		if s.running[shard] == r && record.MissedCutoverEpoch != epoch && !record.IsFrozen() && hasMissedCutover(batch, shard, r) {
			batch.Edit(shard, func(record *statepb.Catalog) { record.MissedCutoverEpoch = epoch })
		}
	})
}

// IsAbsentFromSuccessors implements replica.LifeCycle.
func (s *replicaSet) IsAbsentFromSuccessors(shard *pb.Shard, node ids.NodeID) bool {
	return replicagc.IsAbsentFromSuccessors(s.node.routes, shard, node)
}

// holdsShardOrAncestor reports whether the node has a store from which it may yet reach shard's cutover.
func (s *replicaSet) holdsShardOrAncestor(shard *pb.Shard) bool {
	return slices.ContainsFunc(s.shared.Catalog.Shards(), func(id ids.ShardID) bool {
		record := s.shared.Catalog.Get(id)
		return !isTombstone(record) && id != ids.SystemShard && id <= shard.ShardID() && record.Shard.Range().Overlaps(shard.Range())
	})
}

// hasMissedCutover reports whether the disk is known to have been current since
// before shard's cutover. That is the test by which CreateChildren spares a child its
// recovery. r is nil unless the replica is running. A frozen one counts, because its children may not run yet.
func hasMissedCutover(batch *catalog.Batch, shard ids.ShardID, r *replica.Replica) bool {
	record := batch.Get(shard)
	if r == nil {
		return record.MissedCutoverEpoch != 0 && record.MissedCutoverEpoch == batch.GetIdentity().DiskEpoch
	}
	return !record.Recovering && r.PrecedesCutover(ids.Index(record.RecoveredThroughIndex))
}

// hasNeverHeldLocked reports whether the node can have neither voted nor acknowledged
// in shard: it has no record of it, and has forgotten nothing since before it existed.
func (s *replicaSet) hasNeverHeldLocked(batch *catalog.Batch, shard *pb.Shard, recorded []ids.ShardID) bool {
	return batch.Get(shard.ShardID()) == nil && slices.ContainsFunc(recorded, func(id ids.ShardID) bool {
		return isAncestor(batch.Get(id).Shard, shard) && hasMissedCutover(batch, id, s.running[id])
	})
}

func isAncestor(ancestor, shard *pb.Shard) bool {
	return ancestor.ShardID() != ids.SystemShard && ancestor.ShardID() < shard.ShardID() && ancestor.Range().Overlaps(shard.Range())
}

// destroy stops r, unless it has stopped already, and records state.
func (s *replicaSet) destroy(r *replica.Replica, state statepb.Catalog_State) bool {
	shard := r.ShardID()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running[shard] != r {
		return false
	}
	delete(s.running, shard)
	delete(s.mergeParents, shard)
	s.sorted, s.changing[shard] = nil, true
	endTask := s.beginTaskLocked()
	r.Close(true, func() {
		s.recordEnd(shard, state, r.DescribeRetainedLog(), endTask)
		s.node.notifyChange()
	})
	return true
}

// recordEnd gives a shard that is marked as changing its last state. A
// tombstone's files are deleted once the record is durable. Of its log, only what retained describes stays.
func (s *replicaSet) recordEnd(shard ids.ShardID, state statepb.Catalog_State, retained *statepb.RetainedLog, done func()) {
	s.shared.Runtime.HitFailpoint("destroy.record.before")
	s.shared.Logger.Info("replica stopped", "shard", shard, "state", state)
	s.shared.Catalog.Update(func() {
		s.shared.Runtime.Go(func() {
			s.shared.Runtime.HitFailpoint("destroy.record.after")
			if record := s.shared.Catalog.Get(shard); isTombstone(record) {
				s.removeDirectory(s.shared.Layout.Store(record.Directory))
			}
			s.shared.Runtime.HitFailpoint("destroy.delete.after")
			s.mu.Lock()
			delete(s.changing, shard)
			s.mu.Unlock()
			done()
		})
	}, func(batch *catalog.Batch) {
		if retained != nil {
			batch.Edit(shard, func(record *statepb.Catalog) { record.NeededLog = retained })
		}
		setState(batch, shard, state)
	})
	s.abandonOrphanedChildren()
}

// removeCorruptReplica forgets a damaged replica, or a child that has not started, that its shard no longer needs.
func (s *replicaSet) removeCorruptReplica(shard ids.ShardID, state statepb.Catalog_State) {
	s.mu.Lock()
	isStopped := s.shared.Catalog.Get(shard).State == statepb.Catalog_STATE_DAMAGED || s.isUnstartedChildLocked(shard)
	if s.closed || s.changing[shard] || !isStopped || s.isNeededByChild(shard) {
		s.mu.Unlock()
		return
	}
	s.changing[shard] = true
	delete(s.damageReports, shard)
	endTask := s.beginTaskLocked()
	s.mu.Unlock()
	s.recordEnd(shard, state, nil, endTask)
}

// abandonOrphanedChildren marks as damaged each child that waits for a
// parent that is gone. A child has a higher ID than its parent, so one pass reaches every depth.
func (s *replicaSet) abandonOrphanedChildren() {
	s.mu.Lock()
	defer s.mu.Unlock()
	shards := s.shared.Catalog.Shards()
	s.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		for _, shard := range shards {
			record := batch.Get(shard)
			if record.IsPending() && s.running[shard] == nil && !s.changing[shard] &&
				!batch.Get(ids.ShardID(record.ParentId)).IsFrozen() {
				setState(batch, shard, statepb.Catalog_STATE_DAMAGED)
			}
		}
	})
}

// RemoveDirectory implements replica.LifeCycle.
func (s *replicaSet) RemoveDirectory(path string) {
	s.shared.Runtime.Go(func() { s.removeDirectory(path) })
}

func (s *replicaSet) removeDirectory(path string) {
	if err := s.shared.FS.RemoveAll(path); err != nil {
		s.shared.Logger.Warn("cannot delete store; the next start will", "directory", path, "error", err)
	}
}
