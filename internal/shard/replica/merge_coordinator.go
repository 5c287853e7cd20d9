package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

// mergeTimeout is short, because a running merge keeps both parents from splitting and from moving.
const mergeTimeout = 15 * time.Second

// beginMerge is the left parent's first step. From then on, tick treats the merge like a split.
func (c *splitCoordinator) beginMerge(command *peerpb.Merge, done func(*pb.SplitShardResponse, error)) {
	record, err := c.planMerge(ids.ShardID(command.RightShardId))
	if err != nil {
		done(nil, status.Error(codes.FailedPrecondition, err.Error()))
		return
	}
	record.Automatic, c.isStarting = command.Automatic, true
	c.allocateAndBegin(&pb.SplitShardResponse{Split: record}, func(response *pb.SplitShardResponse, err error) {
		c.isStarting = false
		done(response, err)
	})
}

func (c *splitCoordinator) planMerge(rightID ids.ShardID) (*pb.Split, error) {
	l, left := c.leader, &c.leader.replica.applied
	version, right := l.shared.Host.GetClusterVersion(), l.shared.Host.GetReplica(rightID)
	switch {
	case !version.Allows(ids.FeatureMerge):
		return nil, fmt.Errorf("a merge needs cluster version %d, and the cluster is at version %d", ids.FeatureMerge, version)
	case c.isStarting:
		return nil, fmt.Errorf("shard %d is already starting a split or a merge", left.Shard.Id)
	case right == nil:
		return nil, fmt.Errorf("node %d leads shard %d, and runs no replica of shard %d", l.shared.NodeID, left.Shard.Id, rightID)
	}
	view := right.View()
	if err := cmp.Or(reshard.CheckMerge(left.Shard, view.Shard, left.Split, view.Split), l.shared.Host.CheckOpenFileLimit(1),
		c.checkLogTimes(right, false)); err != nil {
		return nil, err
	}
	return reshard.NewMergeRecord(left.Shard, view.Shard, max(l.group.lastIndex, l.shared.Log.Group(rightID).LastEntry().Index)), nil
}

// applyMergeRules makes the cutover wait for member where that of a split would not, because a merge relieves no load.
func (c *splitCoordinator) applyMergeRules(member *reshard.Member, node ids.NodeID) {
	l := c.leader
	member.IsSlow, member.IsFlushing = false, member.Progress.GetBacklogBytes() > 0
	if member.Progress == nil && l.shared.Peers.GetSilence(node) < responsiveTimeout && l.shared.Peers.IsLive(node) {
		member.Progress = &pb.SplitProgress{} // Its node has just started.
	}
	if member.IsBehind() { // It reports its flush only after it has applied the begin entry.
		c.reports.RestartStragglerWait(l.now)
	}
}

// describeMergeFailure returns why the left parent should abort its running merge, or "".
// It waits for no other split or merge, so two of them cannot deadlock.
func (c *splitCoordinator) describeMergeFailure(members []reshard.Member) string {
	l, record := c.leader, c.leader.replica.applied.Split
	if c.mergeID != record.Id {
		c.mergeID, c.mergeStart = record.Id, l.now
	}
	right, other := record.Parents[1].Shard, (*pb.Split)(nil)
	local, hasTimedOut := l.shared.Host.GetReplica(right.ShardID()), l.now-c.mergeStart > mergeTimeout
	if local != nil {
		other = local.View().Split
	}
	switch err := c.checkLogTimes(local, hasTimedOut); {
	case err != nil:
		return err.Error()
	case l.shared.Host.GetGeneration(right.Start) > right.Generation:
		return fmt.Sprintf("shard %d changed while the merge was starting", right.Id)
	case reshard.IsRunning(other) && other.Id != record.Id:
		return fmt.Sprintf("shard %d is in %s %d", right.Id, other.GetNoun(), other.Id)
	case !hasTimedOut:
		return ""
	case other.GetId() != record.Id:
		return fmt.Sprintf("shard %d has not joined the merge within %v; it needs a leader, and waits for its replicas to catch up", right.Id, mergeTimeout)
	}
	for index, member := range members {
		if member.IsBehind() || member.IsFlushing {
			return fmt.Sprintf("node %d has not applied and flushed both shards within %v", l.replica.applied.Shard.Replicas[index].NodeId, mergeTimeout)
		}
	}
	return fmt.Sprintf("no majority of the nodes had both shards ready within %v", mergeTimeout)
}

