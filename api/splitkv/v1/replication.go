package splitkvv1

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// The numbers of voters that a ReplicationPolicy can give a shard.
const (
	DefaultReplicaCount = 3
	MaxReplicaCount     = 5
)

// MaxReplicationPrefixes bounds a policy, which every node stores and each round of placement evaluates.
const MaxReplicationPrefixes = 64

// CheckReplicaCount returns a gRPC status unless a cluster of nodeCount active nodes at version can give shards count replicas.
func CheckReplicaCount(count uint32, nodeCount int, version ids.ClusterVersion) error {
	switch {
	case count == DefaultReplicaCount:
	case count != MaxReplicaCount:
		return status.Errorf(codes.InvalidArgument, "the number of replicas is %d; it must be 3 or 5", count)
	case !version.Allows(ids.FeatureFiveReplicas):
		return status.Errorf(codes.FailedPrecondition, "5 replicas need cluster version %d; upgrade every node first", ids.FeatureFiveReplicas)
	case nodeCount < MaxReplicaCount:
		return status.Errorf(codes.FailedPrecondition, "5 replicas need 5 active nodes, and the cluster has %d", nodeCount)
	}
	return nil
}

// GetDefaultCount returns the number of replicas outside the prefixes. p may be nil, as for the other methods.
func (p *ReplicationPolicy) GetDefaultCount() int {
	if p.GetAllHaveFive() {
		return MaxReplicaCount
	}
	return DefaultReplicaCount
}

// GetHighestCount returns the number of replicas of the system shard.
func (p *ReplicationPolicy) GetHighestCount() int {
	if len(p.GetPrefixes()) > 0 {
		return MaxReplicaCount
	}
	return p.GetDefaultCount()
}

// GetReplicaCount returns the number of voters that shard should have.
func (p *ReplicationPolicy) GetReplicaCount(shard *Shard) int {
	for _, prefix := range p.GetPrefixes() {
		if shard.ShardID() == ids.SystemShard || shard.Range().Overlaps(keys.Range{Start: prefix, End: keys.PrefixEnd(prefix)}) {
			return MaxReplicaCount
		}
	}
	return p.GetDefaultCount()
}

// ApplyChange returns the policy after request, which has passed CheckReplicaCount. An error is a gRPC status.
func (p *ReplicationPolicy) ApplyChange(request *SetReplicasRequest) (*ReplicationPolicy, error) {
	next, prefix, isRaise := cmp.Or(p.CloneVT(), &ReplicationPolicy{}), request.Prefix, request.ReplicaCount == MaxReplicaCount
	if len(prefix) == 0 {
		next.AllHaveFive = isRaise
		return next, nil
	}
	next.Prefixes = slices.DeleteFunc(next.Prefixes, func(other []byte) bool { return bytes.HasPrefix(other, prefix) })
	enclosing := slices.IndexFunc(next.Prefixes, func(other []byte) bool { return bytes.HasPrefix(prefix, other) })
	switch {
	case len(prefix) > MaxKeyBytes:
		return nil, status.Errorf(codes.InvalidArgument, "the prefix has %d bytes; the limit is %d", len(prefix), MaxKeyBytes)
	case !isRaise && next.AllHaveFive:
		return nil, status.Errorf(codes.FailedPrecondition, "prefix %q cannot have fewer replicas than the default of 5; lower that first", prefix)
	case !isRaise && enclosing >= 0:
		return nil, status.Errorf(codes.FailedPrecondition, "prefix %q cannot have fewer replicas than prefix %q; lower that", prefix, next.Prefixes[enclosing])
	case !isRaise || enclosing >= 0:
	case len(next.Prefixes) == MaxReplicationPrefixes:
		return nil, status.Errorf(codes.FailedPrecondition, "%d prefixes have 5 replicas, which is the limit; use a shorter prefix", MaxReplicationPrefixes)
	default:
		next.Prefixes = append(next.Prefixes, bytes.Clone(prefix))
		slices.SortFunc(next.Prefixes, bytes.Compare)
	}
	return next, nil
}
