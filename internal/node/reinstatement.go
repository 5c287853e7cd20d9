package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// A fault that looks like damage may end, and may have stopped every replica of a
// shard, so that none can send a snapshot. A damaged replica is therefore reinstated
// once its files verify, provided that its log still continues from them. To Raft,
// that is a restart: the term, the vote and every acknowledged entry are in place.
//
// A child that stopped before its first flush is reinstated by its parent, which
// replays the cutover. See journal/bug-loss-3-irreversible-damage.md.

const (
	minInspectionDelay = time.Second
	maxInspectionDelay = 8 * time.Second
	// The delay is also at least inspectionIdleFactor times the duration of the last inspection, up to maxInspectionIdleTime.
	inspectionIdleFactor  = 10
	maxInspectionIdleTime = time.Minute

	writeProbeBytes = 64 << 10
)

// damageReport is what the process knows of a damaged replica. replicaSet.mu guards it.
type damageReport struct {
	// cause stopped the replica, or failed its last inspection.
	cause error
	// isFailing means that stopFailingReplica stopped it, without evidence of damage.
	isFailing bool
	// Until snapshotDeadline, a failing store is not inspected.
	snapshotDeadline time.Duration
	// missingMembers have said that they have no store either.
	missingMembers      map[ids.ReplicaID]bool
	isInspecting        bool
	nextTime, nextDelay time.Duration
	// Until discardDeadline, a snapshot waits for the space of the store.
	discardDeadline time.Duration
}

func (s *replicaSet) getDamageReportLocked(shard ids.ShardID) *damageReport {
	if s.damageReports[shard] == nil {
		s.damageReports[shard] = &damageReport{missingMembers: map[ids.ReplicaID]bool{}, nextDelay: minInspectionDelay}
	}
	return s.damageReports[shard]
}

// describeStoppedReplica says why record's replica does not run. A record changes before its replica starts, and after it stops.
func (s *replicaSet) describeStoppedReplica(record *statepb.Catalog) string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	description := fmt.Sprintf("the store on node %d is corrupt or unreadable, and waits for a snapshot", s.shared.NodeID)
	if report := s.damageReports[record.Shard.ShardID()]; report != nil && report.cause != nil {
		if report.isFailing {
			description = fmt.Sprintf("the store on node %d kept failing, and waits for a snapshot", s.shared.NodeID)
		}
		description += fmt.Sprintf(": %.300q", report.cause)
	} else if record.State != statepb.Catalog_STATE_DAMAGED {
		return fmt.Sprintf("the replica on node %d is starting or stopping", s.shared.NodeID)
	}
	return description
}

// isProvedByChecksums reports whether the store is right if its files verify. Releases that record
// no Damage also marked a child that differs from its parent. Such a child is trusted
// only if a majority has no store, which real damage to one replica does not explain.
func isProvedByChecksums(record *statepb.Catalog, report *damageReport) bool {
	if record.Damage != statepb.Catalog_DAMAGE_UNSPECIFIED || record.ParentId == 0 {
		return record.Damage != statepb.Catalog_DAMAGE_ROWS
	}
	return raftgroup.HasQuorum(record.Shard, func(member *pb.Replica) bool {
		return member.ReplicaId == record.ReplicaId || report.missingMembers[member.ReplicaID()]
	})
}

// inspectIfDue starts an attempt to reinstate a damaged replica.
func (s *replicaSet) inspectIfDue(record *statepb.Catalog) {
	s.mu.Lock()
	defer s.mu.Unlock()
	report, startTime := s.getDamageReportLocked(record.Shard.ShardID()), s.shared.Runtime.Elapsed()
	isDue := startTime >= max(report.nextTime, report.snapshotDeadline)
	if !s.isUnchangedLocked(record) || report.isInspecting || !isDue || s.inspectionCount == maxParallelStores {
		return
	}
	s.inspectionCount++
	report.isInspecting = true
	isProved, endTask := isProvedByChecksums(record, report), s.beginTaskLocked()
	s.shared.Runtime.Go(func() {
		defer endTask()
		var err error
		if isProved {
			err = s.reinstateReplica(record)
		}
		s.restartParentIfNeeded(record.Shard.ShardID())

		s.mu.Lock()
		defer s.mu.Unlock()
		now := s.shared.Runtime.Elapsed()
		s.inspectionCount--
		report.isInspecting, report.cause = false, cmp.Or(err, report.cause)
		report.nextTime = now + max(report.nextDelay, min(inspectionIdleFactor*(now-startTime), maxInspectionIdleTime))
		report.nextDelay = min(2*report.nextDelay, maxInspectionDelay)
	})
}

