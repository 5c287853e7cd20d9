package nodeselect

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Never is a time that does not come.
const Never = time.Duration(math.MaxInt64)

const (
	// Idle clients that have lost their last connection redial within idleRedialSpread.
	idleRedialSpread = 2 * time.Second
	// handshakeRoundTrips is the least that a dial takes.
	handshakeRoundTrips = 2

	// At most maxRecentDialCount dials run that began within recentDialDuration. So fast
	// dials are paced by their completions, and slow ones do not block the rest.
	maxRecentDialCount = 64
	recentDialDuration = 250 * time.Millisecond

	minRedialBackoff = 50 * time.Millisecond
	maxRedialBackoff = time.Second
	// maxIdleRedialDoublings slows the dials of a client that has no connection and no request.
	maxIdleRedialDoublings = 4
	// maxScannedNodeCount bounds the search for any node to dial.
	maxScannedNodeCount = 32
)

// GetRedialDelay returns the wait after a failure that followed failureCount others. random is in [0, 1).
func GetRedialDelay(failureCount int, random float64) time.Duration {
	return time.Duration((0.5 + random) * float64(min(minRedialBackoff<<min(failureCount, 16), maxRedialBackoff)))
}

type dialState struct {
	// dialTime is when a planned dial is due, zero if a request waits for it; or when a running dial began.
	dialTime time.Duration
	// failureCount counts since the node was last ready.
	failureCount int
	redialTime   time.Duration
}

// canDial reports whether a dial of n, which may be nil, could be planned or expedited.
func (n *Node) canDial(now time.Duration) bool {
	return n != nil && n.phase <= phasePlanned && now >= n.redialTime
}

// dialPlanner paces a client's dials.
type dialPlanner struct {
	endpointCount int
	planned       []*Node
	recent        []*Node // in order of dialTime
	runningCount  int
	nextTime      time.Duration
	// meanDuration is a moving average over the dials that succeeded.
	meanDuration time.Duration
	// anyNode is the last node that was dialed because no connection was usable.
	anyNode *Node
}

// GetNextDialTime returns when to call TakeDials. Any other method may advance it.
func (s *Selector) GetNextDialTime() time.Duration { return s.dials.nextTime }

// TakeDials returns the nodes to dial now. Each dial must end with MarkReady or MarkFailed.
func (s *Selector) TakeDials(now time.Duration) (due []*Node) {
	d := &s.dials
	d.recent = slices.DeleteFunc(d.recent, func(node *Node) bool { return now >= node.dialTime+recentDialDuration })
	for d.nextTime = Never; len(d.planned) > 0; {
		node := slices.MinFunc(d.planned, func(a, b *Node) int { return cmp.Compare(a.dialTime, b.dialTime) })
		if len(d.recent) >= maxRecentDialCount {
			d.nextTime = max(node.dialTime, d.recent[0].dialTime+recentDialDuration)
			break
		} else if node.dialTime > now {
			d.nextTime = node.dialTime
			break
		}
		d.cancelDial(node)
		node.phase, node.dialTime = phaseDialing, now
		due, d.recent = append(due, node), append(d.recent, node)
		d.runningCount++
	}
	return due
}

// planDial makes the dial of node due at dialTime at the latest.
func (d *dialPlanner) planDial(node *Node, dialTime time.Duration) {
	if node.phase == phaseIdle {
		node.phase, node.dialTime = phasePlanned, dialTime
		d.planned = append(d.planned, node)
	}
	node.dialTime, d.nextTime = min(node.dialTime, dialTime), min(d.nextTime, dialTime)
}

// cancelDial does nothing unless node, which may be nil, has a planned dial.
func (d *dialPlanner) cancelDial(node *Node) {
	if node != nil && node.phase == phasePlanned {
		node.phase = phaseIdle
		d.planned = slices.DeleteFunc(d.planned, func(other *Node) bool { return other == node })
	}
}

func (d *dialPlanner) finishDial(node *Node, hasSucceeded bool, now time.Duration) {
	if d.cancelDial(node); node.phase != phaseDialing {
		return
	}
	if len(d.recent) >= maxRecentDialCount {
		d.nextTime = now
	}
	d.recent = slices.DeleteFunc(d.recent, func(other *Node) bool { return other == node })
	if d.runningCount--; hasSucceeded {
		d.meanDuration += (now - node.dialTime - d.meanDuration) / 8
	}
}

// isAwaited reports whether requests should wait for the dial of node, which may be
// nil, before another node is dialed. On a network whose dials are slow, they wait longer.
func (d *dialPlanner) isAwaited(node *Node, now time.Duration) bool {
	return node != nil && node.failureCount == 0 && (node.phase == phasePlanned && node.dialTime == 0 ||
		node.phase == phaseDialing && now-node.dialTime < max(recentDialDuration, 2*d.meanDuration))
}

// awaitDial returns the candidate for whose dial a request should wait, or nil. Unless
// one is awaited already, it dials the first of those with the fewest failures.
func (d *dialPlanner) awaitDial(candidates []*Node, now time.Duration) *Node {
	isAwaited := func(node *Node) bool { return d.isAwaited(node, now) }
	if !slices.ContainsFunc(candidates, isAwaited) {
		if node := findDialable(candidates, now); node != nil {
			d.planDial(node, 0)
		}
	}
	if index := slices.IndexFunc(candidates, isAwaited); index >= 0 {
		return candidates[index]
	}
	return nil
}

func findDialable(candidates []*Node, now time.Duration) (best *Node) {
	for _, node := range candidates {
		if node.canDial(now) && (best == nil || node.failureCount < best.failureCount) {
			best = node
		}
	}
	return best
}

// awaitAnyDial is awaitDial among all known nodes.
func (s *Selector) awaitAnyDial(now time.Duration) *Node {
	if !s.dials.isAwaited(s.dials.anyNode, now) {
		s.dials.anyNode = s.drawDialable(now)
	}
	return s.dials.awaitDial([]*Node{s.dials.anyNode}, now)
}

// drawDialable returns an endpoint half of the time, because no other node may be reachable.
func (s *Selector) drawDialable(now time.Duration) *Node {
	draw := func(nodes []*Node) *Node {
		sample, offset := make([]*Node, min(len(nodes), maxScannedNodeCount)), s.random.IntN(len(nodes))
		for index := range sample {
			sample[index] = nodes[(offset+index)%len(nodes)]
		}
		return findDialable(sample, now)
	}
	if s.random.IntN(2) == 0 {
		return cmp.Or(draw(s.nodes[:s.dials.endpointCount]), draw(s.nodes))
	}
	return draw(s.nodes)
}

// keepConnected restores the last connection even of an idle client, which needs one to learn of new nodes.
func (s *Selector) keepConnected(now time.Duration) {
	if len(s.ready)+len(s.dials.planned)+s.dials.runningCount == 0 {
		node := s.drawDialable(Never)
		s.dials.planDial(node, now+s.drawDuration(idleRedialSpread<<min(node.failureCount, maxIdleRedialDoublings)))
	}
}
