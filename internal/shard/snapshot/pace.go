package snapshot

import (
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Beside requests, a transfer starts at initialBytesPerSecond, and its rate changes each repeatInterval.
// minBytesPerSecond keeps a repair going where the delay has another cause. A disk or a core that
// cannot afford even that makes it wait by itself. See journal/file-snapshots.md.
const (
	initialBytesPerSecond = 128 << 20
	minBytesPerSecond     = 64 << 20
	rateIncrease          = 1.15
	rateDecrease          = 0.7

	// Transfers may raise Foreground.Delay to maxDelayRatio times its earlier value, plus delayTolerance.
	maxDelayRatio       = 1.5
	delayTolerance      = 500 * time.Microsecond
	baselineSampleCount = 4
	// After settleDuration, Foreground.Delay no longer shows the last transfer.
	settleDuration = 2 * time.Second
	// A node counts as idle below minOperationsPerSecond.
	minOperationsPerSecond = 40
)

// Foreground describes a node's requests.
type Foreground struct {
	// Delay is how long the slower ones have recently waited for cores, the disk and the network.
	Delay time.Duration
	// OperationCount is cumulative, and covers the log's syncs and the reads.
	OperationCount uint64
}

// delayMonitor compares a node's requests with those before its present series of transfers.
type delayMonitor struct {
	pace atomic.Int32 // a peerpb.SnapshotPace, for any task

	// baselineDelay is a moving average, which stands still until settledTime.
	baselineDelay, settledTime time.Duration
	lastOperationCount         uint64
	lastTime                   time.Duration
}

func (m *delayMonitor) addSample(sample Foreground, hasTransfers bool, now time.Duration) {
	if hasTransfers {
		m.settledTime = now + settleDuration
	} else if now >= m.settledTime {
		m.baselineDelay += (sample.Delay - m.baselineDelay) / baselineSampleCount
	}
	pace := peerpb.SnapshotPace_SNAPSHOT_PACE_FASTER
	if float64(sample.OperationCount-m.lastOperationCount) < minOperationsPerSecond*(now-m.lastTime).Seconds() {
		pace = peerpb.SnapshotPace_SNAPSHOT_PACE_UNLIMITED
	} else if sample.Delay > time.Duration(maxDelayRatio*float64(m.baselineDelay))+delayTolerance {
		pace = peerpb.SnapshotPace_SNAPSHOT_PACE_SLOWER
	}
	m.pace.Store(int32(pace))
	m.lastOperationCount, m.lastTime = sample.OperationCount, now
}

func (m *delayMonitor) getPace() peerpb.SnapshotPace { return peerpb.SnapshotPace(m.pace.Load()) }

// ObserveForeground must be called about each repeatInterval, by one task at a time.
func (m *Manager) ObserveForeground(sample Foreground) {
	m.mu.Lock()
	hasTransfers := len(m.transfers) > 0
	m.mu.Unlock()
	m.delays.addSample(sample, hasTransfers, m.options.Runtime.Elapsed())
}

// pacer holds the rate of one transfer. The zero value is ready for use.
type pacer struct {
	// bytesPerSecond applies unless isUnlimited.
	bytesPerSecond float64
	isUnlimited    bool
}

// update takes the pace of each end, and the rate that the last interval achieved.
func (p *pacer) update(sender, receiver peerpb.SnapshotPace, achievedBytesPerSecond float64) {
	rate := p.getLimitedRate()
	isEither := func(pace peerpb.SnapshotPace) bool { return sender == pace || receiver == pace }
	switch p.isUnlimited = false; {
	case isEither(peerpb.SnapshotPace_SNAPSHOT_PACE_SLOWER):
		rate *= rateDecrease
	case isEither(peerpb.SnapshotPace_SNAPSHOT_PACE_UNSPECIFIED):
	case isEither(peerpb.SnapshotPace_SNAPSHOT_PACE_FASTER):
		rate = max(rate, min(rate, achievedBytesPerSecond)*rateIncrease) // A rate that was not reached is unproven.
	default:
		p.isUnlimited = true
	}
	p.bytesPerSecond = max(rate, minBytesPerSecond)
}

func (p *pacer) getLimitedRate() float64 {
	if p.bytesPerSecond == 0 {
		return initialBytesPerSecond
	}
	return p.bytesPerSecond
}

func (p *pacer) getRate(maxBytesPerSecond int64) int64 {
	if p.isUnlimited {
		return maxBytesPerSecond
	}
	return min(int64(p.getLimitedRate()), maxBytesPerSecond)
}
