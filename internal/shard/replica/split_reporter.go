package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/split"
)

// splitReporter is every replica's part in a split, on the Raft queue. It
// enforces the buffer's disk cap, reports progress to the leader, and retires
// the frozen parent.
type splitReporter struct {
	replica *Replica
	staging *split.Staging // the one that meter measures
	meter   split.Meter

	// hasChildren is set once the record that created the children is durable.
	hasChildren bool
	// cutOver holds the other members that have reported the same.
	cutOver map[ids.ReplicaID]bool
	// withoutAncestor holds the members that can no longer reach the cutover. Unlike cutOver, it counts toward no majority.
	withoutAncestor []ids.ReplicaID
	frozenTicks     int
	// isRetired is set once another member has retired the shard.
	isRetired bool
	// pinsLog is set while the replica holds up the release of a log that is too large. Any task may read it.
	pinsLog atomic.Bool
	// reservedBytes is what the split reservedSplitID has yet to write to the disk; see GetReservedDiskBytes.
	reservedBytes   atomic.Int64
	reservedSplitID atomic.Uint64

	// readyMergeID is the merge for whose cutover the replica is ready, or zero. Any task may read it.
	readyMergeID atomic.Uint64
	// mergeBacklogBytes is the size of the memory tables while that merge must wait for their flush, or zero. Any task may read it.
	mergeBacklogBytes atomic.Int64
	// committedMergeID is a merge that the left parent has committed.
	committedMergeID uint64
	// previousCommit is the commit index at the last tick of a merge.
	previousCommit ids.Index
}

func (s *splitReporter) tick() {
	r := s.replica
	switch {
	case s.isRetired:
		r.shared.LifeCycle.Retire(r)
	case s.hasChildren && r.applied.IsFrozen(): // the record can be durable before the applier reports its batch
		s.tickFrozen()
	case r.applied.Split.IsMerge() && r.applied.IsFrozen():
		r.sendToRightParent(r.applied.Split)
		s.checkMergedChild()
	case r.applied.Split.HasRightParent(r.shardID):
		s.prepareMerge()
	case reshard.IsRunning(r.applied.Split):
		progress := s.measure()
		if r.leader != nil {
			r.leader.coordinator.receive(r.id, progress)
		} else if r.group.leaderID != 0 {
			s.send(r.group.leaderID, progress)
		}
	}
}

func (s *splitReporter) send(to ids.ReplicaID, progress *pb.SplitProgress) {
	report := &peerpb.SplitReport{SplitId: s.replica.applied.Split.Id, Progress: progress}
	if progress.Phase == pb.SplitPhase_SPLIT_PHASE_CUT_OVER {
		report.FrozenShard = s.replica.applied.Shard
	}
	s.replica.group.send(to, &peerpb.ReplicaMessage{SplitReport: report})
}

func (s *splitReporter) measure() *pb.SplitProgress {
	r := s.replica
	// Without a staging, the replica is about to start one, or to replay the cutover.
	report := &pb.SplitProgress{Phase: pb.SplitPhase_SPLIT_PHASE_CUT}
	if r.applied.Split.IsMerge() {
		report = s.measureMerge()
	} else if staging := r.applied.staging; staging != nil {
		if staging != s.staging {
			s.staging, s.meter = staging, split.Meter{}
		}
		progress, diskCap := staging.Progress(), r.shared.Config.SplitBufferDiskBytes
		if progress.IsDeferred && (r.leader == nil || !r.leader.coordinator.canDeferCut()) {
			staging.Start()
		}
		// The log that could refill the memory table counts as buffer too.
		progress.DiskBytes += r.group.log.BytesAfter(r.getDurableIndex())
		raiseTo(&r.shared.Counters.PeakBufferMemoryBytes, progress.MemoryBytes)
		raiseTo(&r.shared.Counters.PeakBufferDiskBytes, progress.DiskBytes)
		var err error
		switch {
		case progress.Stage == split.StageFailed:
			s.setReservedBytes(0)
		case progress.DiskBytes > diskCap:
			err = fmt.Errorf("the change buffer reached its disk cap of %d bytes", diskCap)
		case r.shared.isDiskFull():
			err = errors.New("the disk is full")
		default:
			err = s.reserveSpace(progress)
		}
		if err != nil {
			staging.Drop(err)
			progress = staging.Progress() // One report of readiness could commit the split.
		}
		report = s.meter.Report(progress, r.shared.Runtime.Elapsed(), diskCap)
	}
	report.NodeId, report.AppliedIndex = uint64(r.shared.NodeID), uint64(r.applied.Entry.Index)
	return report
}

// reserveSpace renews reservedBytes, or releases it and returns why. Of two
// splits that fit only alone, exactly one therefore continues on this node.
func (s *splitReporter) reserveSpace(progress split.Progress) error {
	r := s.replica
	cut, childCount := r.applied.Split.Cut, len(r.applied.Split.ListChildIDs())
	copyBytes := max(min(progress.CutTotalBytes, r.applied.store.EstimateLiveBytes())-progress.CutBytes, 0)
	r.shared.splitSpaceMutex.Lock()
	defer r.shared.splitSpaceMutex.Unlock()
	if err := r.checkSplitSpace(cut, childCount, copyBytes); err != nil {
		s.setReservedBytes(0)
		return err
	}
	s.setReservedBytes(copyBytes + r.estimateRetryCopyBytes(cut, childCount))
	return nil
}

