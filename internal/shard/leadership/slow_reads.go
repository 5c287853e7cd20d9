package leadership

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
)

// maxUsefulReadTime is the slowest disk that is worth a handover. A peer's probe
// that hangs passes it well within confirmationPeriod, whenever it has begun.
const maxUsefulReadTime = 200 * time.Millisecond

// A disk's reads become slow by slowReadMargin, and stay so by readRecoveryMargin.
var (
	slowReadMargin     = margin{ratio: 3, difference: 2 * diskio.SlowReadTime}
	readRecoveryMargin = margin{ratio: 2, difference: diskio.SlowReadTime}
)

// slowReadDetector finds a disk whose reads hang or are slow, which the times of commits do not show.
// All nodes probe their disks while one reports a slow probe. Only an isolated probe
// confirms the verdict, because the wait behind a leader's own reads would follow the leadership.
// See journal/bug-hang-86-leader-with-slow-reads.md.
type slowReadDetector struct {
	verdict verdict
	request diskio.ReadProbeRequest
}

// update returns the peers whose probes the verdict needs.
func (d *slowReadDetector) update(view *healthView, readings Readings, elapsed, now time.Duration) (urgentPeers []ids.NodeID) {
	by := slowReadMargin
	if d.verdict.isSlow {
		by = readRecoveryMargin
	}
	// The probe waits for a core when its read has finished.
	ownTime := readings.ReadProbe.Duration - 2*max(view.nodes[view.self].schedulingDelay, readings.RunQueueDelay)
	isSuspect := holdsForHalf(readings.VoterSets, func(voters []ids.NodeID) bool {
		return slices.ContainsFunc(voters, func(voter ids.NodeID) bool {
			peer := view.nodes[voter]
			return voter != view.self && !peer.isSlow && peer.readTime > 0 && peer.readTime <= maxUsefulReadTime && by.isExceeded(ownTime, peer.readTime)
		})
	})
	d.verdict.update(isSuspect, isSuspect && readings.ReadProbe.IsIsolated, elapsed, now)
	d.request = diskio.ReadProbeRequest{MustIsolate: isSuspect && !d.verdict.isSlow}
	for _, health := range view.nodes { // Map order has no effect.
		d.request.IsRequired = d.request.IsRequired || health.readTime >= diskio.SlowReadTime
	}
	if d.verdict.isSlow || ownTime <= by.difference {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(readings.VoterSets...), func(voter ids.NodeID) bool {
		return voter == view.self || !isSuspect && view.nodes[voter].readTime > 0
	})
}
