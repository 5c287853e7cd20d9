package nodeselect

import "time"

// To leave a gateway costs nothing, but each request that avoids its leader takes an extra hop, and still reaches
// that leader. A stall of its machine looks like a slow link, and is common just when the cluster has no CPU to
// spare. So a detour is short, unless the direct path has failed again as soon as it carried the load.

const (
	// A detour lasts for AttemptTimeout divided by firstDetourDivisor, and until its ping is answered.
	firstDetourDivisor = 4
	// Each relapse multiplies that by detourGrowthFactor, up to maxDetourFactor times AttemptTimeout.
	detourGrowthFactor, maxDetourFactor = 4, 16
)

// leaderDetour is the time for which the requests that a node leads go through other nodes.
type leaderDetour struct{ duration, endTime time.Duration }

func (d *leaderDetour) begin(attemptTimeout, now time.Duration) {
	switch {
	case now < d.endTime:
	case d.duration != 0 && now-d.endTime < attemptTimeout:
		d.duration = min(detourGrowthFactor*d.duration, maxDetourFactor*attemptTimeout)
	default:
		d.duration = attemptTimeout / firstDetourDivisor
	}
	d.endTime = now + d.duration
}

// isDetoured is isBypassed for the requests that n leads.
func (n *Node) isDetoured(now time.Duration) bool {
	return n.path.isOvertaken || now < n.detour.endTime
}