func (s *splitReporter) setReservedBytes(byteCount int64) {
	s.reservedBytes.Store(byteCount)
	s.reservedSplitID.Store(s.replica.applied.Split.GetId())
}

// GetReservedDiskBytes returns what the replica's split, or the first flushes of its children, have yet to write.
func (r *Replica) GetReservedDiskBytes() int64 {
	view := r.View()
	if !view.IsFrozen && !reshard.IsRunning(view.Split) || view.Split.GetId() != r.reporter.reservedSplitID.Load() {
		return 0
	}
	return r.reporter.reservedBytes.Load()
}

// estimateRetryCopyBytes takes the retry table's size in memory for each copy, which is usually half as large or less.
// A copy cut writes the parent's state into each child, at any cluster version.
func (r *Replica) estimateRetryCopyBytes(cut pb.Cut, childCount int) int64 {
	if cut != pb.Cut_CUT_COPY && r.shared.Host.GetClusterVersion().Allows(ids.FeatureStateParts) {
		childCount = min(childCount, 1)
	}
	return int64(childCount) * int64(r.applied.retryBytes)
}

// checkSplitSpace returns an error unless the disk keeps its reserve beside copyBytes,
// the retry results of childCount children, and what the node's other splits have reserved.
func (r *Replica) checkSplitSpace(cut pb.Cut, childCount int, copyBytes int64) error {
	retryBytes, otherBytes := r.estimateRetryCopyBytes(cut, childCount), r.shared.Host.SumReservedDiskBytes(r.shardID)
	neededBytes := r.shared.Config.DiskReserveBytes + copyBytes + retryBytes + otherBytes
	if freeBytes := r.shared.Host.GetResourceSignals().DiskFreeBytes; freeBytes < neededBytes {
		return fmt.Errorf("the split needs %d bytes of disk, and node %d has %d; "+
			"the retry results of its %d children account for %d, and other splits for %d",
			neededBytes, r.shared.NodeID, freeBytes, childCount, retryBytes, otherBytes)
	}
	return nil
}

// tickFrozen keeps the parent serving its log to members that have not reached
// the cutover, and that a child still lists. After a timeout they must take
// snapshots of the children, which is safe only once a majority has created those.
func (s *splitReporter) tickFrozen() {
	r := s.replica
	unflushed := slices.DeleteFunc(r.applied.Split.ListChildIDs(), func(child ids.ShardID) bool {
		return r.shared.Catalog.Get(child).GetState() != statepb.Catalog_STATE_PENDING
	})
	// The first flushes write the same after either cut.
	s.setReservedBytes(r.estimateRetryCopyBytes(pb.Cut_CUT_LINK, len(unflushed)))
	members := r.applied.Shard.Replicas
	for _, member := range members {
		if member.ReplicaID() != r.id && s.frozenTicks%heartbeatTicks == 0 {
			s.send(member.ReplicaID(), &pb.SplitProgress{Phase: pb.SplitPhase_SPLIT_PHASE_CUT_OVER})
		}
	}
	s.frozenTicks++
	isAwaited := func(member *pb.Replica) bool {
		id := member.ReplicaID()
		return id != r.id && !s.cutOver[id] && !slices.Contains(s.withoutAncestor, id) &&
			!r.shared.LifeCycle.IsAbsentFromSuccessors(r.applied.Shard, member.NodeID())
	}
	isOverdue := s.frozenTicks >= int(r.GetRetireTimeout()/TickInterval) || !slices.ContainsFunc(members, isAwaited)
	if count := 1 + len(s.cutOver); count == len(members) || isOverdue && count > len(members)/2 {
		r.shared.LifeCycle.Retire(r)
	}
}

func (s *splitReporter) stopAwaitingMember(member ids.ReplicaID) {
	if !slices.Contains(s.withoutAncestor, member) {
		s.withoutAncestor = append(s.withoutAncestor, member)
	}
}

// GetRetireTimeout returns how long the replica stays, once its shard has split, for
// a cutover that spares a member whole snapshots. It does not stay at the cost of the node's disk.
func (r *Replica) GetRetireTimeout() time.Duration {
	if r.reporter.pinsLog.Load() {
		return 0
	}
	return r.shared.Config.RetireTimeout
}

// PrecedesCutover reports whether the shard's cutover, if it has one, comes after index.
func (r *Replica) PrecedesCutover(index ids.Index) bool {
	snapshot, err := r.openSnapshot(r.store.Load())
	if err != nil { // A frozen replica knows its cutover's index. Any other has zero.
		return ids.Index(r.applier.frozenIndex.Load()) > index
	}
	defer snapshot.Close()
	return snapshot.Mark().Index >= index
}

func (s *splitReporter) receive(sender ids.ReplicaID, report *peerpb.SplitReport) {
	r := s.replica
	if report.Progress.GetPhase() == pb.SplitPhase_SPLIT_PHASE_CUT_OVER {
		if s.cutOver == nil {
			s.cutOver = make(map[ids.ReplicaID]bool)
		}
		s.cutOver[sender] = true
		r.wake()
	} else if r.leader != nil && report.SplitId == r.applied.Split.GetId() {
		r.leader.coordinator.receive(sender, report.Progress)
	}
}
