package nodeselect

import "time"

// A link that loses many packets, or is far too slow for its node's traffic, still delivers most pings in time, while
// single requests wait for seconds, in its sockets or in those of its node. Only the kernel's measurements show that.

const (
	// A path is lossy if it has lately retransmitted more than one segment, and at least minLossShare of them.
	minLostSegments, minLossShare = 1.5, 0.2
	// lossWindow is the time constant of the counts.
	lossWindow = 2 * time.Second
	// The segments of a longer interval between two samples count as maxOldSegments at most.
	maxOldSegments = 8
	// A path is congested if both its segments and its last ping have waited for minQueueingDelay. A node that
	// is only short of CPU answers pings late, but its kernel delays an acknowledgement by about 40 ms at most.
	minQueueingDelay = 60 * time.Millisecond
)

// SegmentCounts holds a socket's cumulative counters, which wrap.
type SegmentCounts struct{ SentCount, RetransmittedCount uint32 }

// lossMeter describes a connection's recent segments.
type lossMeter struct {
	last                 SegmentCounts
	sampleTime           time.Duration
	sentCount, lostCount float64
}

func (m *lossMeter) addSample(counts SegmentCounts, now time.Duration) {
	sentCount, lostCount := float64(counts.SentCount-m.last.SentCount), float64(counts.RetransmittedCount-m.last.RetransmittedCount)
	retained, weight := float64(lossWindow)/float64(lossWindow+now-m.sampleTime), 1.0
	if m.sampleTime == 0 || now-m.sampleTime > lossWindow {
		retained, weight = 0, maxOldSegments/max(sentCount, maxOldSegments)
	}
	*m = lossMeter{last: counts, sampleTime: now, sentCount: retained*m.sentCount + weight*sentCount, lostCount: retained*m.lostCount + weight*lostCount}
}

// getLossLevel is 1 at the threshold of a lossy path.
func (n *Node) getLossLevel(now time.Duration) float64 {
	meter := &n.path.loss
	if n.primary != nil || now-meter.sampleTime > lossWindow {
		return 0
	}
	return meter.lostCount / max(minLostSegments, minLossShare*meter.sentCount)
}

func (n *Node) mayBeLossy(now time.Duration) bool { return n.getLossLevel(now) >= 0.4 }

// isLossy needs less evidence if a late ping has already made the client leave n.
func (n *Node) isLossy(now time.Duration) bool {
	return n.getLossLevel(now) >= 1 || n.isBypassed(now) && n.mayBeLossy(now)
}

// getPingWait returns the longer of the waits for the pending ping and for a recent one.
func (p *pathState) getPingWait(now time.Duration) (wait time.Duration) {
	if p.pingTime != 0 {
		wait = now - p.pingTime
	}
	if now-p.pongTime <= lossWindow {
		wait = max(wait, p.roundTrip)
	}
	return wait
}

// mayBeCongested calls for a sample of the socket at each check, and not only with a ping.
func (n *Node) mayBeCongested(now time.Duration) bool {
	return n.primary == nil && n.path.getPingWait(now) >= minQueueingDelay
}

func (n *Node) isCongested(now time.Duration) bool {
	return n.mayBeCongested(now) && n.path.queueingDelay >= minQueueingDelay
}

func (n *Node) isImpaired(now time.Duration) bool { return n.isLossy(now) || n.isCongested(now) }

// leaveImpairedPath leaves impaired if another path has just answered a ping promptly. Otherwise it returns the next node to ping, or nil.
func (s *Selector) leaveImpairedPath(impaired *Node, now time.Duration) *Node {
	maxRoundTrip := s.GetPingDelay()
	if !impaired.isLossy(now) { // A queue that both paths share delays them alike.
		maxRoundTrip = min(maxRoundTrip, impaired.path.getPingWait(now)/4)
	}
	for _, node := range s.appendGateways(nil) {
		switch other := &node.path; {
		case node == impaired, node.isBypassed(now), node.isImpaired(now), node.IsAwaitingPong():
		case other.pongTime <= max(impaired.path.markTime, now-s.options.AttemptTimeout):
			return s.beginPing(node, now)
		case other.roundTrip < maxRoundTrip:
			impaired.path.hasPromptAlternative = true
			s.leavePath(impaired, now)
			return nil
		}
	}
	return nil
}
