package replica

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/leadership"
)

// hasStorageBacklog reports whether the member, as leader, would admit fewer
// writes than this one does. A catch-up leaves such a backlog, because a node
// writes its log before it flushes.
func (f *followers) hasStorageBacklog(id ids.ReplicaID) bool {
	return f.get(id).usage.StoragePressure > f.leader.replica.GetStoragePressure()
}

// isFurthest reports whether the member holds every committed entry, and no other follower has applied more.
func (f *followers) isFurthest(id ids.ReplicaID) bool {
	r := f.leader.replica
	return f.isResponsive(id) && f.getProgress(id).Match >= r.group.commit &&
		!slices.ContainsFunc(r.applied.Shard.Replicas, func(other *pb.Replica) bool {
			return other.ReplicaID() != r.id && f.getApplied(other.ReplicaID()) > f.getApplied(id)
		})
}

// canTakeOver reports whether the member has applied enough to lead the shard,
// or a child of it. Every follower seems to lag behind a slow leader.
func (f *followers) canTakeOver(id ids.ReplicaID) bool {
	shared := f.leader.shared
	return f.isCurrent(id) || shared.Health.IsSlow(shared.NodeID) && f.isFurthest(id)
}

// listSuccessors returns the eligible voters that could best take over the leader's load.
func (t *leaderTransfer) listSuccessors() []leadership.Candidate {
	l := t.leader
	needsDiskSpace := l.hasVoterWithDiskSpace()
	var candidates []leadership.Candidate
	for _, member := range l.replica.applied.Shard.Replicas {
		if id := member.ReplicaID(); member.Role == pb.Replica_ROLE_VOTER && id != l.replica.id && t.isEligible(id) &&
			(!needsDiskSpace || l.shared.Peers.HasDiskSpace(member.NodeID())) {
			candidates = append(candidates, leadership.Candidate{
				ID: id, Usage: l.followers.get(id).usage, IsSlow: l.shared.Health.IsSlow(member.NodeID()),
				AvailableCoreCount: l.shared.Health.GetAvailableCoreCount(member.NodeID()),
			})
		}
	}
	return leadership.SelectSuccessors(candidates, l.load.peakRate)
}
