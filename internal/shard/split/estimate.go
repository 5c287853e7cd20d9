package split

import (
	"cmp"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// agreementSeconds covers the begin entry, the replicas' reports and the commit entry.
	agreementSeconds = 0.15
	// childSeconds is the time to create one child's store.
	childSeconds = 0.01
)

// EstimateSeconds returns how long record should take on a store of byteCount
// bytes, on a node with the given resources.
func EstimateSeconds(record *pb.Split, byteCount int64, _ signals.Resources) float64 {
	seconds := agreementSeconds + childSeconds*float64(len(record.ListChildIDs()))
	if record.Cut == pb.Cut_CUT_COPY {
		seconds += float64(byteCount) / float64(cmp.Or(record.CopyBytesPerSecond, defaultCopyBytesPerSecond))
	}
	return seconds
}
