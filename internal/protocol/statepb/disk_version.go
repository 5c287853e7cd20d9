package statepb

import "github.com/finchline/splitkv/internal/base/ids"

// MaxIdentityFormat is the newest format of Identity, and the first with disk_version.
const MaxIdentityFormat = 3

// DecodeDiskVersion returns the lowest cluster version that a release must know to open the data directory.
func (x *Identity) DecodeDiskVersion() ids.ClusterVersion {
	if x.GetFormatVersion() < MaxIdentityFormat {
		return ids.DecodeClusterVersion(x.GetFormatVersion())
	}
	return ids.ClusterVersion(x.DiskVersion)
}

// SetDiskVersion stores version in the oldest format that the releases without that version refuse.
func (x *Identity) SetDiskVersion(version ids.ClusterVersion) {
	x.FormatVersion, x.DiskVersion = min(uint32(version), MaxIdentityFormat), uint32(version)
}
