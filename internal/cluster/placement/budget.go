package placement

import "time"

// Each command costs its nodes messages, syncs and often a snapshot. The cluster
// may start minCommandsPerSecond, and one more for each nodesPerCommand nodes that
// have headroom. So placement slows down as the cluster saturates, but never stops.
const (
	minCommandsPerSecond = 32
	nodesPerCommand      = 4
	// burstDuration spans the longest gap between two rounds.
	burstDuration = 2 * time.Second
)

// commandBudget is a token bucket for the commands of the whole cluster.
type commandBudget struct {
	spentCount float64
	updateTime time.Duration
}

// getAvailableCount returns how many commands may start now.
func (b *commandBudget) getAvailableCount(now time.Duration, cluster *Cluster) int {
	rate := float64(minCommandsPerSecond)
	for index := range cluster.Nodes {
		if n := &cluster.Nodes[index]; n.isAvailable() && n.hasHeadroom() {
			rate += 1.0 / nodesPerCommand
		}
	}
	b.spentCount, b.updateTime = max(b.spentCount-rate*(now-b.updateTime).Seconds(), 0), now
	return int(rate*burstDuration.Seconds() - b.spentCount)
}

// hasHeadroom reports whether n can afford work that relieves nothing.
func (n *Node) hasHeadroom() bool {
	const maxCoreUtilization = 0.7
	return n.overload == nil && !IsNodeSaturated(n.Load) &&
		(n.Load.GetCoreUtilization() < maxCoreUtilization || n.Load.GetQueueingDelaySeconds() < targetQueueingDelay.Seconds())
}
