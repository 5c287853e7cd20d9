package peers

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// HasEarlierRelease reports whether a member of shard may run a release that cannot restore
// the value of a conflict. A peer that has never replied counts until it is suspected.
func (t *Tracker) HasEarlierRelease(shard *pb.Shard) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.ContainsFunc(shard.Replicas, func(replica *pb.Replica) bool {
		p := t.peers[replica.NodeID()]
		return p != nil && !p.restoresConflictValues && (p.bootID != 0 || p.isLive())
	})
}
