package replica

import (
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/splitkeys"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
)

const (
	// A window of fewer than minWindowRequests lasts maxLoadWindow, to steady its rates.
	minWindowRequests = 100
	maxLoadWindow     = 2 * signals.SampleInterval
	recentWindowCount = int(signals.LoadWindow / signals.SampleInterval)
	// Once demand has grown by surgeFactor, the mean restarts with the next whole window. Relief
	// may begin within a LoadWindow, and takes the served rate as the node's capacity.
	surgeFactor = 4
	// Such growth ends its window as soon as that has minSurgeRequests, so that the whole one starts sooner.
	minSurgeRequests = 2000
	hotSpotCount     = 5
	// peakRateHalfLife spans several windows.
	peakRateHalfLife = time.Second
	// abortCooldown separates an aborted split from the next split by size.
	abortCooldown = time.Minute
)

// loadWindow accumulates one sample of a leader's load.
type loadWindow struct {
	start                                        time.Duration
	seconds                                      float64 // set at its end
	writeCount, writeBytes, readCount, readBytes int
	scanCount, scanBytes, bulkBytes              int
	// arrivalCount includes the requests that are refused, and observedCost only those that the sampler saw.
	arrivalCount, rejectionCount, observedCost int
	// withheldCount is the sum of Replica.CountWithheld.
	withheldCount                            int
	tickCount                                int
	totalStepWait, minReadWait, minWriteWait time.Duration
	// totalSenderWait covers committedCount writes.
	totalSenderWait time.Duration
	committedCount  int
	// startBusyDuration is the Raft queue's GetBusyDuration at start.
	startBusyDuration time.Duration
}

func newLoadWindow(l *leader, start time.Duration) loadWindow {
	return loadWindow{start: start, startBusyDuration: l.replica.queue.GetBusyDuration(), minReadWait: math.MaxInt64, minWriteWait: math.MaxInt64}
}

func (w *loadWindow) getDemandRate() float64 {
	return float64(max(w.arrivalCount+w.withheldCount, 0)) / w.seconds
}

// loadMonitor measures a leader's load, for placement to decide on, and splits the shard when it is too large.
type loadMonitor struct {
	leader   *leader
	sampler  *splitkeys.Sampler
	detector signals.ShardDetector

	window        loadWindow
	recentWindows []loadWindow
	load          *pb.ShardLoad // of recentWindows
	meanScanBytes int
	// peakRate is the decaying maximum of the admitted requests a second. One window can fall between bursts.
	peakRate float64

	// writeWait is that of the last committed entry.
	writeWait      time.Duration
	declinedReason string
}

func newLoadMonitor(l *leader) loadMonitor {
	return loadMonitor{leader: l, sampler: splitkeys.NewSampler(l.shared.Runtime), window: newLoadWindow(l, l.start)}
}

func (m *loadMonitor) countArrival(call Call, cost int) {
	if cost == 0 {
		cost = signals.GetRequestCost(call.Request(), m.meanScanBytes)
	}
	m.window.arrivalCount++
	m.window.observedCost += cost
	if !m.sampler.SkipRequest(cost) {
		m.sampler.Observe(call.GetFirstKey(), cost, m.leader.now)
	}
}

func (m *loadMonitor) countWrites(proposal *writepipeline.Proposal[Call]) {
	w := &m.window
	w.writeCount, w.writeBytes = w.writeCount+len(proposal.Calls), w.writeBytes+proposal.EntryBytes
	isLoad := func(outcome kv.Outcome) bool { return outcome.Response.GetLoadedCount() > 0 }
	if !slices.ContainsFunc(proposal.Outcomes, isLoad) {
		return
	}
	var loadSize, totalSize int
	for index, call := range proposal.Calls {
		if totalSize += call.GetSize(); isLoad(proposal.Outcomes[index]) {
			loadSize += call.GetSize()
		}
	}
	w.bulkBytes += proposal.EntryBytes * loadSize / totalSize
}

