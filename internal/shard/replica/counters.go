package replica

import (
	"sync/atomic"

	"github.com/finchline/splitkv/internal/base/histogram"
)

// Counters are cumulative over a node's replicas.
type Counters struct {
	AppliedWrites, Conflicts, Reads, Rejections atomic.Int64
	// FollowerReads is the part of Reads that followers have served.
	FollowerReads                              atomic.Int64
	Proposals, Campaigns, TermsLed             atomic.Int64
	LearnerAppends, DroppedLogHolds            atomic.Int64
	CompletedSplits, AbortedSplits             atomic.Int64
	PeakBufferMemoryBytes, PeakBufferDiskBytes atomic.Int64
	// CutoverPauses run from a parent's commit entry until a child's first leader evaluates.
	CutoverPauses histogram.Durations
}

func raiseTo(peak *atomic.Int64, value int64) {
	for current := peak.Load(); value > current && !peak.CompareAndSwap(current, value); {
		current = peak.Load()
	}
}
