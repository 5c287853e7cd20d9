package leadership

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// Under heavy loss, TCP delivers too little for a node to confirm its own verdict, publish it or hand
// over, and yet enough to postpone an election. So its peers judge it, by their own retransmissions.
const (
	// The loss rate covers about the last recentSegmentCount segments, because such a link soon carries few.
	recentSegmentCount = 16
	// A link is impaired from heavyLossRate on, until the rate is below
	// cleanLossRate or no segment has been lost for impairmentLifetime.
	heavyLossRate, cleanLossRate = 0.12, 0.04
	impairmentLifetime           = 4 * time.Second
	// lossConfirmationPeriod outlasts the recovery from one burst of losses.
	lossConfirmationPeriod = retransmissionTimeout * 3 / 2
)

// recentLoss describes the latest segments that this node has sent to one peer.
type recentLoss struct {
	lastSentCount, lastLostCount int64
	rate                         float64
	// impairedSince is zero unless the link is impaired.
	impairedSince, lastLossTime time.Duration
}

func (l *recentLoss) update(sentCount, lostCount int64, now time.Duration) {
	if sent := float64(sentCount - l.lastSentCount); sent > 0 {
		// lostCount falls when a retransmission turns out to have been spurious.
		rate := min(float64(lostCount-l.lastLostCount)/sent, 1)
		l.rate = max(rate+(l.rate-rate)*math.Exp(-sent/recentSegmentCount), 0)
		if l.lastSentCount, l.lastLostCount = sentCount, lostCount; rate > 0 {
			l.lastLossTime = now
		}
	}
	if now-l.lastLossTime > impairmentLifetime {
		l.rate = 0
	}
	if l.rate < cleanLossRate {
		l.impairedSince = 0
	} else if l.rate >= heavyLossRate && l.impairedSince == 0 {
		l.impairedSince = now
	}
}

// lossyPeerDetector holds the recentLoss of each fellow voter.
type lossyPeerDetector map[ids.NodeID]*recentLoss

// update returns the peers whose links are impaired, unless this node or the whole network may be the cause.
func (d lossyPeerDetector) update(self ids.NodeID, readings Readings, now time.Duration) (lossyPeers []ids.NodeID) {
	voters := slices.Compact(slices.Sorted(slices.Values(slices.Concat(readings.VoterSets...))))
	maps.DeleteFunc(d, func(node ids.NodeID, _ *recentLoss) bool {
		_, isVoter := slices.BinarySearch(voters, node)
		return !isVoter
	})
	cleanCount := 0
	for _, node := range voters {
		if node == self {
			continue
		}
		sentCount, lostCount := readings.GetSegmentCounts(node)
		if d[node] == nil {
			d[node] = &recentLoss{lastSentCount: sentCount, lastLostCount: lostCount}
		}
		loss := d[node]
		if loss.update(sentCount, lostCount, now); loss.impairedSince != 0 && now-loss.impairedSince >= lossConfirmationPeriod {
			lossyPeers = append(lossyPeers, node)
		} else if loss.rate < cleanLossRate && now-loss.lastLossTime >= lossConfirmationPeriod {
			cleanCount++
		}
	}
	if 2*cleanCount < len(d) {
		return nil
	}
	return lossyPeers
}