func (m *loadMonitor) countReads(class readClass, count, byteCount int) {
	w := &m.window
	w.readCount, w.readBytes = w.readCount+count, w.readBytes+byteCount
	if class == costlyReads {
		w.scanCount, w.scanBytes = w.scanCount+count, w.scanBytes+byteCount
	}
}

// recordCommit takes the times from a write's arrival to its proposal, and from then to its commit.
func (m *loadMonitor) recordCommit(proposalDelay, commitDuration time.Duration) {
	// Without any backlog, a write can wait one round trip for the time, and one for the previous entry.
	m.writeWait = max(proposalDelay-2*commitDuration, 0)
	m.window.minWriteWait = min(m.window.minWriteWait, m.writeWait)
}

// recordSenderWait lets the middle one of an entry's calls stand for all. Waits for a lock or a leader do not count.
func (m *loadMonitor) recordSenderWait(calls []Call) {
	if len(calls) > 0 {
		deadline := calls[len(calls)/2].GetDeadline()
		m.window.totalSenderWait += time.Duration(len(calls)) * (deadline.CreditWait + deadline.SenderDelay)
		m.window.committedCount += len(calls)
	}
}

// getMeanLoad returns the rates over windows. A starved node serves in bursts, so one window says little.
func getMeanLoad(windows []loadWindow) *pb.ShardLoad {
	var seconds float64
	for _, w := range windows {
		seconds += w.seconds
	}
	load := &pb.ShardLoad{}
	for _, w := range windows {
		load.WritesPerSecond += float64(w.writeCount) / seconds
		load.WriteBytesPerSecond += float64(w.writeBytes) / seconds
		load.BulkBytesPerSecond += float64(w.bulkBytes) / seconds
		load.ReadsPerSecond += float64(w.readCount) / seconds
		load.ReadBytesPerSecond += float64(w.readBytes) / seconds
		load.RejectionsPerSecond += float64(w.rejectionCount) / seconds
		load.ArrivalsPerSecond += w.getDemandRate() * w.seconds / seconds
	}
	return load
}

// recordStepWait takes the wait of a tick for the Raft queue.
func (m *loadMonitor) recordStepWait(wait time.Duration) {
	m.window.tickCount++
	m.window.totalStepWait += min(wait, 4*signals.MaxWait) // One stall does not make a saturated window.
}

func (m *loadMonitor) tick() {
	l, w := m.leader, &m.window
	w.withheldCount += int(l.replica.flowSignals.withheldCount.Swap(0))
	w.minWriteWait = min(w.minWriteWait, m.writeWait)
	w.minReadWait = min(w.minReadWait,
		max(l.reads.classes[cheapReads].queue.GetDelay(l.now), l.reads.classes[costlyReads].queue.GetDelay(l.now)))
	if age := l.now - w.start; age >= maxLoadWindow || age >= signals.SampleInterval-TickInterval/2 && w.arrivalCount >= minWindowRequests ||
		age >= TickInterval/2 && m.hasSurgeBegun() {
		m.endWindow(min(age, 2*maxLoadWindow)) // quiescence does not count
	}
}

// hasSurgeBegun reports whether the open window already has surgeFactor times the demand of any recent one.
func (m *loadMonitor) hasSurgeBegun() bool {
	count := m.window.arrivalCount + m.window.withheldCount
	return count >= minSurgeRequests && len(m.recentWindows) > 1 && !slices.ContainsFunc(m.recentWindows, func(earlier loadWindow) bool {
		return float64(count) <= surgeFactor*earlier.getDemandRate()*signals.SampleInterval.Seconds()
	})
}