// isUnchangedLocked reports whether record is still that of its shard, and no other task is about to replace it.
func (s *replicaSet) isUnchangedLocked(record *statepb.Catalog) bool {
	shard := record.Shard.ShardID()
	return !s.closed && !s.changing[shard] && s.shared.Catalog.Get(shard) == record
}

// reinstateReplica blocks. It changes no file until all have verified, and until then a snapshot may replace them.
func (s *replicaSet) reinstateReplica(record *statepb.Catalog) error {
	shard, directory := record.Shard.ShardID(), s.shared.Layout.Store(record.Directory)
	mark, err := s.shared.Engine.ReadMark(directory)
	if err != nil {
		return err
	}
	if _, err := s.shared.Log.Group(shard).Term(uint64(mark.Index)); err != nil {
		return fmt.Errorf("%w: it holds index %d", errStoreMismatch, mark.Index)
	}
	if s.shared.Log.HasDamagedSegment() {
		if err := s.shared.Log.Group(shard).VerifyEntries(mark.Index); err != nil {
			return err
		}
	}
	if err := s.shared.Engine.VerifyDirectory(directory, func() (isCanceled bool) {
		s.mu.RLock()
		defer s.mu.RUnlock()
		return !s.isUnchangedLocked(record)
	}); err != nil {
		return err
	}
	s.shared.Runtime.HitFailpoint("reinstate.before")

	s.mu.Lock()
	if !s.isUnchangedLocked(record) {
		s.mu.Unlock()
		return nil
	}
	s.changing[shard] = true // also keeps the log from being released
	s.mu.Unlock()
	var options replica.Options
	if err = s.checkWritable(directory); err == nil {
		options, err = s.node.openStore(record, options)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.changing, shard)
	if err != nil {
		return err
	}
	state := statepb.Catalog_STATE_ACTIVE
	if len(s.listChildRecords(shard)) > 0 {
		state = statepb.Catalog_STATE_FROZEN
	}
	s.shared.Catalog.Update(nil, func(batch *catalog.Batch) { setState(batch, shard, state) })
	s.shared.Logger.Warn("store has verified, and returns to service", "shard", shard, "index", options.State.Entry.Index)
	s.startLocked(options)
	return nil
}

// checkWritable writes and removes a file in directory, because each open that fails at a write leaves a partial MANIFEST.
func (s *replicaSet) checkWritable(directory string) error {
	path := s.shared.FS.PathJoin(directory, "write-probe")
	return cmp.Or(diskio.WriteFile(s.shared.FS, path, make([]byte, writeProbeBytes), vfs.WriteCategoryUnspecified), s.shared.FS.Remove(path))
}

func (s *replicaSet) listChildRecords(parent ids.ShardID) (children []*statepb.Catalog) {
	for _, shard := range s.shared.Catalog.Shards() {
		if record := s.shared.Catalog.Get(shard); ids.ShardID(record.ParentId) == parent {
			children = append(children, record)
		}
	}
	return children
}

// mayNeedParent reports whether record is that of a damaged child whose own files may lack its inherited rows.
func mayNeedParent(record *statepb.Catalog) bool {
	return record.State == statepb.Catalog_STATE_DAMAGED && record.ParentId != 0 &&
		(record.Damage == statepb.Catalog_DAMAGE_PENDING || record.Damage == statepb.Catalog_DAMAGE_UNSPECIFIED)
}

// isNeededByChild reports whether the parent's store and log may be the node's only copy of a child's rows.
func (s *replicaSet) isNeededByChild(parent ids.ShardID) bool {
	return slices.ContainsFunc(s.listChildRecords(parent), func(child *statepb.Catalog) bool {
		return child.IsPending() || mayNeedParent(child)
	})
}

// canRebuildLocked reports whether the parent's rows at cutover and the child's log give all of a damaged child's rows.
func (s *replicaSet) canRebuildLocked(child *statepb.Catalog, cutover ids.Index) bool {
	shard := child.Shard.ShardID()
	first, _ := s.shared.Log.Group(shard).FirstIndex()
	return mayNeedParent(child) && !s.changing[shard] && first == uint64(cutover)+1
}

// restartParentIfNeeded stops a frozen parent that can rebuild the child. Its own
// reinstatement then verifies the files that the child will share, and replays the cutover.
func (s *replicaSet) restartParentIfNeeded(child ids.ShardID) {
	s.mu.RLock()
	record := s.shared.Catalog.Get(child)
	parent := s.running[ids.ShardID(record.ParentId)]
	isNeeded := parent != nil && parent.View().IsFrozen && s.canRebuildLocked(record, ids.Index(parent.View().Split.GetEndIndex()))
	s.mu.RUnlock()
	if isNeeded {
		s.shared.Logger.Warn("restarting a frozen parent to rebuild its child", "shard", parent.ShardID(), "child", child)
		s.destroy(parent, statepb.Catalog_STATE_DAMAGED)
	}
}
