package signals

import (
	"math/bits"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// SampleInterval is the period at which the detectors take readings.
const SampleInterval = 250 * time.Millisecond

// LoadWindow is the time over which a leader averages a busy shard's rates.
const LoadWindow = time.Second

const (
	// MaxWait is the longest acceptable wait for one resource. A request waits for about six in turn.
	MaxWait = 4 * time.Millisecond
	// maxRunQueueDelay is higher, because that signal is a p99.
	maxRunQueueDelay = 2 * MaxWait
	// A resource has no headroom from fullUtilization on. Below minOwnUtilization,
	// the node's own work is not what makes it slow.
	fullUtilization   = 0.9
	minOwnUtilization = 0.35
	// The kernel's work on a node's packets and the hypervisor can leave it less than that. So minStarvedUtilization
	// suffices after starvedSampleCount samples, by when a leader whose peers are faster has handed over.
	minStarvedUtilization = 0.15
	starvedSampleCount    = 3 * samplesPerSecond
	// Below minContendedUtilization, tasks wait for the kernel or the hypervisor beside idle cores.
	minContendedUtilization = 0.75
	// maxStoragePressure is where a backlog of flushes or compactions starts to slow writes noticeably.
	maxStoragePressure = 0.25
	// MinSaturatingCost is the least cost a second, about 1,000 small writes, that a
	// shard must serve to count as the cause of its waits.
	MinSaturatingCost = 3000
)

// history has a bit for each sample, the newest lowest.
type history uint32

// addSample reports whether the sample is set, and so are minCount of the last 2*minCount.
// They need not be adjacent, as a backlog comes and goes with the flushes.
func (h *history) addSample(isSet bool, minCount int) bool {
	if *h <<= 1; isSet {
		*h |= 1
	}
	return isSet && bits.OnesCount64(uint64(*h)&(1<<(2*minCount)-1)) >= minCount
}

const samplesPerSecond = int(time.Second / SampleInterval)

// LacksCores reports whether tasks wait for cores that are busy, with whoever's work.
func LacksCores(coreUtilization float64, runQueueDelay time.Duration) bool {
	return coreUtilization >= minContendedUtilization && runQueueDelay >= maxRunQueueDelay
}

// NodeDetector finds the resource that a node's own work saturates.
type NodeDetector struct {
	cpu, starvation, disk history
	// excessDiskWait is the recent mean of what the wait for a core does not explain of that for the disk.
	excessDiskWait time.Duration
}

// AddSample returns the resource that has been saturated for about a second, if any.
func (d *NodeDetector) AddSample(r Resources) pb.Resource {
	lacksCores := LacksCores(r.CoreUtilization, r.RunQueueDelay)
	isCPUBound := d.cpu.addSample(lacksCores && r.CPUUtilization >= minOwnUtilization, samplesPerSecond)
	isStarved := lacksCores && r.CoreUtilization >= fullUtilization && r.CPUUtilization >= minStarvedUtilization
	isCPUBound = d.starvation.addSample(isStarved, starvedSampleCount) || isCPUBound
	// Flushes also fall behind for lack of CPU.
	isDiskBehind := r.StoragePressure >= maxStoragePressure && r.CoreUtilization < fullUtilization
	// The utilization is zero while the bandwidth is measured again.
	isDiskStillSlow := d.disk&1 == 1 && r.DiskUtilization == 0 && r.getExcessDiskWait() >= MaxWait
	isDiskBound := d.disk.addSample(r.DiskUtilization >= fullUtilization || isDiskBehind || isDiskStillSlow, samplesPerSecond)
	d.excessDiskWait += (r.getExcessDiskWait() - d.excessDiskWait) / time.Duration(2*samplesPerSecond)
	switch {
	case isDiskBound && (!lacksCores || d.excessDiskWait > 0):
		return pb.Resource_RESOURCE_DISK
	case isCPUBound:
		return pb.Resource_RESOURCE_CPU
	}
	return pb.Resource_RESOURCE_UNSPECIFIED
}

// getExcessDiskWait deducts the waits for a core that follow a write and its sync.
func (r Resources) getExcessDiskWait() time.Duration { return r.DiskWait - 2*r.RunQueueDelay }

// ShardSample is a reading of a shard's leader.
type ShardSample struct {
	Load *pb.ShardLoad
	// ReadWait and WriteWait are the shortest waits of the oldest queued request since
	// the last sample. They are zero unless the queue never emptied.
	ReadWait, WriteWait time.Duration
	// SenderWait is the mean time that the writes of the sample had waited for credit.
	SenderWait time.Duration
	// StepUtilization is the fraction of the time since the last sample in which the ordered step ran.
	StepUtilization float64
	Node            Resources
}

// ShardDetector finds the resource that limits one shard.
type ShardDetector struct {
	step, reads, writes history
	// unmetCount is the number of consecutive samples with unmet demand.
	unmetCount int
}

// AddSample returns the resource that the shard's load saturates, if any.
func (d *ShardDetector) AddSample(sample ShardSample) pb.Resource {
	// A backlog that shrinks was left by a stall that has ended.
	const minDemandRatio = 0.95
	// Credits keep the leader's queues short, so an overload may show only as demand that is not served.
	const unmetDemandRatio = 1.05
	// A backlog that neither grows nor drains shows only in its senders.
	const maxSenderWait = 250 * time.Millisecond
	isBusy := GetLeaderCost(sample.Load) >= MinSaturatingCost
	isBacklogged := isBusy && GetDemandRatio(sample.Load) >= minDemandRatio
	if d.unmetCount++; !isBusy || GetDemandRatio(sample.Load) < unmetDemandRatio {
		d.unmetCount = 0
	}
	// A stall shows as unmet demand for up to a LoadWindow, but leaves the cores idle.
	isOutOfCores := d.unmetCount >= samplesPerSecond/2 && sample.Node.HasBusyCores()
	hasUnmetDemand := d.unmetCount > int(LoadWindow/SampleInterval)+1
	stepWait := time.Duration(sample.Load.OrderedStepWaitSeconds * float64(time.Second))
	hasSpareCores := sample.Node.RunQueueDelay < MaxWait && sample.Node.CoreUtilization < fullUtilization
	// Credits and the coordinators' windows keep the step's queue short too.
	isStepFull := d.unmetCount >= samplesPerSecond/2 && sample.StepUtilization >= minContendedUtilization && hasSpareCores
	isStepBound := d.step.addSample(isBacklogged && stepWait >= MaxWait && hasSpareCores, samplesPerSecond) || isStepFull
	isReadBound := d.reads.addSample(isBacklogged && sample.ReadWait >= MaxWait, samplesPerSecond)
	isWriteBound := d.writes.addSample(isBacklogged && (sample.WriteWait >= MaxWait || sample.SenderWait >= maxSenderWait), samplesPerSecond) || hasUnmetDemand
	switch {
	case isBusy && sample.Node.Saturated != pb.Resource_RESOURCE_UNSPECIFIED:
		return sample.Node.Saturated
	case (isOutOfCores || (isReadBound || isWriteBound) && (sample.Node.CoreUtilization >= fullUtilization || sample.Node.HasBusyCores())) &&
		sample.Node.getExcessDiskWait() < MaxWait:
		return pb.Resource_RESOURCE_CPU
	case isStepBound:
		return pb.Resource_RESOURCE_ORDERED_STEP
	case isReadBound && sample.Node.DiskWait < MaxWait: // Scans get only a part of the cores.
		return pb.Resource_RESOURCE_CPU
	case isReadBound, isWriteBound && sample.Node.DiskWait > max(sample.Node.NetworkWait, MaxWait):
		return pb.Resource_RESOURCE_DISK
	case isWriteBound, isBusy && sample.Node.IsLinkFull:
		return pb.Resource_RESOURCE_NETWORK
	}
	return pb.Resource_RESOURCE_UNSPECIFIED
}

// GetOwnCoreUtilization returns the fraction of the cores that the node's load takes,
// and so would take elsewhere. A busy node is taken to cause the kernel's work too.
func (r Resources) GetOwnCoreUtilization() float64 {
	if r.CPUUtilization >= minOwnUtilization {
		return max(r.CPUUtilization, r.CoreUtilization)
	}
	return r.CPUUtilization
}

// HasNoIdleCore reports whether the node's own load leaves its cores no headroom.
func (r Resources) HasNoIdleCore() bool {
	return r.GetOwnCoreUtilization() >= fullUtilization || LacksCores(r.GetOwnCoreUtilization(), r.RunQueueDelay)
}

// HasBusyCores reports whether the node's own load leaves so little headroom that further work would delay requests.
func (r Resources) HasBusyCores() bool { return r.GetOwnCoreUtilization() >= minContendedUtilization }
