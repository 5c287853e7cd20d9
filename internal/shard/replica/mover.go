package replica

import (
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/membership"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

// mover proposes the changes that package membership decides on.
type mover struct {
	leader *leader
	steps  membership.Mover
	// proposed is the descriptor after the last change that is not applied yet, or nil.
	proposed         *pb.Shard
	hasTriedIncoming bool
	// failureReason says why the last move was given up.
	failureReason string
}

func (m *mover) getView() membership.View {
	r := m.leader.replica
	view := membership.View{
		Shard: cmp.Or(m.proposed, r.applied.Shard), Self: r.id, ClusterVersion: r.shared.Host.GetClusterVersion(), GetProgress: m.getProgress,
	}
	if reshard.IsRunning(r.applied.Split) {
		view.RunningSplitID = ids.SplitID(r.applied.Split.Id)
	} else if claim := m.leader.findPendingMerge(); claim != nil { // Its abort would take the generation of a change behind it.
		view.RunningSplitID = ids.SplitID(claim.Id)
	}
	return view
}

func (m *mover) getProgress(member *pb.Replica) membership.Progress {
	l, id := m.leader, member.ReplicaID()
	if id == l.replica.id {
		return membership.Progress{
			IsLive: true, HasResponded: true, CPUUtilization: l.shared.Host.GetResourceSignals().CPUUtilization,
			AvailableCoreCount: l.shared.Health.GetAvailableCoreCount(l.shared.NodeID),
			Disk:               getDiskState(l.shared.HasFreeReserve(1), !l.shared.HasFreeReserve(AppendReserveShare)),
		}
	}
	state := l.followers.get(id)
	progress := membership.Progress{
		IsLive: l.shared.Peers.IsLive(member.NodeID()), HasResponded: state.hasResponded, IsMissing: state.missingSince != 0,
		IsCurrent: l.followers.isCurrent(id), Lag: l.group.commit - min(state.applied, l.group.commit),
		CPUUtilization: state.usage.CPUUtilization, AvailableCoreCount: l.shared.Health.GetAvailableCoreCount(member.NodeID()),
		Disk: getDiskState(l.shared.Peers.HasDiskSpace(member.NodeID()), l.shared.Peers.IsDiskExhausted(member.NodeID())),
	}
	// Without any slack, no move would finish in a surge. A new leader has no earlier commit index.
	recentCommit := cmp.Or(l.followers.recentTicks[currentLagTicks].commit, l.group.commit)
	progress.IsBehind = state.isRecovering || !progress.IsCurrent && l.followers.getProgress(id).Match < recentCommit
	progress.SnapshotBytes, progress.SnapshotTotalBytes = state.snapshot.getProgress()
	for _, attempt := range state.snapshot.listAttempts(0) {
		progress.AttemptBytes += attempt.ByteCount
	}
	return progress
}

func getDiskState(hasSpace, isExhausted bool) membership.DiskState {
	switch {
	case isExhausted:
		return membership.DiskExhausted
	case !hasSpace:
		return membership.DiskFull
	}
	return membership.DiskHasSpace
}

func (m *mover) start(move *peerpb.Move, done func(error)) {
	switch changes, err := membership.StartMove(m.getView(), move); {
	case err != nil:
		done(status.Error(codes.FailedPrecondition, err.Error()))
	case len(changes) == 0:
		done(nil)
	case move.Cancel:
		m.propose("the move was cancelled", done, changes...)
	default:
		m.propose("", done, changes...)
	}
}

// listYieldingChanges returns the changes that cancel the moves that have begun, unless a split must wait for those.
func (m *mover) listYieldingChanges() []*membership.Change {
	if view := m.getView(); m.leader.replica.applied.Shard.IsMoving() && membership.CanYield(view.Shard) {
		return membership.RemoveLearners(view.Shard)
	}
	return nil
}

// getYieldedShard returns the descriptor that yieldToSplit leaves.
func (m *mover) getYieldedShard() *pb.Shard {
	if changes := m.listYieldingChanges(); len(changes) > 0 {
		return changes[len(changes)-1].Next
	}
	return m.leader.replica.applied.Shard
}

// yieldToSplit precedes a split's begin entry. Control entries are logged in order.
func (m *mover) yieldToSplit() {
	if changes := m.listYieldingChanges(); len(changes) > 0 {
		m.propose("the move yielded to a split", func(error) {}, changes...)
	}
}

// advance runs after each batch of tasks, so that no step of a move waits for a tick.
func (m *mover) advance() {
	l := m.leader
	if !l.replica.applied.Shard.IsMoving() || len(l.controls) > 0 || !l.canPropose() {
		return
	}
	switch decision := m.steps.Decide(m.getView(), l.now); {
	case decision.MustTransferLeadership:
		m.handOver()
	case decision.Change != nil:
		m.propose(decision.FailureReason, func(error) {}, decision.Change)
	}
}

// handOver first waits for the incoming voter, because the move is meant to take the leader's load there.
func (m *mover) handOver() {
	l := m.leader
	if incoming := membership.FindRole(l.replica.applied.Shard, pb.Replica_ROLE_INCOMING); incoming != nil && !m.hasTriedIncoming {
		m.hasTriedIncoming = true
		l.transfer.Start(incoming.ReplicaID(), l.now)
	}
	l.transfer.handOver()
}

// propose takes a failureReason if changes give a move up. done gets the result of the last change.
func (m *mover) propose(failureReason string, done func(error), changes ...*membership.Change) {
	if m.failureReason = failureReason; failureReason != "" {
		m.leader.replica.logger.Info("giving up a move", "reason", failureReason)
	}
	for _, change := range changes[:len(changes)-1] {
		m.submitChange(change, func(error) {})
	}
	m.submitChange(changes[len(changes)-1], done)
}

func (m *mover) submitChange(change *membership.Change, done func(error)) {
	r, next := m.leader.replica, change.Next
	m.proposed = next
	m.leader.submitControl(&statepb.Control{Command: &statepb.Control_Membership{Membership: next}}, change.Raft, func(applied bool) {
		if m.proposed == next {
			m.proposed = nil
		}
		switch {
		case r.applied.Shard.EqualVT(next):
			r.logger.Info("changed members", "generation", next.Generation, "replicas", next.Replicas)
			done(nil)
		case applied:
			done(status.Errorf(codes.FailedPrecondition, "shard %d changed while the move was starting", r.shardID))
		default:
			done(errNotLeader)
		}
	})
}
