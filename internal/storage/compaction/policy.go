package compaction

import "time"

// A compaction rewrites the part of the next level that its inputs overlap, so
// it costs less for each row the more flushes it takes at once. A deep level 0
// hardly slows a point read, which tests one filter for each sublevel, but a
// scan reads a block from each, and overwritten rows keep their space. Level 0
// therefore grows until one of those costs exceeds that of a compaction. See
// journal/compaction.md.
//
// These limits are in level-0 sublevels.
const (
	// MinDepth is where Pebble starts to ask for compactions.
	MinDepth = 4
	// All key ranges deepen together, so one threshold would compact them in a
	// wave. From pacedDepth on, each flushed byte instead pays for one byte of
	// compaction for every sublevelsPerCredit further sublevels.
	pacedDepth         = 10
	sublevelsPerCredit = 10
	// DueDepth is where a compaction is due, whatever the reads.
	DueDepth = 32
	// From urgentDepth on, each sublevelsPerCompaction allow one more
	// compaction, and Defer has no effect.
	urgentDepth            = 42
	sublevelsPerCompaction = 3
	// HealthyDepth is the most that causes no Pressure.
	HealthyDepth = 48
	maxDepth     = 68
)

const (
	// maxLevelZeroRatio bounds the size of level 0 over that of the other levels.
	maxLevelZeroRatio = 2
	// maxExcessSeekCount seeks of scans cost about as much CPU as one compaction.
	maxExcessSeekCount = 200_000
	// maxCreditBytes bounds the credit and the debt. It is about two compactions.
	maxCreditBytes = 512 << 20
	// idleTimeout after its last flush, a store runs every compaction that Pebble asks for.
	idleTimeout = 5 * time.Minute
)

// Files describes a store's table files.
type Files struct {
	// Depth is the number of level-0 sublevels.
	Depth                      int
	LevelZeroBytes, LowerBytes int64
}

// demand is what decides whether a store compacts.
type demand struct {
	Files
	// excessSeekCount counts the seeks, since the last compaction, that scans
	// would not have needed at MinDepth.
	excessSeekCount int64
	// creditBytes is what flushes have paid for and compactions have not written.
	creditBytes   int64
	isBusy        bool // the last flush is within idleTimeout
	isPaused      bool
	isStopped     bool // the store's files are about to be deleted
	deferralCount int
}

// getLimit returns the number of running compactions, on the whole node, below
// which the store may start one. One steady compaction disturbs requests less
// than a burst of several, so it exceeds baseLimit only as the store falls behind.
func (d demand) getLimit(baseLimit int) int {
	isDue := !d.isBusy || d.creditBytes > 0 || d.Depth >= DueDepth ||
		d.LevelZeroBytes >= maxLevelZeroRatio*d.LowerBytes || d.excessSeekCount >= maxExcessSeekCount
	switch {
	case d.isPaused || d.isStopped:
		return 0
	case d.Depth >= urgentDepth:
		return baseLimit + 1 + (d.Depth-urgentDepth)/sublevelsPerCompaction
	case isDue && d.deferralCount == 0:
		return baseLimit
	}
	return 0
}

func (d *demand) countFlush(byteCount int64) {
	d.creditBytes = min(d.creditBytes+byteCount*int64(max(d.Depth-pacedDepth, 0))/sublevelsPerCredit, maxCreditBytes)
}

func (d *demand) countCompaction(byteCount int64) {
	d.creditBytes = max(d.creditBytes-byteCount, -maxCreditBytes)
}

// GetPressure is 0 at HealthyDepth, and 1 where no write should be admitted.
func GetPressure(depth int) float64 { return float64(depth-HealthyDepth) / (maxDepth - HealthyDepth) }
