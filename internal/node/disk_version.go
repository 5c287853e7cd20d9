package node

import (
	"fmt"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// GetClusterVersion returns the version whose commands and formats the started node may use.
func (n *Node) GetClusterVersion() ids.ClusterVersion { return n.directory.GetClusterVersion() }

// GetDiskVersion returns the lowest cluster version that the release of this node, and of each peer, must know.
func (n *Node) GetDiskVersion() ids.ClusterVersion {
	return ids.DecodeClusterVersion(n.diskVersion.Load())
}

func (h directoryHost) RaiseDiskVersion(version ids.ClusterVersion) {
	switch {
	case version <= h.shared.Catalog.Identity().DecodeDiskVersion():
	case version > h.options.MaxClusterVersion:
		h.options.OnFailure(fmt.Errorf("the cluster requires version %d, but this release knows only up to %d; upgrade the node",
			version, h.options.MaxClusterVersion))
	default:
		if h.GetDiskVersion() < ids.ClusterVersion2 {
			// A release of version 1 may have lowered a peer's epoch. Pings have corrected that
			// between nodes that share a shard. Any others would first meet during a repair.
			h.peerEpochs.retainPeers(h.collectShardMembers())
		}
		h.shared.Catalog.Update(func() { h.diskVersion.Store(uint32(version)) }, func(batch *catalog.Batch) {
			batch.EditIdentity(func(identity *statepb.Identity) {
				identity.SetDiskVersion(version)
				identity.PeerEpochs = h.peerEpochs.encode()
			})
		})
	}
}

// collectShardMembers returns the set of nodes that share a shard with this one.
func (n *Node) collectShardMembers() map[ids.NodeID]bool {
	members := make(map[ids.NodeID]bool)
	for _, shard := range n.shared.Catalog.Shards() {
		if record := n.shared.Catalog.Get(shard); !isTombstone(record) {
			for _, member := range record.Shard.Replicas {
				members[member.NodeID()] = true
			}
		}
	}
	return members
}
