package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func describeConfiguration(shard *pb.Shard) *raftpb.ConfState {
	configuration := &raftpb.ConfState{AutoLeave: new(false)}
	for _, replica := range shard.Replicas {
		switch replica.Role {
		case pb.Replica_ROLE_LEARNER:
			configuration.Learners = append(configuration.Learners, replica.ReplicaId)
		case pb.Replica_ROLE_VOTER, pb.Replica_ROLE_INCOMING:
			configuration.Voters = append(configuration.Voters, replica.ReplicaId)
		}
		if isJoint(shard) && (replica.Role == pb.Replica_ROLE_VOTER || replica.Role == pb.Replica_ROLE_OUTGOING) {
			configuration.VotersOutgoing = append(configuration.VotersOutgoing, replica.ReplicaId)
		}
	}
	return configuration
}

func findRole(shard *pb.Shard, role pb.Replica_Role) *pb.Replica {
	for _, replica := range shard.Replicas {
		if replica.Role == role {
			return replica
		}
	}
	return nil
}

func isJoint(shard *pb.Shard) bool {
	return findRole(shard, pb.Replica_ROLE_INCOMING) != nil || findRole(shard, pb.Replica_ROLE_OUTGOING) != nil
}
