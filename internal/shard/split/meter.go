package split

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// meterWindow is long enough to span several flushes of a busy shard.
	meterWindow = 5 * time.Second
	// maxPressure leaves some writes flowing: a split slows a shard, never stops it.
	maxPressure = 0.8
	// A backlog that has not shrunk for stallTolerance raises the pressure to
	// its maximum over stallRamp.
	stallTolerance = 5 * time.Second
	stallRamp      = 20 * time.Second
)

// Meter turns successive readings of one Staging into a report with rates.
type Meter struct {
	readings []reading // the last meterWindow, oldest first
	initial  reading
	// The smallest backlog since replay began, and when it was reached.
	leastBacklog   int64
	leastBacklogAt time.Duration
}

type reading struct {
	elapsed time.Duration
	Progress
}

// Report records progress at the monotonic time elapsed. diskCap is the limit
// on progress.DiskBytes.
func (m *Meter) Report(progress Progress, elapsed time.Duration, diskCap int64) *pb.SplitProgress {
	if m.readings = append(m.readings, reading{elapsed, progress}); len(m.readings) == 1 {
		m.initial = m.readings[0]
	}
	for len(m.readings) > 2 && elapsed-m.readings[1].elapsed >= meterWindow {
		m.readings = m.readings[1:]
	}
	first := m.readings[0]
	getRate := func(before, after int64) float64 {
		return float64(max(after-before, 0)) / max((elapsed-first.elapsed).Seconds(), 0.001)
	}
	arrivalRate := getRate(first.ArrivedBytes, progress.ArrivedBytes)
	replayRate := getRate(first.ReplayedBytes, progress.ReplayedBytes)
	backlog := max(progress.RecordedBytes-progress.ReplayedBytes, 0)

	report := &pb.SplitProgress{
		CutBytes:              uint64(progress.CutBytes),
		CutTotalBytes:         uint64(progress.CutTotalBytes),
		BacklogBytes:          uint64(backlog),
		ArrivalBytesPerSecond: uint64(arrivalRate),
		ReplayBytesPerSecond:  uint64(replayRate),
		BufferMemoryBytes:     uint64(progress.MemoryBytes),
		BufferDiskBytes:       uint64(progress.DiskBytes),
		WaitingFor:            string(progress.Bottleneck),
	}
	// A flush replaces log with a smaller run, so one window can show no growth in a buffer that grows.
	meanGrowth := float64(progress.DiskBytes-m.initial.DiskBytes) / max(elapsed-m.initial.elapsed, meterWindow).Seconds()
	if growth := max(meanGrowth, getRate(first.DiskBytes, progress.DiskBytes)); growth > 0 && progress.Stage < StageReady {
		report.SecondsUntilCap = new(float64(max(diskCap-progress.DiskBytes, 0)) / growth)
	}
	estimate := func(remaining int64, rate float64) {
		if rate > 0 {
			report.SecondsLeft = new(float64(max(remaining, 0)) / rate)
		}
	}
	if progress.Stage != StageReplaying || first.Stage != StageReplaying || backlog < max(m.leastBacklog, 1) ||
		len(m.readings) == 1 {
		m.leastBacklog, m.leastBacklogAt = backlog, elapsed
	}
	// Admission slows from half of the cap on, or while replay loses ground.
	capPressure := 2*float64(progress.DiskBytes)/float64(diskCap) - 1
	stallPressure := float64(elapsed-m.leastBacklogAt-stallTolerance) / float64(stallRamp)
	report.Pressure = maxPressure * min(max(capPressure, stallPressure, 0), 1)

	switch progress.Stage {
	case StageCutting:
		report.Phase = pb.SplitPhase_SPLIT_PHASE_CUT
		estimate(progress.CutTotalBytes-progress.CutBytes, getRate(first.CutBytes, progress.CutBytes))
	case StageReplaying:
		report.Phase = pb.SplitPhase_SPLIT_PHASE_REPLAY
		estimate(backlog, replayRate-arrivalRate)
	case StageReady:
		report.Phase, report.SecondsLeft = pb.SplitPhase_SPLIT_PHASE_READY, new(0.0)
	case StageFailed:
		report.Phase, report.Error = pb.SplitPhase_SPLIT_PHASE_DROPPED, progress.Err.Error()
	}
	return report
}
