// Package membership decides how a shard's members change.
//
// A move adds a learner, lets it catch up, swaps it for a voter in joint
// consensus, and leaves joint consensus. The descriptor alone says which step is
// next, so a new leader continues the move. Until joint consensus, removing the
// learner cancels it.
//
// Several learners may catch up side by side. Each names its source, which sends
// the snapshot whoever leads meanwhile. They are swapped one at a time.
package membership

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
)

// View is what a leader knows of its shard.
type View struct {
	Shard *pb.Shard
	Self  ids.ReplicaID
	// RunningSplitID is zero unless the shard is splitting.
	RunningSplitID ids.SplitID
	ClusterVersion ids.ClusterVersion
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
	// IsBehind means that the member has not logged a recent commit index, or is recovering.
	IsBehind bool
	Disk     DiskState
	// Lag counts the committed entries that the member has not applied.
	Lag ids.Index
	// SnapshotBytes is what the member has received of a running snapshot's SnapshotTotalBytes.
	SnapshotBytes, SnapshotTotalBytes uint64
	// AttemptBytes also counts the attempts that are behind that snapshot, which may have stalled.
	AttemptBytes   uint64
	CPUUtilization float64
	// AvailableCoreCount is that of the node's NodeLoad, or zero if it is unknown.
	AvailableCoreCount float64
}

// DiskState orders a member's disk from the best to the worst.
type DiskState int

// A node with a full disk leads no shard, and one with an exhausted disk refuses entries that add rows.
const (
	DiskHasSpace DiskState = iota
	DiskFull
	DiskExhausted
)

// StartMove returns the successive changes that begin or cancel move. There is none if the shard is already as move asks.
func StartMove(view View, move *peerpb.Move) ([]*Change, error) {
	shard := view.Shard
	from, to := shard.FindReplicaOnNode(ids.NodeID(move.FromNodeId)), ids.NodeID(move.ToNodeId)
	isObstacle := func(learner *pb.Replica) bool {
		return to == 0 || !view.ClusterVersion.Allows(ids.FeatureLearnerSources) || learner.ReplacesReplicaId == from.GetReplicaId() ||
			learner == from || !slices.Contains(move.ConcurrentNodeIds, learner.NodeId)
	}
	switch target := shard.FindReplicaOnNode(to); {
	case move.Cancel && raftgroup.IsJoint(shard):
		return nil, fmt.Errorf("shard %d is in joint consensus, so its move can only complete", shard.Id)
	case move.Cancel:
		return RemoveLearners(shard), nil
	case target.GetRole() == pb.Replica_ROLE_LEARNER && target.ReplacesReplicaId == from.GetReplicaId():
		return nil, nil
	case view.RunningSplitID != 0:
		return nil, fmt.Errorf("shard %d is in split %d", shard.Id, view.RunningSplitID)
	case raftgroup.IsJoint(shard) || slices.ContainsFunc(listLearners(shard), isObstacle):
		return nil, fmt.Errorf("shard %d is already moving a replica", shard.Id)
	case move.Generation != 0 && shard.Generation-move.Generation > uint64(len(move.ConcurrentNodeIds)): // Each may have added its learner since.
		return nil, fmt.Errorf("shard %d changed while the move was starting", shard.Id)
	case from == nil && (move.FromNodeId != 0 || to == 0):
		return nil, fmt.Errorf("shard %d has no replica on node %d", shard.Id, move.FromNodeId)
	case target != nil:
		return nil, fmt.Errorf("shard %d already has a replica on node %d", shard.Id, to)
	case to != 0:
		change := addLearner(shard, to, from.ReplicaID(), chooseSource(view, from.ReplicaID(), ids.NodeID(move.SourceNodeId)))
		change.Next.FindReplicaOnNode(to).Urgent = move.Urgent && view.ClusterVersion.Allows(ids.FeatureUrgentMoves)
		return []*Change{change}, nil
	}
	if change := enterJoint(view, nil, from); change != nil {
		return []*Change{change}, nil
	}
	return nil, fmt.Errorf("shard %d would have no live majority that is up to date and has disk space without its replica on node %d",
		shard.Id, move.FromNodeId)
}

// CanYield reports whether shard has moves that a split may cancel. Repairs yield
// too: one takes minutes, whereas the children are repaired side by side, hottest first.
func CanYield(shard *pb.Shard) bool { return shard.IsMoving() && !raftgroup.IsJoint(shard) }

