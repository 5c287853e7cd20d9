package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// IsJoint reports whether shard is in joint consensus.
func IsJoint(shard *pb.Shard) bool {
	return slices.ContainsFunc(shard.Replicas, func(member *pb.Replica) bool {
		return member.Role == pb.Replica_ROLE_INCOMING || member.Role == pb.Replica_ROLE_OUTGOING
	})
}

// DescribeConfiguration returns the Raft configuration that shard's roles stand for.
func DescribeConfiguration(shard *pb.Shard) *raftpb.ConfState {
	configuration, isJoint := &raftpb.ConfState{AutoLeave: new(false)}, IsJoint(shard)
	for _, member := range shard.Replicas {
		switch member.Role {
		case pb.Replica_ROLE_LEARNER:
			configuration.Learners = append(configuration.Learners, member.ReplicaId)
		case pb.Replica_ROLE_VOTER, pb.Replica_ROLE_INCOMING:
			configuration.Voters = append(configuration.Voters, member.ReplicaId)
		}
		if isJoint && (member.Role == pb.Replica_ROLE_VOTER || member.Role == pb.Replica_ROLE_OUTGOING) {
			configuration.VotersOutgoing = append(configuration.VotersOutgoing, member.ReplicaId)
		}
	}
	return configuration
}

// HasQuorum reports whether the voters that meet condition are a majority: in
// joint consensus, of both the old voters and the new.
func HasQuorum(shard *pb.Shard, condition func(*pb.Replica) bool) bool {
	oldMargin, newMargin := 0, 0
	for _, member := range shard.Replicas {
		if !member.IsVoter() {
			continue
		}
		vote := -1
		if condition(member) {
			vote = 1
		}
		if member.Role != pb.Replica_ROLE_INCOMING {
			oldMargin += vote
		}
		if member.Role != pb.Replica_ROLE_OUTGOING {
			newMargin += vote
		}
	}
	return oldMargin > 0 && newMargin > 0
}
