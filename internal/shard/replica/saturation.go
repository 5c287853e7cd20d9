package replica

import (
	"math/bits"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// A shard is the cause of refusals or storage pressure only from
	// minBackloggedRate requests a second on, and of high utilization only from
	// minBusyRate on. Each bytesPerRequest written count as one more request.
	minBackloggedRate = 1000
	minBusyRate       = 10_000
	bytesPerRequest   = 1 << 10

	busyStoragePressure = 0.25
	// A resource is exhausted at fullUtilization, or at its queueing level if
	// maxDelayedShare of the writes are delayed. That level is lower for the CPU,
	// whose mean hides the bursts of flushes and garbage collections.
	fullUtilization         = 0.9
	queueingCPUUtilization  = 0.5
	queueingDiskUtilization = 0.8
	maxDelayedShare         = 0.01
	// Utilization alone says little about the CPU, as batches grow with the load. It
	// explains delayed writes only from queueingRunQueueDelay on. From
	// starvedRunQueueDelay on, clients see a delay even if the leader does not: a
	// request passes through about eight tasks, several of them outside the leader.
	queueingRunQueueDelay = time.Millisecond
	starvedRunQueueDelay  = 4 * time.Millisecond
	// A write is delayed if it takes longer than maxLatency, and than
	// maxCommitMultiple of the fastest recent commits. Those measure the distance
	// to a majority and its disks' sync time, neither of which a split shortens.
	maxLatency        = 20 * time.Millisecond
	maxCommitMultiple = 4

	// A shard is saturated while minSaturatedWindows of the last historyWindows
	// were. They need not be adjacent, as a backlog comes and goes with the flushes.
	minSaturatedWindows = 3
	historyWindows      = 8
	// Starvation may recur only with each flush, seconds apart. So a shard is also
	// saturated while minStarvationCount periods of it began in the last starvationHistoryWindows.
	minStarvationCount       = 2
	starvationHistoryWindows = 20
)

// nodeUsage is the state of the resources that a leader uses.
type nodeUsage struct {
	cpuUtilization, diskUtilization, storagePressure float64
	runQueueDelay                                    time.Duration
}

// saturationDetector decides whether a shard's own load exceeds what its leader can serve promptly.
type saturationDetector struct {
	minCommitDuration time.Duration
	// committedCount and delayedCount are the writes of the current window.
	committedCount, delayedCount int
	history, starvationHistory   windowHistory
}

// windowHistory has a bit for each window, the newest lowest.
type windowHistory uint32

func (h *windowHistory) addWindow(isSet bool) {
	if *h <<= 1; isSet {
		*h |= 1
	}
}

func (h *windowHistory) countSetWindows(windowCount int) int {
	return bits.OnesCount32(uint32(*h) & (1<<windowCount - 1))
}

// countPeriods counts the runs of set windows that began in the last windowCount.
func (h *windowHistory) countPeriods(windowCount int) int {
	starts := *h &^ (*h >> 1)
	return starts.countSetWindows(windowCount)
}

// observeCommit records an entry of writeCount writes, the oldest of which was
// answered after latency. commitDuration is the part since the entry's proposal.
func (d *saturationDetector) observeCommit(writeCount int, latency, commitDuration time.Duration) {
	if d.minCommitDuration == 0 || commitDuration < d.minCommitDuration {
		d.minCommitDuration = commitDuration
	}
	if d.committedCount += writeCount; latency > max(maxLatency, maxCommitMultiple*d.minCommitDuration) {
		d.delayedCount += writeCount
	}
}

func (d *saturationDetector) endWindow(load *pb.ShardLoad, usage nodeUsage) {
	rate := load.AdmittedPerSecond() + load.WriteBytesPerSecond/bytesPerRequest
	isCPUContended := usage.cpuUtilization >= queueingCPUUtilization && usage.runQueueDelay >= queueingRunQueueDelay
	isQueueing := float64(d.delayedCount) > maxDelayedShare*float64(d.committedCount) &&
		(isCPUContended || usage.diskUtilization >= queueingDiskUtilization)
	isBacklogged := load.RejectionsPerSecond > 0 || usage.storagePressure >= busyStoragePressure
	isExhausted := isQueueing || max(usage.cpuUtilization, usage.diskUtilization) >= fullUtilization
	isStarved := isCPUContended && usage.runQueueDelay >= starvedRunQueueDelay
	d.history.addWindow(isBacklogged && rate >= minBackloggedRate || (isExhausted || isStarved) && rate >= minBusyRate)
	d.starvationHistory.addWindow(isStarved && rate >= minBusyRate)
	d.committedCount, d.delayedCount = 0, 0
	d.minCommitDuration += d.minCommitDuration / 16 // so that it follows a majority that moves farther away
}

func (d *saturationDetector) isSaturated() bool {
	return d.history.countSetWindows(historyWindows) >= minSaturatedWindows ||
		d.starvationHistory.countPeriods(starvationHistoryWindows) >= minStarvationCount
}
