package simulation

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
)

const (
	// throttlePeriod is that of a CPU quota.
	throttlePeriod = 100 * time.Millisecond
	// retransmissionDelay is what a fast retransmission adds to a packet and to those behind it.
	retransmissionDelay = 2 * maxLinkDelay
)

// Slowdown describes a machine that is slow but live. The zero value slows nothing.
type Slowdown struct {
	// SendDelay is added to each message to another node, and LogSyncDelay to each sync of the log.
	SendDelay, LogSyncDelay time.Duration
	// ReadDelay is the time of each read of the disk, and is added to each step of a read job.
	ReadDelay time.Duration
	// LossRate is the share of its packets that TCP must send again.
	LossRate float64
	// PausedShare is the share of each throttlePeriod in which the process does not run.
	PausedShare float64
}

// segmentCounts are a link's counters, as TCP keeps them.
type segmentCounts struct{ sent, lost int64 }

// SlowDown slows the machine until undo or Heal is called.
func (m *Machine) SlowDown(slowdown Slowdown) (undo func()) {
	m.cluster.Logf("%s: slow down by %+v", m.Name, slowdown)
	m.slowdown = slowdown
	m.throttle(slowdown)
	return func() { m.slowdown = Slowdown{} }
}

func (m *Machine) throttle(slowdown Slowdown) {
	if slowdown.PausedShare == 0 || m.slowdown != slowdown {
		return
	}
	if m.running != nil && !m.running.process.IsPaused() {
		m.running.process.Pause()
		m.cluster.After(time.Duration(slowdown.PausedShare*float64(throttlePeriod)), m.running.process.Resume)
	}
	m.cluster.After(throttlePeriod, func() { m.throttle(slowdown) })
}

// probeReads models a disk that serves any number of reads at once. Stall("read.") hangs it.
func (m *Machine) probeReads(request diskio.ReadProbeRequest) diskio.ReadProbeResult {
	if slices.ContainsFunc(m.stalls, func(prefix *string) bool { return *prefix == "read." }) {
		return diskio.ReadProbeResult{Duration: time.Second, IsIsolated: true, IsHung: true}
	}
	if m.slowdown.ReadDelay == 0 && !request.IsRequired {
		return diskio.ReadProbeResult{}
	}
	return diskio.ReadProbeResult{Duration: max(m.slowdown.ReadDelay, 100*time.Microsecond), IsIsolated: request.MustIsolate}
}

// slowDownAtRandom is a transient fault.
func (c *Cluster) slowDownAtRandom(m *Machine) (undo func()) {
	return m.SlowDown(drawElement(c, []Slowdown{
		{SendDelay: c.DrawDuration(0, 300*time.Millisecond)}, {LogSyncDelay: c.DrawDuration(0, 500*time.Millisecond)},
		{LossRate: c.Rand().Float64() / 4}, {PausedShare: 0.95 * c.Rand().Float64()},
	}))
}

// transmit counts a packet of from, and returns how much longer its Slowdown makes it take.
func (l *link) transmit(from *Machine) time.Duration {
	if l.segments.sent++; from.slowdown.LossRate == 0 || !from.cluster.drawChance(from.slowdown.LossRate) {
		return from.slowdown.SendDelay
	}
	l.segments.lost++
	return from.slowdown.SendDelay + retransmissionDelay
}

// GetSegmentCounts implements node.Network.
func (i *incarnation) GetSegmentCounts(to ids.NodeID) (sentCount, lostCount int64) {
	c := i.machine.cluster
	counts := c.Network.getLink(i.machine, c.FindMachine(to)).segments
	return counts.sent, counts.lost
}
