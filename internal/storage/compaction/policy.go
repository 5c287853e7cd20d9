package compaction

import "time"

// A compaction rewrites the part of the next level that its inputs overlap, so
// it costs less for each row the more flushes it takes at once. Level 0
// therefore grows until it costs too much in reads or in space. Its backlog is
// the highest of those costs, each as a share of its limit. See journal/compaction.md.
const (
	// All key ranges deepen together, so one threshold would compact them in a
	// wave. From pacedBacklog on, each flushed byte instead pays for bytes of
	// compaction: none at first, and duePrice times its cost at a backlog of 1.
	pacedBacklog = 0.5
	duePrice     = 2
	// From urgentBacklog on, Defer has no effect, and each backlogPerCompaction allows one more compaction.
	urgentBacklog        = 1.25
	backlogPerCompaction = 0.1
	// Above healthyBacklog writes are slowed, and at maxBacklog they stop.
	healthyBacklog = 1.5
	maxBacklog     = 2
)

// These limits are in level-0 sublevels. A point read tests one filter for each, and a scan reads one block.
const (
	// MinDepth is where Pebble starts to ask for compactions.
	MinDepth = 4
	// DueDepth is a backlog of 1.
	DueDepth = 48
	// HealthyDepth is the most that slows no write.
	HealthyDepth int = DueDepth * healthyBacklog
)

const (
	// maxSpaceRatio bounds a store's files over its live rows, apart from a surge's.
	maxSpaceRatio = 3
	// maxFreeShare bounds level 0 of all of a node's stores over the disk's free space.
	maxFreeShare = 2.0 / 3
	// With more than shortFreeBytes, that only makes compaction urgent. Its own output lowers the free space for a while.
	// The free space beyond it is spare, and bounds all deferred work.
	shortFreeBytes = 1 << 30
	// A store's recent flushes, which decay over surgeDuration, are a surge's as far as
	// they exceed minSurgeBytes. Those of a node's stores count up to maxSurgeBytes together,
	// and up to maxSurgeShare of the spare space.
	surgeDuration = 5 * time.Minute
	minSurgeBytes = 256 << 20
	maxSurgeBytes = 16 << 30
	maxSurgeShare = 0.5
	// MinGarbageBytes is the least space that is worth a flush or a compaction of its own.
	MinGarbageBytes = 1 << 20
	// Without spare space, a store still keeps garbage of shortGarbageShare of its size, up to maxShortGarbageBytes.
	shortGarbageShare    = 1.0 / 32
	maxShortGarbageBytes = 16 << 20

	// maxExcessSeekCount seeks of scans cost about as much CPU as one compaction.
	maxExcessSeekCount = 200_000
	// maxCreditBytes bounds the credit and the debt. It is about two compactions.
	maxCreditBytes = 512 << 20
	// flushWeight is that of the last flush in the mean size of flushes.
	flushWeight = 0.25
	// idleTimeout after its last flush, a store runs every compaction that Pebble asks for.
	idleTimeout = 5 * time.Minute
	// permitDuration lets Pebble load the statistics of new tables, and rewrite those that are full of deletions.
	permitDuration = 5 * time.Second
)

// Files describes a store's table files.
type Files struct {
	// Depth is the number of level-0 sublevels.
	Depth                      int
	TotalBytes, LevelZeroBytes int64
	// LargestLevelBytes is that of the largest other level. It holds each key once, so it stands for the live rows.
	LargestLevelBytes int64
	// BaseLevelBytes is the size of the first other level that has files.
	BaseLevelBytes int64
	// DeletedBytes is Pebble's estimate of the rows that deletions hide. It is half of the files if all are deleted,
	// and takes each row to have the mean size.
	DeletedBytes int64
}

// nodeState is the part of the demand that all of a node's stores share.
type nodeState struct {
	// surgeExcess is the ratio by which the stores' recent flushes exceed what a surge may keep, if they do.
	surgeExcess float64
	// diskBacklog is the size of every store's level 0 over what the disk's free space allows.
	diskBacklog float64
	// fileRatio is the size of every store's files over the spare space.
	fileRatio float64
	// isDiskShort means that there is no spare space.
	isDiskShort bool
}

func newNodeState(recentFlushBytes float64, files Files, freeBytes int64) nodeState {
	spareBytes := float64(max(freeBytes-shortFreeBytes, 1))
	return nodeState{
		surgeExcess: recentFlushBytes / min(maxSurgeBytes, maxSurgeShare*spareBytes),
		diskBacklog: getDiskBacklog(files.LevelZeroBytes, freeBytes),
		fileRatio:   float64(files.TotalBytes) / spareBytes,
		isDiskShort: freeBytes <= shortFreeBytes,
	}
}

// Garbage is the size of the rows in a store's files that newer ones hide.
type Garbage struct{ DeletedBytes, ReplacedBytes int64 }

func getDiskBacklog(levelZeroBytes, freeBytes int64) float64 {
	free := float64(max(freeBytes, 1))
	return min(float64(levelZeroBytes)/(maxFreeShare*free), max(urgentBacklog, healthyBacklog*shortFreeBytes/free))
}

// demand is what decides whether a store compacts.
type demand struct {
	Files
	nodeState
	recentFlushBytes, meanFlushBytes float64
	idleDuration                     time.Duration // since the last flush
	permittedDuration                time.Duration // what remains of permitDuration
	// excessSeekCount counts the seeks, since the last compaction, that scans
	// would not have needed at MinDepth.
	excessSeekCount int64
	// creditBytes is what flushes have paid for and compactions have not written.
	creditBytes int64
	// progressBytes is what compactions have written since level 0 last shrank, or reached DueDepth.
	progressBytes     int64
	isReclaiming      bool
	isPaused          bool
	isStopped         bool
	deferralCount     int
	isRoutineDeferred bool
	// noSpaceCount compactions have failed for lack of space since one last succeeded.
	noSpaceCount int
}