// chooseSource returns the voter that sends a learner its store: the one on requestedNode, if any.
// Otherwise it is one of listSources. A snapshot costs its sender CPU, so a leader leaves it to a follower that has clearly more.
func chooseSource(view View, replaced ids.ReplicaID, requestedNode ids.NodeID) ids.ReplicaID {
	const minCPUAdvantage = 0.2
	if !view.ClusterVersion.Allows(ids.FeatureLearnerSources) {
		return 0
	}
	if requested := view.Shard.FindReplicaOnNode(requestedNode); requested.IsVoter() {
		return requested.ReplicaID()
	}
	sources := rankSources(view, listSources(view.Shard, replaced))
	if len(sources) == 0 {
		return view.Self
	}
	if !slices.Contains(sources, view.Shard.FindReplica(view.Self)) {
		return sources[0].ReplicaID()
	}
	limit := view.GetProgress(view.Shard.FindReplica(view.Self)).CPUUtilization - minCPUAdvantage
	if progress := view.GetProgress(sources[0]); progress.IsCurrent && progress.CPUUtilization < limit {
		return sources[0].ReplicaID()
	}
	return view.Self
}

// rankSources sorts voters, the best source first. It drops those with clearly less CPU than
// a current one. Their utilization is low too, because other processes have their cores.
func rankSources(view View, voters []*pb.Replica) []*pb.Replica {
	var maxCoreCount float64
	for _, voter := range voters {
		if progress := view.GetProgress(voter); progress.IsCurrent || voter.ReplicaID() == view.Self {
			maxCoreCount = max(maxCoreCount, progress.AvailableCoreCount)
		}
	}
	voters = slices.DeleteFunc(voters, func(voter *pb.Replica) bool {
		return signals.GetCPURatio(view.GetProgress(voter).AvailableCoreCount, maxCoreCount) < 1
	})
	slices.SortStableFunc(voters, func(a, b *pb.Replica) int {
		return cmp.Compare(rankSource(view.GetProgress(a)), rankSource(view.GetProgress(b)))
	})
	return voters
}

// listSources returns the voters other than replaced. A replica is also moved
// away because its rows are wrong, and a snapshot of it would keep them.
func listSources(shard *pb.Shard, replaced ids.ReplicaID) []*pb.Replica {
	return slices.DeleteFunc(slices.Clone(shard.Replicas), func(member *pb.Replica) bool {
		return !member.IsVoter() || member.ReplicaID() == replaced
	})
}

// rankSource is lower for a better source. No follower of an idle shard counts as current.
func rankSource(progress Progress) float64 {
	switch {
	case progress.IsCurrent:
		return progress.CPUUtilization
	case progress.IsLive && progress.HasResponded:
		return 1 + progress.CPUUtilization
	default:
		return math.Inf(1)
	}
}

// CanSendSnapshot reports whether leader may send a snapshot to member. If member
// replaces it, it must be the only voter, or the source that the move asked for.
func CanSendSnapshot(shard *pb.Shard, leader ids.ReplicaID, member *pb.Replica) bool {
	return ids.ReplicaID(member.ReplacesReplicaId) != leader || ids.ReplicaID(member.SourceReplicaId) == leader ||
		len(listSources(shard, leader)) == 0
}

// Mover continues the moves of one leader. Its zero value is ready for use.
type Mover struct {
	learners map[ids.ReplicaID]*learnerTracker
}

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
	switch {
	case shard.FindReplica(view.Self).GetRole() == pb.Replica_ROLE_OUTGOING:
		return Decision{MustTransferLeadership: true}
	case raftgroup.IsJoint(shard):
		return Decision{Change: leaveJoint(shard)}
	}
	learners := listLearners(shard)
	m.trackLearners(learners, now)
	for index, learner := range learners {
		progress, tracker := view.GetProgress(learner), m.learners[learner.ReplicaID()]
		if reason := tracker.findFailure(learner, progress, now); reason != "" {
			return Decision{Change: removeLearner(shard, learner), FailureReason: reason}
		}
		if !progress.IsCurrent {
			continue
		}
		// The leader's successor has no log before its own snapshot, so an earlier learner would need a second one.
		tracker.currentTime = cmp.Or(tracker.currentTime, now)
		if index > 0 && ids.ReplicaID(learner.ReplacesReplicaId) == view.Self && now-tracker.currentTime < earlierLearnerWait {
			continue
		}
		if change := enterJoint(view, learner, shard.FindReplica(ids.ReplicaID(learner.ReplacesReplicaId))); change != nil {
			return Decision{Change: change}
		}
	}
	return Decision{}
}

// trackLearners keeps a tracker for each of learners, and no other.
func (m *Mover) trackLearners(learners []*pb.Replica, now time.Duration) {
	trackers := make(map[ids.ReplicaID]*learnerTracker, len(learners))
	for _, learner := range learners {
		trackers[learner.ReplicaID()] = cmp.Or(m.learners[learner.ReplicaID()], newLearnerTracker(now))
	}
	m.learners = trackers
}
