package leadership

import (
	"maps"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// A node whose bandwidth is far below its traffic can neither confirm its own verdict nor hand over,
// and its old messages keep postponing an election. So its peers judge it, by their delay.
const (
	// A peer is late from minLateDelay on, and congested from minCongestedDelay on.
	// Both rise by roundTripFactor round trips between the judges.
	minLateDelay, minCongestedDelay = 100 * time.Millisecond, 350 * time.Millisecond
	roundTripFactor                 = 4
	// severeDelay replaces minCongestedDelay if the judges are slow too, or the link delivers
	// fastLinkBytesPerSecond, from which a replication window can keep the queue below it.
	severeDelay            = 750 * time.Millisecond
	fastLinkBytesPerSecond = 512 << 10
	// delayConfirmationPeriod outlasts the burst of late messages that ends a stall.
	delayConfirmationPeriod = 300 * time.Millisecond
	delaySampleLifetime     = time.Second
	// maxReportAge is that of another voter's report. An older round trip may precede a delay of the whole network.
	maxReportAge = minCongestedDelay
	// congestionLifetime lets a verdict last through the elections, and until the peer has adopted it.
	congestionLifetime = 2 * time.Second
	// No other peer becomes congested until none has been late for successorTrialPeriod.
	// A successor that is late too shows an overload, which would follow the leadership.
	successorTrialPeriod = 5 * time.Second
)

// congestionDetector finds the peers whose replica messages reach a majority late.
type congestionDetector struct {
	// onsets holds the first of each peer's consecutive late samples.
	onsets map[ids.NodeID]messageDelay
	// latestNode, which may be this node, got the latest verdict, which lasts until expiry. No other peer gets one before trialEnd.
	latestNode       ids.NodeID
	expiry, trialEnd time.Duration
}

// update returns the congested peer, if any, and the witnesses whose reports a verdict needs.
func (d *congestionDetector) update(view *healthView, voterSets [][]ids.NodeID, now time.Duration) (congestedPeers, witnesses []ids.NodeID) {
	if view.isReportedCongested(voterSets) {
		d.recordVerdict(view.self, now)
	}
	links := view.nodes[view.self].links
	maps.DeleteFunc(d.onsets, func(peer ids.NodeID, _ messageDelay) bool { return !links[peer].delay.isLate(now) })
	for peer, link := range links {
		if _, wasLate := d.onsets[peer]; !wasLate && link.delay.isLate(now) {
			d.onsets[peer] = link.delay
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(d.onsets)) {
		for _, voters := range voterSets {
			if slices.Contains(voters, peer) {
				others := slices.DeleteFunc(slices.Clone(voters), func(voter ids.NodeID) bool { return voter == view.self || links[voter].delay.isLate(now) })
				witnesses = append(witnesses, others...)
				d.judgePeer(view, peer, others, len(voters)/2, now)
			}
		}
	}
	if now < d.expiry && d.latestNode != view.self {
		congestedPeers = []ids.NodeID{d.latestNode}
	}
	return congestedPeers, witnesses
}

// judgePeer takes a late peer. This node and requiredCount of witnesses are a majority.
func (d *congestionDetector) judgePeer(view *healthView, peer ids.NodeID, witnesses []ids.NodeID, requiredCount int, now time.Duration) {
	own := view.nodes[view.self]
	onset, latest := d.onsets[peer], own.links[peer].delay
	period := latest.observedAt - onset.observedAt
	isLinkFast := float64(latest.entryBytes-onset.entryBytes) >= fastLinkBytesPerSecond*period.Seconds()
	lateCount, congestedCount := 0, 0
	for _, witness := range witnesses {
		report, threshold := view.nodes[witness].links[peer], minCongestedDelay
		if isLinkFast || own.isSlow && view.nodes[witness].isSlow {
			threshold = severeDelay
		}
		allowance := roundTripFactor * own.links[witness].latestRoundTrip
		minDelay, meanDelay := min(latest.duration, report.delay.duration)-allowance, (latest.duration+report.delay.duration)/2-allowance
		if now-report.delay.observedAt > maxReportAge || minDelay < minLateDelay {
			continue
		}
		// Connections share a full link unevenly, and the shares change.
		if lateCount++; report.isCongested || period >= delayConfirmationPeriod && min(meanDelay, 2*minDelay) >= threshold {
			congestedCount++
		}
	}
	switch {
	case lateCount < requiredCount:
	case peer != d.latestNode && now < d.trialEnd:
		d.trialEnd = now + successorTrialPeriod
	case congestedCount >= requiredCount:
		d.recordVerdict(peer, now)
	}
}

func (d *congestionDetector) recordVerdict(node ids.NodeID, now time.Duration) {
	if node != d.latestNode || now >= d.expiry+successorTrialPeriod {
		d.trialEnd = now + successorTrialPeriod
	}
	d.latestNode, d.expiry = node, now+congestionLifetime
}

// isReportedCongested reports whether a majority of one of voterSets calls this node congested.
func (v *healthView) isReportedCongested(voterSets [][]ids.NodeID) bool {
	return slices.ContainsFunc(voterSets, func(voters []ids.NodeID) bool {
		count := 0
		for _, voter := range voters {
			if v.nodes[voter].links[v.self].isCongested {
				count++
			}
		}
		return count > len(voters)/2
	})
}
