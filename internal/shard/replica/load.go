package replica

import (
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/splitkeys"
)

const (
	loadWindow        = 500 * time.Millisecond
	hotPartitionCount = 5

	// After a split or an abort, placement has splitCooldown to bring relief.
	splitCooldown = time.Minute
	// moveCooldown lets a move show its effect, and lets the next one start.
	moveCooldown = 15 * time.Second
	// declineCooldown follows a split that was declined.
	declineCooldown = 5 * time.Second
)

type loadCounts struct {
	writeCount, writeBytes, readCount, rejectionCount int
}

// loadMonitor measures a leader's load, and splits the shard when it is
// saturated or too large.
type loadMonitor struct {
	leader  *leader
	sampler *splitkeys.Sampler

	window      loadCounts
	windowStart time.Duration
	load        *pb.ShardLoad // of the last window

	saturation saturationDetector
	// lastDelayTime is about when a write was last delayed, or zero.
	lastDelayTime  time.Duration
	nextSplitTime  time.Duration
	declinedReason string
}

func (m *loadMonitor) tick() {
	l := m.leader
	if m.saturation.delayedCount > 0 {
		m.lastDelayTime = l.now
	}
	if l.now-m.windowStart < loadWindow {
		return
	}
	seconds := min(l.now-m.windowStart, 2*loadWindow).Seconds() // quiescence does not count
	m.load = &pb.ShardLoad{
		WritesPerSecond:     float64(m.window.writeCount) / seconds,
		WriteBytesPerSecond: float64(m.window.writeBytes) / seconds,
		ReadsPerSecond:      float64(m.window.readCount) / seconds,
		RejectionsPerSecond: float64(m.window.rejectionCount) / seconds,
		HotPartitions:       m.sampler.GetSamples().ListHotPartitions(hotPartitionCount),
	}
	m.window, m.windowStart = loadCounts{}, l.now
	m.sampler.Adjust(m.load.OfferedPerSecond(), l.now)
	resources := l.shared.Host.GetResourceSignals()
	m.saturation.endWindow(m.load, nodeUsage{
		cpuUtilization: resources.CPUUtilization, diskUtilization: resources.DiskUtilization,
		storagePressure: l.replica.GetStoragePressure(), runQueueDelay: resources.RunQueueDelay,
	})
	m.load.Saturated = m.saturation.isSaturated()
	l.replica.publishStatus()

	isDiskContended := l.shared.isDiskContended()
	l.writes.SetDiskContended(isDiskContended)
	if l.replica.applied.Shard.IsMoving() {
		m.nextSplitTime = l.now + moveCooldown
	}
	if m.load.Saturated {
		m.startSplit()
	}
}

// reset clears the load of a group that is about to quiesce.
func (m *loadMonitor) reset() {
	m.load, m.saturation = nil, saturationDetector{}
	m.leader.replica.publishStatus()
}

func (m *loadMonitor) considerSize() {
	r := m.leader.replica
	m.sampler.Adjust(m.load.AdmittedPerSecond(), r.shared.Runtime.Elapsed())
	r.publishStatus()
	// Size is not urgent, and a cutover would discard what a snapshot has copied.
	if r.applied.store.DiskBytes() > r.shared.Config.AutoSplitBytes && !m.leader.followers.isSendingSnapshot() {
		m.startSplit()
	}
}

func (m *loadMonitor) startSplit() {
	l := m.leader
	applied := &l.replica.applied
	now := l.shared.Runtime.Elapsed()
	sinceLastSplit := l.shared.Peers.ClusterTime().Sub(ids.Timestamp(applied.Split.GetEndTimeMicros()))
	if now < m.nextSplitTime || sinceLastSplit < splitCooldown || reshard.CheckBegin(applied.Shard, applied.Split) != nil {
		return
	}
	m.nextSplitTime = now + declineCooldown
	l.replica.wake()
	l.coordinator.begin(&pb.SplitShardRequest{}, true, func(_ *pb.SplitShardResponse, err error) {
		if reason := status.Convert(err).Message(); reason != m.declinedReason {
			if m.declinedReason = reason; err != nil {
				l.replica.logger.Info("automatic split declined", "reason", reason)
			}
		}
	})
}
