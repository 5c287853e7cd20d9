package split

import (
	"cmp"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// agreementSeconds covers the begin entry, the replicas' reports and the commit entry.
	agreementSeconds = 0.1
	// Creating a child's store takes childSeconds of work, and waits for syncCount
	// syncs in a row, which overlap those of its siblings.
	childSeconds = 0.005
	syncCount    = 15
	// minCopyShare of the bandwidth reaches a copy on a saturated disk.
	minCopyShare = 0.1
)

// EstimateSeconds returns how long record should take on a store of byteCount
// bytes, on a node with the given resources.
func EstimateSeconds(record *pb.Split, byteCount int64, resources signals.Resources) float64 {
	seconds := agreementSeconds + childSeconds*float64(len(record.ListChildIDs())) + syncCount*resources.DiskWait.Seconds()
	if record.Cut != pb.Cut_CUT_COPY {
		return seconds
	}
	bytesPerSecond := float64(cmp.Or(record.CopyBytesPerSecond, defaultCopyBytesPerSecond))
	if resources.DiskBytesPerSecond > 0 {
		bytesPerSecond = min(bytesPerSecond, resources.DiskBytesPerSecond*max(1-resources.DiskUtilization, minCopyShare))
	}
	return seconds + float64(byteCount)/bytesPerSecond
}