func (m *loadMonitor) endWindow(duration time.Duration) {
	l, w, seconds := m.leader, m.window, duration.Seconds()
	m.window = newLoadWindow(l, l.now)
	if w.scanCount > 0 {
		m.meanScanBytes = w.scanBytes / w.scanCount
	}
	m.sampler.Adjust(float64(w.observedCost)/seconds, l.now)
	w.seconds = seconds
	resources := l.shared.Host.GetResourceSignals()
	if count := len(m.recentWindows); count > 1 && m.recentWindows[count-1].getDemandRate() > surgeFactor*m.recentWindows[0].getDemandRate() {
		m.recentWindows = m.recentWindows[:0]
		// The node's last sample may cover mostly the time before the surge.
		resources.CPUUtilization = max(resources.CPUUtilization, l.shared.Host.MeasureCPUUtilization())
	}
	m.recentWindows = append(slices.Delete(m.recentWindows, 0, max(len(m.recentWindows)+1-recentWindowCount, 0)), w)
	wasSaturated := m.load.GetSaturated()
	m.load = getMeanLoad(m.recentWindows)
	m.load.OrderedStepWaitSeconds = w.totalStepWait.Seconds() / float64(max(w.tickCount, 1))
	m.peakRate = max(m.load.AdmittedPerSecond(), m.peakRate*signals.GetDecayFactor(duration, peakRateHalfLife))
	m.load.HotPartitions, m.load.HotKeys = m.sampler.GetSamples().ListHotSpots(hotSpotCount)
	m.load.SaturatedResource = m.detector.AddSample(signals.ShardSample{
		Load: m.load, ReadWait: w.minReadWait, WriteWait: w.minWriteWait, Node: resources,
		SenderWait:      w.totalSenderWait / time.Duration(max(w.committedCount, 1)),
		StepUtilization: (m.window.startBusyDuration - w.startBusyDuration).Seconds() / seconds,
	})
	m.load.Saturated = m.load.SaturatedResource != pb.Resource_RESOURCE_UNSPECIFIED
	l.replica.publishStatus()
	if view := l.replica.View(); m.load.Saturated && !wasSaturated {
		l.shared.Host.NotifyChange(view, view)
	}
	l.replica.flowSignals.recordResources(resources, l.shared.Budget.Limits.CoreCount)
	l.writes.SetDiskContended(l.shared.IsDiskContended())
}

// reset clears the load of a group that is about to quiesce.
func (m *loadMonitor) reset() {
	m.load, m.recentWindows, m.peakRate, m.detector = nil, nil, 0, signals.ShardDetector{}
	m.leader.replica.publishStatus()
}

// considerSize is not urgent, so it cancels no move, and discards no snapshot's progress.
func (m *loadMonitor) considerSize() {
	l, r := m.leader, m.leader.replica
	m.sampler.Adjust(signals.GetLeaderCost(m.load), r.shared.Runtime.Elapsed())
	r.publishStatus()
	last := r.applied.Split
	isCoolingDown := last.GetState() == pb.Split_STATE_ABORTED &&
		l.shared.Peers.ClusterTime().Sub(ids.Timestamp(last.EndTimeMicros)) < abortCooldown
	if r.applied.store.DiskBytes() > r.shared.Config.AutoSplitBytes && !isCoolingDown && !l.followers.isSendingSnapshot() &&
		reshard.CheckBegin(r.applied.Shard, last) == nil {
		r.wake()
		m.startSplit(2, func(error) {})
	}
}

// startSplit begins an automatic split.
func (m *loadMonitor) startSplit(partCount uint32, done func(error)) {
	l := m.leader
	request := &pb.SplitShardRequest{PartCount: min(partCount, uint32(pb.GetMaxSplitChildren(l.shared.Host.GetClusterVersion())))}
	l.coordinator.begin(request, true, func(_ *pb.SplitShardResponse, err error) {
		if reason := status.Convert(err).Message(); reason != m.declinedReason {
			if m.declinedReason = reason; err != nil {
				l.replica.logger.Info("automatic split declined", "reason", reason)
			}
		}
		done(err)
	})
}
