package ids

// ClusterVersion says which log commands and stored formats a cluster may use.
// It only rises, and only once no node can start an older release. Test it with
// Allows, not by comparing numbers.
type ClusterVersion uint32

const (
	// ClusterVersion1 is that of the releases that predate cluster versions, in
	// whose messages and records the field reads as zero.
	ClusterVersion1 ClusterVersion = iota + 1
	// ClusterVersion2 is that of the releases 729ebc2 and 7502f6a.
	ClusterVersion2
	// ClusterVersion3 is that of the release f81485f6.
	ClusterVersion3
	// ClusterVersion4 is that of this release.
	ClusterVersion4
	// DevelopmentClusterVersion also allows the unfinished features. Only tests reach it.
	DevelopmentClusterVersion
)

// MaxClusterVersion is the highest version that this binary can run.
var MaxClusterVersion = selectMaxClusterVersion()

// developmentBuild is set by the linker, in the binary of harness.GetDevelopmentBinary.
var developmentBuild string

func selectMaxClusterVersion() ClusterVersion {
	if developmentBuild != "" {
		return DevelopmentClusterVersion
	}
	return ClusterVersion4
}

// DecodeClusterVersion converts a protobuf field to a ClusterVersion.
func DecodeClusterVersion(field uint32) ClusterVersion {
	return max(ClusterVersion(field), ClusterVersion1)
}

// Release orders the releases, for features that depend only on the other end of
// a connection. It is zero for 7502f6a and earlier, and for plain gRPC callers.
type Release uint32

const (
	// Release1 is f81485f6, the first release that sends its number.
	Release1 Release = 1
	// Release2 is this release.
	Release2 Release = 2
	// CurrentRelease is the number that this binary sends.
	CurrentRelease = Release2
)
