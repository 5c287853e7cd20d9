package replica

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

var leavingFullDisk = &pb.Failure{
	Reason: pb.Failure_REASON_UNAVAILABLE, Message: "the disk of the shard's leader is full, and another replica is to take over",
	RetryDelayMs: 50,
}

// hasVoterWithDiskSpace reports whether another voter would accept client writes as the leader.
func (l *leader) hasVoterWithDiskSpace() bool {
	return slices.ContainsFunc(l.replica.applied.Shard.Replicas, func(member *pb.Replica) bool {
		return member.Role == pb.Replica_ROLE_VOTER && l.shared.Peers.HasDiskSpace(member.NodeID())
	})
}

// describeFullDisk returns a failure that clients retry, unless no voter has space.
func (l *leader) describeFullDisk() *pb.Failure {
	if l.hasVoterWithDiskSpace() {
		return leavingFullDisk
	}
	return diskFull
}
