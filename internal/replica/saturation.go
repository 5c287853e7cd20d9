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
	// A write is delayed if it takes longer than maxLatency, and than
	// maxCommitMultiple of the fastest recent commits. Those measure the distance
	// to a majority and its disks' sync time, neither of which a split shortens.
	maxLatency        = 20 * time.Millisecond
	maxCommitMultiple = 4

	// A shard is saturated while minSaturatedWindows of the last historyWindows
	// were. They need not be adjacent, as a backlog comes and goes with the flushes.
	minSaturatedWindows = 3
	historyWindows      = 8
)

// nodeUsage is the state of the resources that a leader uses.
type nodeUsage struct {
	cpuUtilization, diskUtilization, storagePressure float64
}

// saturationDetector decides whether a shard's own load exceeds what its leader can serve promptly.
type saturationDetector struct {
	minCommitDuration time.Duration
	// committedCount and delayedCount are the writes of the current window.
	committedCount, delayedCount int
	// history has a bit for each window, the newest lowest.
	history uint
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
	rate := load.WritesPerSecond + load.ReadsPerSecond + load.WriteBytesPerSecond/bytesPerRequest
	isQueueing := float64(d.delayedCount) > maxDelayedShare*float64(d.committedCount) &&
		(usage.cpuUtilization >= queueingCPUUtilization || usage.diskUtilization >= queueingDiskUtilization)
	isBacklogged := load.RejectionsPerSecond > 0 || usage.storagePressure >= busyStoragePressure
	isExhausted := isQueueing || max(usage.cpuUtilization, usage.diskUtilization) >= fullUtilization
	d.history = d.history << 1 & (1<<historyWindows - 1)
	if isBacklogged && rate >= minBackloggedRate || isExhausted && rate >= minBusyRate {
		d.history |= 1
	}
	d.committedCount, d.delayedCount = 0, 0
	d.minCommitDuration += d.minCommitDuration / 16 // so that it follows a majority that moves farther away
}

func (d *saturationDetector) isSaturated() bool {
	return bits.OnesCount(d.history) >= minSaturatedWindows
}
