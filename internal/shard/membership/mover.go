// Package membership decides how a shard's members change.
//
// A move adds a learner, lets it catch up, swaps it for a voter in joint
// consensus, and leaves joint consensus. The descriptor alone says which step is
// next, so a new leader continues the move. Until joint consensus, removing the
// learner cancels it.
package membership

import (
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
)

// View is what a leader knows of its shard.
type View struct {
	Shard *pb.Shard
	Self  ids.ReplicaID
	// RunningSplitID is zero unless the shard is splitting.
	RunningSplitID ids.SplitID
	GetProgress    func(member *pb.Replica) Progress
}

// Progress is what a leader knows of one member.
type Progress struct {
	// IsLive describes the member's node.
	IsLive bool
	// HasResponded means that the member has answered this leader, and IsMissing
	// that its node has answered that it does not run there.
	HasResponded, IsMissing bool
	// IsCurrent means that the member could take over in about the time of one commit.
	IsCurrent bool
	// Lag counts the committed entries that the member has not applied.
	Lag ids.Index
	// SnapshotBytes is what the member has received of a running snapshot.
	SnapshotBytes  uint64
	CPUUtilization float64
}

// StartMove returns the first change of move. Both results are nil if the shard is already as move asks.
func StartMove(view View, move *peerpb.Move) (*Change, error) {
	shard := view.Shard
	from, to := shard.FindReplicaOnNode(ids.NodeID(move.FromNodeId)), ids.NodeID(move.ToNodeId)
	switch learner := FindRole(shard, pb.Replica_ROLE_LEARNER); {
	case move.Cancel && learner != nil:
		return RemoveLearner(shard), nil
	case move.Cancel && raftgroup.IsJoint(shard):
		return nil, fmt.Errorf("shard %d is in joint consensus, so its move can only complete", shard.Id)
	case move.Cancel, learner != nil && learner.NodeID() == to && learner.ReplacesReplicaId == from.GetReplicaId():
		return nil, nil
	case view.RunningSplitID != 0:
		return nil, fmt.Errorf("shard %d is in split %d", shard.Id, view.RunningSplitID)
	case shard.IsMoving():
		return nil, fmt.Errorf("shard %d is already moving a replica", shard.Id)
	case move.Generation != 0 && move.Generation != shard.Generation:
		return nil, fmt.Errorf("shard %d changed while the move was starting", shard.Id)
	case from == nil && (move.FromNodeId != 0 || to == 0):
		return nil, fmt.Errorf("shard %d has no replica on node %d", shard.Id, move.FromNodeId)
	case shard.FindReplicaOnNode(to) != nil:
		return nil, fmt.Errorf("shard %d already has a replica on node %d", shard.Id, to)
	case to != 0:
		return addLearner(shard, to, from), nil
	}
	if change := enterJoint(view, nil, from); change != nil {
		return change, nil
	}
	return nil, fmt.Errorf("shard %d would have no live majority without its replica on node %d", shard.Id, move.FromNodeId)
}

// CanYield reports whether a split may cancel the shard's move. A repair, which
// adds a voter or runs while one is down, comes first.
func CanYield(view View) bool {
	for _, member := range view.Shard.Replicas {
		if member.IsVoter() && !view.GetProgress(member).IsLive {
			return false
		}
	}
	return FindRole(view.Shard, pb.Replica_ROLE_LEARNER).GetReplacesReplicaId() != 0
}

// ChooseSnapshotSource returns the voter that should send a learner its store.
// A snapshot costs its sender CPU, so a leader leaves it to a follower that has clearly more.
func ChooseSnapshotSource(view View) ids.ReplicaID {
	const minCPUAdvantage = 0.2
	source, limit := view.Self, view.GetProgress(view.Shard.FindReplica(view.Self)).CPUUtilization-minCPUAdvantage
	for _, member := range view.Shard.Replicas {
		if progress := view.GetProgress(member); member.IsVoter() && progress.IsCurrent && progress.CPUUtilization < limit {
			source, limit = member.ReplicaID(), progress.CPUUtilization
		}
	}
	return source
}

// Mover continues the moves of one leader. Its zero value is ready for use.
type Mover struct{ learner learnerTracker }

// Decision is the next step of a move. Its zero value means waiting.
type Decision struct {
	Change *Change
	// FailureReason is set if Change gives the move up.
	FailureReason string
	// MustTransferLeadership means that the leader is the voter that leaves.
	MustTransferLeadership bool
}

// Decide takes the monotonic time now.
func (m *Mover) Decide(view View, now time.Duration) Decision {
	shard := view.Shard
	learner := FindRole(shard, pb.Replica_ROLE_LEARNER)
	switch {
	case !shard.IsMoving():
		return Decision{}
	case learner == nil && shard.FindReplica(view.Self).GetRole() == pb.Replica_ROLE_OUTGOING:
		return Decision{MustTransferLeadership: true}
	case learner == nil:
		return Decision{Change: leaveJoint(shard)}
	}
	progress := view.GetProgress(learner)
	if reason := m.learner.findFailure(learner, progress, now); reason != "" {
		return Decision{Change: RemoveLearner(shard), FailureReason: reason}
	}
	if !progress.IsCurrent {
		return Decision{}
	}
	return Decision{Change: enterJoint(view, learner, shard.FindReplica(ids.ReplicaID(learner.ReplacesReplicaId)))}
}
