package replica

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func findRole(shard *pb.Shard, role pb.Replica_Role) *pb.Replica {
	for _, replica := range shard.Replicas {
		if replica.Role == role {
			return replica
		}
	}
	return nil
}
