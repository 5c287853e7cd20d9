package leadership

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// lossHalfLife is the age at which a segment counts half.
	lossHalfLife = 500 * time.Millisecond
	// A rate needs minSegmentCount segments, and more than toleratedLossCount losses to count against a node.
	minSegmentCount, toleratedLossCount = 100, 2
	// A lost packet can cost a request TCP's least retransmission timeout. From
	// severeLossRate on, a link's latency includes all of it.
	retransmissionTimeout = 200 * time.Millisecond
	severeLossRate        = 0.05
)

// segmentCounts holds the decaying counts of the TCP segments that one node sent to another.
type segmentCounts struct{ sent, lost float64 }

func (c segmentCounts) getLossRate(toleratedCount float64) float64 {
	return max(c.lost-toleratedCount, 0) / max(c.sent, minSegmentCount)
}

func getLossPenalty(lossRate float64) time.Duration {
	return time.Duration(min(lossRate/severeLossRate, 1) * float64(retransmissionTimeout))
}

// lossMeter turns cumulative counts into segmentCounts.
type lossMeter struct {
	segmentCounts
	lastSentCount, lastLostCount int64
}

func (m *lossMeter) update(sentCount, lostCount int64, decay float64) {
	if m.lastSentCount > 0 {
		m.sent = m.sent*decay + float64(sentCount-m.lastSentCount)
		// lostCount falls when a retransmission turns out to have been spurious.
		m.lost = max(m.lost*decay+float64(lostCount-m.lastLostCount), 0)
	}
	m.lastSentCount, m.lastLostCount = sentCount, lostCount
}

// findProbeTarget returns a peer whose link needs more traffic to show its loss,
// or zero. Followers hardly talk to each other. Without probes, a leader whose
// links lose packets could not tell its own fault from the whole network's.
func (v *healthView) findProbeTarget(voterSets [][]ids.NodeID) ids.NodeID {
	links := v.nodes[v.self].links
	for _, voters := range voterSets {
		lossyIndex := slices.IndexFunc(voters, func(voter ids.NodeID) bool {
			return getLossPenalty(links[voter].getLossRate(toleratedLossCount)) > recoveryMargin.difference && !v.nodes[voter].isSlow
		})
		for _, voter := range voters {
			if link, isLive := links[voter]; lossyIndex >= 0 && isLive && link.sent < min(2*minSegmentCount, links[voters[lossyIndex]].sent) {
				return voter
			}
		}
	}
	return 0
}
