// Package splitkvv1 holds the gRPC API of splitkv.
package splitkvv1

import (
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// ShardID returns the shard's typed ID.
func (s *Shard) ShardID() ids.ShardID { return ids.ShardID(s.GetId()) }

// Range returns the keys that the shard owns.
func (s *Shard) Range() keys.Range { return keys.Range{Start: s.GetStart(), End: s.GetEnd()} }

// GetRecoveryEpoch returns a number that each `shard recover` of the shard's keys raises, and that no split, merge or move lowers. s may be nil.
func (s *Shard) GetRecoveryEpoch() uint64 { return s.GetGeneration() / ids.RecoveryEpochStride }

// FindReplica returns the member with the given ID, or nil.
func (s *Shard) FindReplica(id ids.ReplicaID) *Replica {
	for _, replica := range s.GetReplicas() {
		if replica.ReplicaID() == id {
			return replica
		}
	}
	return nil
}

// FindReplicaOnNode returns the member on the given node, or nil.
func (s *Shard) FindReplicaOnNode(id ids.NodeID) *Replica {
	for _, replica := range s.GetReplicas() {
		if replica.NodeID() == id {
			return replica
		}
	}
	return nil
}

// ReplicaID returns the replica's typed ID.
func (r *Replica) ReplicaID() ids.ReplicaID { return ids.ReplicaID(r.GetReplicaId()) }

// NodeID returns the typed ID of the replica's node.
func (r *Replica) NodeID() ids.NodeID { return ids.NodeID(r.GetNodeId()) }

// IsVoter reports whether the replica votes in either half of the configuration.
func (r *Replica) IsVoter() bool { return r != nil && r.Role != Replica_ROLE_LEARNER }

// IsMoving reports whether the shard has a learner or is in joint consensus.
func (s *Shard) IsMoving() bool {
	for _, replica := range s.GetReplicas() {
		if replica.Role != Replica_ROLE_VOTER {
			return true
		}
	}
	return false
}

// AdmittedPerSecond returns the rate of writes and reads, without rejections, or zero if l is nil.
func (l *ShardLoad) AdmittedPerSecond() float64 {
	return l.GetWritesPerSecond() + l.GetReadsPerSecond()
}

// OfferedPerSecond returns the rate of writes, reads and rejections, or zero if l is nil.
func (l *ShardLoad) OfferedPerSecond() float64 {
	return l.AdmittedPerSecond() + l.GetRejectionsPerSecond()
}

// HasLaggingVoter reports whether the leader sees a voter that is down or catching up.
func (s *ShardStatus) HasLaggingVoter() bool {
	for _, replica := range s.GetReplicas() {
		if !replica.Current && s.Route.Shard.FindReplicaOnNode(ids.NodeID(replica.NodeId)).IsVoter() {
			return true
		}
	}
	return false
}
