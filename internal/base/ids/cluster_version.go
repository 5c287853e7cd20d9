package ids

// ClusterVersion says which log commands and stored formats a cluster may use.
// It only rises, and only once no node can start an older release.
type ClusterVersion uint32

const (
	// ClusterVersion1 is that of the releases that predate cluster versions, in
	// whose messages and records the field reads as zero.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 allows log entries of format 2. docs/formats.md lists what they may hold.
	ClusterVersion2 ClusterVersion = 2
	// MaxClusterVersion is the highest version that this release can run.
	MaxClusterVersion = ClusterVersion2
)

// DecodeClusterVersion converts a protobuf field to a ClusterVersion.
func DecodeClusterVersion(field uint32) ClusterVersion {
	return max(ClusterVersion(field), ClusterVersion1)
}