// ReceiveMerge takes a record that the left parent has applied, and whose right parent is the replica's shard.
func (r *Replica) ReceiveMerge(record *pb.Split) {
	r.post(func() {
		if record.State == pb.Split_STATE_COMPLETED {
			r.reporter.committedMergeID = record.Id
		}
		if l := r.leader; l != nil && !r.applied.IsFrozen() {
			r.wake()
			l.coordinator.claim(record)
			l.coordinator.followMerge()
		}
	})
}

// claim logs the right parent's begin entry. If the merge has been aborted meanwhile, followMerge releases it.
func (c *splitCoordinator) claim(record *pb.Split) {
	l, applied := c.leader, &c.leader.replica.applied
	if reshard.IsRunning(record) && len(l.controls) == 0 && l.canPropose() && (applied.StartIsAutomatic || !record.Automatic) &&
		applied.Shard.EqualVT(record.Parents[1].Shard) && reshard.CheckBegin(applied.Shard, applied.Split) == nil &&
		!c.hasMemberBehind() && c.hasReachedLogTime() {
		l.submitControl(&statepb.Control{Command: &statepb.Control_SplitBegin{SplitBegin: record}}, nil, func(bool) {})
	}
}

// hasMemberBehind reports whether the claim must wait. The left parent's leader, which decides, does not see this log.
func (c *splitCoordinator) hasMemberBehind() bool {
	c.claimDeadline = c.leader.now + responsiveTimeout
	return slices.ContainsFunc(c.measureLags(), reshard.Member.IsBehind)
}

// followMerge ends the right parent's claim as the left parent has decided.
func (c *splitCoordinator) followMerge() {
	l, r := c.leader, c.leader.replica
	record := r.applied.Split
	switch {
	case !reshard.IsRunning(record) || !record.HasRightParent(r.shardID) || len(l.controls) > 0 || !l.canPropose():
	case r.reporter.committedMergeID == record.Id:
		l.submitControl(reshard.NewCommit(record, []ids.ReplicaID{r.id}), nil, func(bool) {})
	// The child's route has a higher generation too, but then the commit entry precedes this release.
	case l.shared.Host.GetGeneration(record.Parents[0].Shard.Start) > record.ParentGeneration:
		release := &statepb.SplitAbort{SplitId: record.Id, IsRelease: true, Reason: fmt.Sprintf("shard %d has aborted it", record.ParentId)}
		l.submitControl(&statepb.Control{Command: &statepb.Control_SplitAbort{SplitAbort: release}}, nil, func(bool) {})
	}
}

// keepStart makes the shard's first key a boundary that only an operator removes.
func (c *splitCoordinator) keepStart(done func(error)) {
	r := c.leader.replica
	if !r.applied.StartIsAutomatic {
		done(nil)
		return
	}
	c.leader.submitControl(&statepb.Control{Command: &statepb.Control_KeepStart{KeepStart: true}}, nil, func(bool) {
		if r.publishStatus(); r.applied.StartIsAutomatic {
			done(status.Errorf(codes.Unavailable, "shard %d is in a merge, or has changed its leader", r.shardID))
		} else {
			done(nil)
		}
	})
}

// findPendingMerge returns the record of a merge's begin entry that is not applied yet, or nil.
func (l *leader) findPendingMerge() *pb.Split {
	for _, pending := range l.controls {
		if record := pending.command.GetSplitBegin(); record.IsMerge() {
			return record
		}
	}
	return nil
}
