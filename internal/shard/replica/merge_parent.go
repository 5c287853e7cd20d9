package replica

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/merge"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

// Writes wait for the copy of a frozen parent's memory tables, and concurrent merges share the disk.
const (
	// maxMergeFlushBytes bounds those of a replica that is ready for a merge.
	maxMergeFlushBytes = 8 << 20
	// maxEarlyRowBytes is the bound until the rows from before the merge's begin entry are flushed.
	maxEarlyRowBytes = 256 << 10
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
	if a.sealedIndex < a.Entry.Index && a.store.MemoryBytes() > 2*maxMergeFlushBytes {
		a.flush()
	}
}

// checkMergedChild follows a frozen parent's tick, until the node has created the child.
func (s *splitReporter) checkMergedChild() {
	r := s.replica
	if s.hasChildren = r.shared.LifeCycle.HasCreated(ids.ShardID(r.applied.Split.LeftId)); s.hasChildren {
		r.shared.Runtime.After(memoryReleaseDelay, r.applied.store.ReleaseMemory)
	}
}

// prepareMerge flushes until little is left in memory, and reports whether the replica is ready for the cutover.
func (s *splitReporter) prepareMerge() (isReady bool) {
	r := s.replica
	var readyID uint64
	switch store, beginIndex := r.applied.store, ids.Index(r.applied.Split.GetBeginIndex()); {
	case !reshard.IsRunning(r.applied.Split):
	case store.MemoryBytes() > maxMergeFlushBytes:
		r.FlushThrough(r.applied.Entry.Index)
	case store.MemoryBytes() > maxEarlyRowBytes && store.DurableIndex() < beginIndex:
		r.FlushThrough(beginIndex)
	case r.group.leaderID != 0 && !r.recovery.isActive() && !r.applier.isPending() && r.GetStoreFailure() == nil && !r.shared.isDiskFull() &&
		r.applied.Entry.Index >= s.previousCommit:
		readyID = r.applied.Split.Id
	}
	s.previousCommit = r.group.commit
	s.readyMergeID.Store(readyID)
	return readyID != 0
}

// measureMerge is the left parent's report. It is ready only once the right one on the same node has applied its claim.
func (s *splitReporter) measureMerge() *pb.SplitProgress {
	record := s.replica.applied.Split
	switch right := s.replica.shared.Host.GetReplica(ids.ShardID(record.Parents[1].Id)); {
	case !s.prepareMerge():
		return &pb.SplitProgress{Phase: pb.SplitPhase_SPLIT_PHASE_CUT, WaitingFor: "the left parent's flush"}
	case right == nil || right.reporter.readyMergeID.Load() != record.Id:
		return &pb.SplitProgress{Phase: pb.SplitPhase_SPLIT_PHASE_CUT, WaitingFor: "the right parent's claim and flush"}
	}
	return &pb.SplitProgress{Phase: pb.SplitPhase_SPLIT_PHASE_READY}
}

// sendToRightParent does nothing unless the replica is the left parent of record, which it must have applied. Any task may call it.
func (r *Replica) sendToRightParent(record *pb.Split) {
	if ids.ShardID(record.ParentId) == r.shardID {
		for _, node := range record.NodeIds {
			r.shared.Host.SendMerge(ids.NodeID(node), record)
		}
	}
}
