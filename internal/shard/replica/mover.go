package replica

import (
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
	// failureReason says why the last move was given up.
	failureReason string
}

func (m *mover) getView() membership.View {
	r := m.leader.replica
	view := membership.View{Shard: r.applied.Shard, Self: r.id, GetProgress: m.getProgress}
	if reshard.IsRunning(r.applied.Split) {
		view.RunningSplitID = ids.SplitID(r.applied.Split.Id)
	}
	return view
}

func (m *mover) getProgress(member *pb.Replica) membership.Progress {
	l, id := m.leader, member.ReplicaID()
	if id == l.replica.id {
		return membership.Progress{IsLive: true, HasResponded: true, CPUUtilization: l.shared.Host.GetResourceSignals().CPUUtilization}
	}
	state := l.followers.get(id)
	progress := membership.Progress{
		IsLive: l.shared.Peers.IsLive(member.NodeID()), HasResponded: state.hasResponded, IsMissing: state.missingSince != 0,
		IsCurrent: l.followers.isCurrent(id), Lag: l.group.commit - min(state.applied, l.group.commit),
		CPUUtilization: state.usage.CPUUtilization,
	}
	progress.SnapshotBytes, _ = state.snapshot.getProgress()
	return progress
}

func (m *mover) start(move *peerpb.Move, done func(error)) {
	switch change, err := membership.StartMove(m.getView(), move); {
	case err != nil:
		done(status.Error(codes.FailedPrecondition, err.Error()))
	case change == nil:
		done(nil)
	case move.Cancel:
		m.propose(change, "the move was cancelled", done)
	default:
		m.propose(change, "", done)
	}
}

// getYieldedShard returns the descriptor that yieldToSplit leaves.
func (m *mover) getYieldedShard() *pb.Shard {
	view := m.getView()
	if membership.CanYield(view) {
		return membership.RemoveLearner(view.Shard).Next
	}
	return view.Shard
}

// yieldToSplit cancels a move that a split need not wait for. Control entries are logged in order.
func (m *mover) yieldToSplit() {
	if view := m.getView(); membership.CanYield(view) {
		m.propose(membership.RemoveLearner(view.Shard), "the move yielded to a split", func(error) {})
	}
}

func (m *mover) tick() {
	l := m.leader
	if !l.replica.applied.Shard.IsMoving() || len(l.controls) > 0 || !l.canPropose() {
		return
	}
	switch decision := m.steps.Decide(m.getView(), l.now); {
	case decision.MustTransferLeadership:
		l.transfer.handOver()
	case decision.Change != nil:
		m.propose(decision.Change, decision.FailureReason, func(error) {})
	}
}

// propose takes a failureReason if change gives the move up.
func (m *mover) propose(change *membership.Change, failureReason string, done func(error)) {
	r, next := m.leader.replica, change.Next
	if m.failureReason = failureReason; failureReason != "" {
		r.logger.Info("giving up a move", "reason", failureReason)
	}
	m.leader.submitControl(&statepb.Control{Command: &statepb.Control_Membership{Membership: next}}, change.Raft, func(applied bool) {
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
