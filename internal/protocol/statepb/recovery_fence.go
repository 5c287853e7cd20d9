package statepb

import (
	"cmp"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
)

// ExcludesNode reports whether the node is retired. f may be nil, as for the other methods.
func (f *RecoveryFence) ExcludesNode(id ids.NodeID) bool {
	_, isFound := slices.BinarySearch(f.GetRetiredNodeIds(), uint64(id))
	return isFound
}

// ExcludesReplica reports whether the replica belongs to a shard that a recovery has given up.
func (f *RecoveryFence) ExcludesReplica(shard ids.ShardID, id ids.ReplicaID) bool {
	index, isFound := slices.BinarySearchFunc(f.GetShards(), uint64(shard), func(fenced *RecoveryFence_Shard, shardID uint64) int {
		return cmp.Compare(fenced.Id, shardID)
	})
	return isFound && uint64(id) < f.Shards[index].NextReplicaId
}

// MergeWith returns the fence that excludes whatever f or other does. It changes neither.
func (f *RecoveryFence) MergeWith(other *RecoveryFence) *RecoveryFence {
	nodeIDs, shards := slices.Concat(f.GetRetiredNodeIds(), other.GetRetiredNodeIds()), slices.Concat(f.GetShards(), other.GetShards())
	slices.Sort(nodeIDs)
	slices.SortFunc(shards, func(a, b *RecoveryFence_Shard) int {
		return cmp.Or(cmp.Compare(a.Id, b.Id), cmp.Compare(b.NextReplicaId, a.NextReplicaId))
	})
	return &RecoveryFence{
		Epoch: max(f.GetEpoch(), other.GetEpoch()), RetiredNodeIds: slices.Compact(nodeIDs),
		Shards: slices.CompactFunc(shards, func(a, b *RecoveryFence_Shard) bool { return a.Id == b.Id }),
	}
}
