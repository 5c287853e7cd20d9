package leadership

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// Above maxStarvedShare of its cores, a node with fewer than its peers is only a smaller machine. A starved one recovers at minRecoveredShare.
	maxStarvedShare, minRecoveredShare = 0.4, 0.5
	// A node needs the CPU that it lacks once it uses minBusyShare of what it can get, and its tasks wait.
	minBusyShare = 0.5
	// With more than maxSlowCPURatio of a healthy node's cores, leading nothing would only overload its peers.
	maxSlowCPURatio = 0.5
	// Fellow voters exchange a round trip each second.
	maxVoterSilence = sampleLifetime / 2
)

// starvationDetector finds a starved node that delays its shards' commits whichever voter leads.
//
// A comparison of latencies cannot. Where each majority includes the node, as after the loss of a zone,
// all voters have about the same estimate. Such a node must keep its CPU for following.
// See journal/bug-surge-8-starved-node-after-zone-loss.md.
type starvationDetector struct {
	// isStarved means that others take most of the node's cores, and leave it clearly fewer than a healthy peer has.
	isStarved bool
	verdict   verdict
}

func (d *starvationDetector) update(view *healthView, readings Readings, elapsed, now time.Duration) {
	ownCount, healthyCount, maxShare := readings.AvailableCoreCount, view.findHealthyCoreCount(), maxStarvedShare
	if d.isStarved {
		maxShare = minRecoveredShare
	}
	d.isStarved = ownCount <= maxShare*readings.CoreCount && signals.IsStarved(ownCount, healthyCount, d.isStarved)
	isRequired := slices.ContainsFunc(readings.VoterSets, func(voters []ids.NodeID) bool { return !view.hasMajorityWithoutSelf(voters, now) })
	// If all of a shard's voters were slow, each would keep leading, and none would have the CPU to send snapshots.
	mustYield := isRequired && !slices.ContainsFunc(readings.VoterSets, func(voters []ids.NodeID) bool {
		return view.hasOnlyStarvedSuccessors(voters, d.verdict.isSlow, now)
	})
	if d.verdict.isSlow { // Its waits may have ended with its leaderships.
		d.verdict.update(d.isStarved && mustYield, mustYield, elapsed, now)
		return
	}
	isWaiting := max(readings.RunQueueDelay, view.nodes[view.self].schedulingDelay) >= signals.MaxWait
	lacksCPU := ownCount <= maxSlowCPURatio*healthyCount && view.usedCoreCount >= minBusyShare*ownCount
	d.verdict.update(d.isStarved && isWaiting && lacksCPU, mustYield, elapsed, now)
}

// findHealthyCoreCount covers all live peers, because one competing load may starve all voters of a shard.
func (v *healthView) findHealthyCoreCount() float64 {
	var coreCounts []float64
	for node, health := range v.nodes { // The counts are then sorted, so map order has no effect.
		if node != v.self && health.availableCoreCount > 0 {
			coreCounts = append(coreCounts, health.availableCoreCount)
		}
	}
	return signals.FindHealthyCPU(coreCounts)
}

// hasMajorityWithoutSelf counts the other voters that answer and are not slow.
func (v *healthView) hasMajorityWithoutSelf(voters []ids.NodeID, now time.Duration) bool {
	count := 0
	for _, voter := range voters {
		if v.isAnswering(voter, now) && !v.nodes[voter].isSlow {
			count++
		}
	}
	return 2*count > len(voters)
}

// hasOnlyStarvedSuccessors reports whether other voters answer, but none of them has clearly more CPU than this node.
func (v *healthView) hasOnlyStarvedSuccessors(voters []ids.NodeID, wasSlow bool, now time.Duration) bool {
	var maxCoreCount float64
	for _, voter := range voters {
		if v.isAnswering(voter, now) {
			maxCoreCount = max(maxCoreCount, v.nodes[voter].availableCoreCount)
		}
	}
	return maxCoreCount > 0 && !signals.IsStarved(v.nodes[v.self].availableCoreCount, maxCoreCount, wasSlow)
}

// isAnswering is false for this node.
func (v *healthView) isAnswering(peer ids.NodeID, now time.Duration) bool {
	link, isKnown := v.nodes[v.self].links[peer]
	return isKnown && now-link.replyTime <= maxVoterSilence
}
