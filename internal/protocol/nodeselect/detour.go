package nodeselect

import (
	"cmp"
	"time"
)

// To leave a gateway costs nothing, but each request that avoids its leader takes an extra hop, and still reaches
// that leader. A stall of its machine looks like a slow link, and is common just when the cluster has no CPU to
// spare. So a detour is short, unless the direct path has failed again as soon as it carried the load.

const (
	// A detour lasts for AttemptTimeout divided by firstDetourDivisor, and twice as long as the path takes to drain.
	firstDetourDivisor = 4
	// Each relapse multiplies that by detourGrowthFactor, up to maxDetourFactor times AttemptTimeout.
	detourGrowthFactor, maxDetourFactor = 4, 16
)

// leaderDetour is the time for which the requests that a node leads go through other nodes.
type leaderDetour struct{ duration, endTime time.Duration }

func (s *Selector) beginDetour(node *Node, now time.Duration) {
	d, attemptTimeout := &node.detour, s.options.AttemptTimeout
	switch {
	case now < d.endTime || node.path.leaveTime != 0:
	case d.duration != 0 && now-d.endTime < attemptTimeout:
		d.duration = min(detourGrowthFactor*d.duration, maxDetourFactor*attemptTimeout)
	default:
		d.duration = attemptTimeout / firstDetourDivisor
	}
	if d.endTime = now + d.duration; node.IsAwaitingResponse() {
		node.path.leaveTime = cmp.Or(node.path.leaveTime, now)
	}
}

// recordDrained follows the answer to the last request, or to a ping that left after the detour began.
func (s *Selector) recordDrained(node *Node, now time.Duration) {
	if path := &node.path; path.leaveTime != 0 {
		node.detour.endTime = max(node.detour.endTime, now+min(now-path.leaveTime, maxDetourFactor*s.options.AttemptTimeout))
		path.leaveTime = 0
	}
}

// isDetoured is isBypassed for the requests that n leads.
func (n *Node) isDetoured(now time.Duration) bool {
	return n.path.isOvertaken || n.path.leaveTime != 0 || now < n.detour.endTime
}