// exceedsSpareSpace reports whether garbageBytes are more than the store's share of the spare space.
func (d *demand) exceedsSpareSpace(garbageBytes int64) bool {
	minBytes := max(min(int64(shortGarbageShare*float64(d.TotalBytes)), maxShortGarbageBytes), MinGarbageBytes)
	return garbageBytes >= minBytes && (d.isDiskShort || float64(garbageBytes)*d.fileRatio > float64(max(d.TotalBytes, garbageBytes)))
}

func (d *demand) getSurgeBytes() int64 {
	if d.idleDuration >= idleTimeout || d.diskBacklog >= 1 {
		return 0
	}
	return max(int64(d.recentFlushBytes/max(d.surgeExcess, 1))-minSurgeBytes, 0)
}

// getCost returns the bytes that a compaction writes for each byte of level 0.
func (f Files) getCost() float64 {
	return 1 + float64(f.BaseLevelBytes)/float64(max(f.LevelZeroBytes, 1))
}

// getDepthBacklog averages the depth of the deepest key range and the mean depth that
// running compactions have yet to remove. The first falls only when the last range is
// done, so by itself it would stop writes until then, and not slow them to the pace of compaction.
func (d *demand) getDepthBacklog() float64 {
	remainingBytes := max(float64(d.LevelZeroBytes)-float64(d.progressBytes)/d.getCost(), 0)
	meanDepth := float64(d.Depth)
	if d.LevelZeroBytes > 0 {
		meanDepth = remainingBytes / max(d.meanFlushBytes, float64(d.LevelZeroBytes)/float64(d.Depth))
	}
	return (float64(d.Depth) + meanDepth) / 2 / DueDepth
}

func (d *demand) getBacklog() float64 {
	allowedBytes := maxSpaceRatio*d.LargestLevelBytes - (d.TotalBytes - d.LevelZeroBytes)
	// Wasted space slows no write while the disk has room.
	space := min(float64(d.LevelZeroBytes-d.getSurgeBytes())/float64(max(allowedBytes, 1)), 1)
	diskBacklog := d.diskBacklog
	if d.noSpaceCount > 0 { // Only deletions can make the compaction fit, and pressure would stop them.
		diskBacklog = min(diskBacklog, healthyBacklog)
	}
	// Below MinDepth, no compaction would lower the backlog.
	return min(max(d.getDepthBacklog(), space, diskBacklog), float64(d.Depth)/MinDepth)
}

// getLimit returns the number of running compactions, on the whole node, below
// which the store may start one. One steady compaction disturbs requests less
// than a burst of several, so it exceeds baseLimit only as the store falls behind.
func (d *demand) getLimit(baseLimit int) int {
	backlog := d.getBacklog()
	isDue := backlog >= 1 || d.idleDuration >= idleTimeout || d.isReclaiming || d.permittedDuration > 0 || d.excessSeekCount >= maxExcessSeekCount
	switch {
	case d.isPaused || d.isStopped:
		return 0
	case d.isDiskShort: // Nothing is deferred, and each running compaction needs space for its output.
		return 1
	case backlog >= urgentBacklog:
		return baseLimit + 1 + int((backlog-urgentBacklog)/backlogPerCompaction)
	case d.isRoutineDeferred && !d.isReclaiming && d.permittedDuration == 0 && d.excessSeekCount < maxExcessSeekCount:
		return 0
	case isDue && d.deferralCount == 0:
		return baseLimit
	case d.creditBytes > 0 && d.deferralCount == 0:
		return 1
	}
	return 0
}

// hasGarbage reports whether the files waste space that Pebble, which looks
// only at depths and level sizes, might never reclaim.
func (d *demand) hasGarbage(measured Garbage) bool {
	deletedBytes := max(d.DeletedBytes, measured.DeletedBytes)
	return d.TotalBytes >= MinGarbageBytes && (4*(deletedBytes-d.getSurgeBytes()) >= d.TotalBytes ||
		d.exceedsSpareSpace(deletedBytes+measured.ReplacedBytes) || d.idleDuration >= idleTimeout && d.TotalBytes >= 2*d.LargestLevelBytes)
}

func (d *demand) countFlush(byteCount int64) {
	price := duePrice * d.getCost() * max(d.getBacklog()-pacedBacklog, 0) / (1 - pacedBacklog)
	d.creditBytes = min(d.creditBytes+int64(price*float64(byteCount)), maxCreditBytes)
	d.recentFlushBytes += float64(byteCount)
	d.meanFlushBytes += (float64(byteCount) - d.meanFlushBytes) * flushWeight
	d.idleDuration = 0
}

func (d *demand) countCompaction(byteCount int64) {
	d.creditBytes = max(d.creditBytes-byteCount, -maxCreditBytes)
	d.progressBytes += byteCount
}

func (d *demand) setFiles(files Files) {
	if files.LevelZeroBytes < d.LevelZeroBytes || d.Depth < DueDepth {
		d.progressBytes = 0
	}
	d.Files = files
}

func (d *demand) countTime(elapsed time.Duration) {
	d.recentFlushBytes /= 1 + elapsed.Seconds()/surgeDuration.Seconds()
	d.idleDuration += elapsed
	d.permittedDuration = max(d.permittedDuration-elapsed, 0)
}
