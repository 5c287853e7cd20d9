package storage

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
	// minCompactionDepth is where Pebble starts to ask for compactions.
	minCompactionDepth = 4
	// All key ranges deepen together, so one threshold would compact them in a
	// wave. From pacedDepth on, each flushed byte instead pays for one byte of
	// compaction for every sublevelsPerCredit further sublevels.
	pacedDepth         = 10
	sublevelsPerCredit = 10
	// maxRestingDepth is where a compaction is due, whatever the reads.
	maxRestingDepth = 32
	// From urgentDepth on, each sublevelsPerCompaction allow one more
	// compaction, and DeferCompactions has no effect.
	urgentDepth            = 42
	sublevelsPerCompaction = 3
	// HealthyReadAmplification is the most that causes no Pressure.
	HealthyReadAmplification = 48
	maxReadAmplification     = 68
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

// compactionDemand is what decides whether a store compacts.
type compactionDemand struct {
	depth                      int
	levelZeroBytes, lowerBytes int64
	// excessSeekCount counts the seeks, since the last compaction, that scans
	// would not have needed at minCompactionDepth.
	excessSeekCount int64
	// creditBytes is what flushes have paid for and compactions have not written.
	creditBytes   int64
	isBusy        bool // the last flush is within idleTimeout
	isPaused      bool
	isFrozen      bool // the store's files are about to be deleted
	deferralCount int
}

// getLimit returns the number of running compactions, on the whole node, below
// which the store may start one. One steady compaction disturbs requests less
// than a burst of several, so it exceeds baseLimit only as the store falls behind.
func (d compactionDemand) getLimit(baseLimit int) int {
	isDue := !d.isBusy || d.creditBytes > 0 || d.depth >= maxRestingDepth ||
		d.levelZeroBytes >= maxLevelZeroRatio*d.lowerBytes || d.excessSeekCount >= maxExcessSeekCount
	switch {
	case d.isPaused || d.isFrozen:
		return 0
	case d.depth >= urgentDepth:
		return baseLimit + 1 + (d.depth-urgentDepth)/sublevelsPerCompaction
	case isDue && d.deferralCount == 0:
		return baseLimit
	}
	return 0
}

func (d *compactionDemand) countFlush(byteCount int64) {
	d.creditBytes = min(d.creditBytes+byteCount*int64(max(d.depth-pacedDepth, 0))/sublevelsPerCredit, maxCreditBytes)
}

func (d *compactionDemand) countCompaction(byteCount int64) {
	d.creditBytes = max(d.creditBytes-byteCount, -maxCreditBytes)
}

// ResumeCompactions lets a store compact after OpenStaged or CutByLink.
func (s *Store) ResumeCompactions() {
	s.compactions.updateDemand(func(d *compactionDemand) { d.isPaused = false })
	s.engine.compactions.grant()
}

// DeferCompactions keeps the store from starting a compaction until resume is
// called, once, unless that is about to cause Pressure. Neither call blocks.
func (s *Store) DeferCompactions() (resume func()) {
	s.compactions.updateDemand(func(d *compactionDemand) { d.deferralCount++ })
	return func() { s.raiseDemand(func(d *compactionDemand) { d.deferralCount-- }) }
}

// raiseDemand starts, in the background, the compactions that update permits.
func (s *Store) raiseDemand(update func(*compactionDemand)) {
	if s.compactions.updateDemand(update) {
		s.engine.options.Runtime.Go(s.engine.compactions.grant)
	}
}

func (s *Store) countScan() {
	if excess := s.ReadAmplification() - minCompactionDepth; excess > 0 {
		s.raiseDemand(func(d *compactionDemand) { d.excessSeekCount += int64(excess) })
	}
}

// markBusy starts or extends the idleTimeout. It runs on the task that ingests.
func (s *Store) markBusy() {
	s.compactions.updateDemand(func(d *compactionDemand) { d.isBusy = true })
	s.cancelIdleTimeout()
	s.cancelIdleTimeout = s.engine.options.Runtime.After(idleTimeout, func() {
		s.raiseDemand(func(d *compactionDemand) { d.isBusy = false })
	})
}

func (s *Store) completeCompaction() {
	s.compactions.updateDemand(func(d *compactionDemand) { d.excessSeekCount = 0 })
	s.updateDiskStats()
	s.renewIndex()
}
