package leadership

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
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
	// A link with fewer than minSegmentCount is judged with sparseHalfLife, once that shows minSparseLossRate and
	// losses at minSparseLossCount readings, the latest within half of sparseHalfLife. A burst spans fewer readings.
	sparseHalfLife                        = 8 * time.Second
	minSparseLossRate, minSparseLossCount = severeLossRate / 2, 5
	// maxSparseSegmentCount keeps an earlier busy period from diluting that rate.
	maxSparseSegmentCount = 4 * minSegmentCount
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
	recent, sparse segmentCounts
	// lossReadingCount decays like sparse. It counts readings with a loss, at most one each retransmissionTimeout.
	lossReadingCount             float64
	sinceLossReading             time.Duration
	lastSentCount, lastLostCount int64
}

func (c *segmentCounts) add(sentCount, lostCount int64, decay float64) {
	c.sent = c.sent*decay + float64(sentCount)
	// lostCount is negative when a retransmission turns out to have been spurious.
	c.lost = max(c.lost*decay+float64(lostCount), 0)
}

func (m *lossMeter) update(sentCount, lostCount int64, elapsed time.Duration) {
	if m.lastSentCount > 0 {
		sent, lost, sparseDecay := sentCount-m.lastSentCount, lostCount-m.lastLostCount, signals.GetDecayFactor(elapsed, sparseHalfLife)
		m.recent.add(sent, lost, signals.GetDecayFactor(elapsed, lossHalfLife))
		m.sparse.add(sent, lost, min(sparseDecay, maxSparseSegmentCount/max(m.sparse.sent, 1)))
		m.lossReadingCount *= sparseDecay
		if m.sinceLossReading += elapsed; lost > 0 && m.sinceLossReading >= retransmissionTimeout {
			m.lossReadingCount, m.sinceLossReading = m.lossReadingCount+1, 0
		}
	}
	m.lastSentCount, m.lastLostCount, m.segmentCounts = sentCount, lostCount, m.recent
	if m.recent.sent < minSegmentCount && min(m.lossReadingCount, m.sparse.lost) >= minSparseLossCount &&
		m.sinceLossReading < sparseHalfLife/2 && m.sparse.getLossRate(0) >= minSparseLossRate {
		m.segmentCounts = m.sparse
	}
}

// findProbeTarget returns a peer whose link needs more traffic to show its loss,
// or zero. Followers hardly talk to each other. Without probes, a leader whose
// links lose packets could not tell its own fault from the whole network's.
func (v *healthView) findProbeTarget(voterSets [][]ids.NodeID) ids.NodeID {
	links := v.nodes[v.self].links
	for _, voters := range voterSets {
		lossyIndex := slices.IndexFunc(voters, func(voter ids.NodeID) bool {
			return getLossPenalty(v.getOwnLossRate(voter)) > recoveryMargin.difference && !v.nodes[voter].isSlow
		})
		if lossyIndex < 0 {
			continue
		}
		lossyPeer := voters[lossyIndex]
		targetCount := min(2*minSegmentCount, max(links[lossyPeer].sent, v.nodes[lossyPeer].links[v.self].sent))
		for _, voter := range voters {
			if link, isLive := links[voter]; isLive && voter != lossyPeer && link.sent < targetCount {
				return voter
			}
		}
	}
	return 0
}
