package node

import (
	"fmt"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// GetClusterVersion returns the version whose commands and formats the started node may use.
func (n *Node) GetClusterVersion() ids.ClusterVersion { return n.directory.GetClusterVersion() }

func (h directoryHost) GetDiskVersion() ids.ClusterVersion {
	return ids.DecodeClusterVersion(h.diskVersion.Load())
}

func (h directoryHost) RaiseDiskVersion(version ids.ClusterVersion) {
	switch {
	case version <= ids.DecodeClusterVersion(h.shared.Catalog.Identity().FormatVersion):
	case version > h.options.MaxClusterVersion:
		h.options.OnFailure(fmt.Errorf("the cluster requires version %d, but this release knows only up to %d; upgrade the node",
			version, h.options.MaxClusterVersion))
	default:
		h.shared.Catalog.Update(func() { h.diskVersion.Store(uint32(version)) }, func(batch *catalog.Batch) {
			batch.EditIdentity(func(identity *statepb.Identity) { identity.FormatVersion = uint32(version) })
		})
	}
}
