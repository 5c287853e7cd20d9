package replica

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/merge"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

// MergeParent is a replica that has frozen for a merge.
type MergeParent struct {
	merge.Parent
	Replica *Replica
	// FirstLeaderNode is the node that the commit entry names.
	FirstLeaderNode ids.NodeID
}

// enterMergeState does the local work of the transition that control caused.
func (a *applier) enterMergeState(control *statepb.Control) {
	r := a.replica
	logger := r.logger.With("merge", a.Split.Id, "index", a.Entry.Index)
	switch a.Split.State {
	case pb.Split_STATE_RUNNING:
		logger.Info("merge began", "left", a.Split.Parents[0].Id, "right", a.Split.Parents[1].Id, "child", a.Split.LeftId)
		a.shared.Runtime.HitFailpoint("merge.begin.after")
	case pb.Split_STATE_ABORTED:
		logger.Warn("merge aborted", "reason", a.Split.AbortReason)
		a.shared.Runtime.HitFailpoint("merge.abort.after")
	case pb.Split_STATE_COMPLETED:
		logger.Info("froze for a merge", "child", a.Split.LeftId)
		a.shared.Runtime.HitFailpoint("merge.freeze.before")
		a.shared.LifeCycle.FreezeForMerge(r.shardID)
		r.sendToRightParent(a.Split)
		parent := &MergeParent{
			Parent:  merge.Parent{Store: a.store, State: &statemachine.State{Applied: a.Applied, Retries: a.retries.Clone()}},
			Replica: r, FirstLeaderNode: a.Shard.FindReplica(reshard.GetFirstLeader(control.GetSplitCommit(), 0)).NodeID(),
		}
		a.shared.Runtime.HitFailpoint("merge.freeze.after")
		a.shared.LifeCycle.OfferMergeParent(parent)
	}
}

// flushBeforeMerge precedes a merge's commit entry. A parent keeps its memory tables until the child has a copy,
// which on a lagging node takes long, so one that holds more than a ready replica flushes them too.
func (a *applier) flushBeforeMerge() {
	if a.sealedIndex < a.Entry.Index && a.store.MemoryBytes() > 2*merge.MaxCopyBytes {
		a.flush()
	}
}

// checkMergedChild follows a frozen parent's tick, until the node has created the child.
func (s *splitReporter) checkMergedChild() {
	r := s.replica
	if s.hasChildren = r.shared.LifeCycle.HasCreated(ids.ShardID(r.applied.Split.LeftId)); s.hasChildren {
		r.shared.mergeCopies.Remove(r.shardID)
		r.shared.Runtime.After(memoryReleaseDelay, r.applied.store.ReleaseMemory)
	}
}

// prepareMerge reports whether the replica is ready for the cutover.
func (s *splitReporter) prepareMerge() (isReady bool) {
	r := s.replica
	var readyID uint64
	var backlogBytes int64
	if reshard.IsRunning(r.applied.Split) {
		// A replica whose disk has failed is neither ready nor awaited.
		if byteCount := s.flushForMerge(); r.GetStoreFailure() == nil && !r.shared.isDiskFull() {
			backlogBytes = byteCount
			if byteCount == 0 && r.group.leaderID != 0 && !r.recovery.isActive() && !r.applier.isPending() && r.applied.Entry.Index >= s.previousCommit {
				readyID = r.applied.Split.Id
			}
		}
	}
	s.previousCommit = r.group.commit
	s.readyMergeID.Store(readyID)
	s.mergeBacklogBytes.Store(backlogBytes)
	return readyID != 0
}

// flushForMerge keeps the memory tables small, and returns their size if the child must not copy that much, or else zero.
func (s *splitReporter) flushForMerge() (backlogBytes int64) {
	r := s.replica
	store, record := r.applied.store, r.applied.Split
	byteCount := store.MemoryBytes()
	limit, flushBytes := r.shared.mergeCopies.UpdateLimit(r.shardID, record.Id, byteCount, r.shared.Host.GetResourceSignals().DiskBytesPerSecond, r.shared.Runtime.Elapsed())
	hasEarlyRows := store.DurableIndex() < ids.Index(record.BeginIndex)
	switch {
	case byteCount <= merge.MinCopyBytes:
		return 0
	case limit == 0: // A flush would only delay those of the earlier merges.
	case byteCount > flushBytes:
		r.FlushThrough(r.applied.Entry.Index)
	case hasEarlyRows:
		r.FlushThrough(ids.Index(record.BeginIndex))
	}
	if byteCount > limit || hasEarlyRows {
		return byteCount
	}
	return 0
}

// measureMerge is the left parent's report. It is ready only once the right one on the same node has applied its claim.
func (s *splitReporter) measureMerge() *pb.SplitProgress {
	record, isReady := s.replica.applied.Split, s.prepareMerge()
	right := s.replica.shared.Host.GetReplica(ids.ShardID(record.Parents[1].Id))
	report := &pb.SplitProgress{Phase: pb.SplitPhase_SPLIT_PHASE_CUT, BacklogBytes: uint64(s.mergeBacklogBytes.Load())}
	if right != nil && right.View().Split.GetId() == record.Id {
		report.BacklogBytes += uint64(right.reporter.mergeBacklogBytes.Load())
	}
	switch {
	case !isReady:
		report.WaitingFor = "the left parent's flush"
	case right == nil || right.reporter.readyMergeID.Load() != record.Id:
		report.WaitingFor = "the right parent's claim and flush"
	default:
		return &pb.SplitProgress{Phase: pb.SplitPhase_SPLIT_PHASE_READY}
	}
	return report
}

// sendToRightParent does nothing unless the replica is the left parent of record, which it must have applied. Any task may call it.
func (r *Replica) sendToRightParent(record *pb.Split) {
	if ids.ShardID(record.ParentId) == r.shardID {
		for _, node := range record.NodeIds {
			r.shared.Host.SendMerge(ids.NodeID(node), record)
		}
	}
}
