package leadership

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
)

// unknownLatency leaves room for sums and for a margin's ratio.
const unknownLatency = time.Duration(math.MaxInt64 / 16)

// slowFollowerPenalty is added for a follower that calls itself slow. Its delays may have ended with
// its load, and relying on it would let an overload make one leader after another slow.
const slowFollowerPenalty = 100 * time.Millisecond

// margin says by how much one latency must exceed another to be clearly worse.
type margin struct {
	ratio      int64
	difference time.Duration
}

func (m margin) isExceeded(own, other time.Duration) bool {
	return int64(own) > m.ratio*int64(other) && own > other+m.difference
}

// A node becomes slow by slowMargin, and stays so by recoveryMargin.
var (
	slowMargin     = margin{ratio: 3, difference: 20 * time.Millisecond}
	recoveryMargin = margin{ratio: 2, difference: 10 * time.Millisecond}
)

// nodeHealth holds what one node has measured.
type nodeHealth struct {
	logSync, readTime, schedulingDelay time.Duration
	coreCount, availableCoreCount      float64
	links                              map[ids.NodeID]linkHealth
	isSlow, needsConfirmation          bool
}

// linkHealth describes the packets that a node sends to one peer.
type linkHealth struct {
	roundTrip time.Duration
	segmentCounts
	// measuredAt estimates when the latest round trip began, by this node's clock.
	measuredAt time.Duration
	// latestRoundTrip, which ended at replyTime, is known only for this node's links.
	latestRoundTrip, replyTime time.Duration
	// delay and isCongested describe the replica messages that the node receives from the peer.
	delay       messageDelay
	isCongested bool
}

// healthView is one node's knowledge of itself and of its live peers.
type healthView struct {
	self          ids.NodeID
	usedCoreCount float64
	runQueueDelay time.Duration
	// ignoresDelays leaves only the penalties in an estimate.
	ignoresSyncs, ignoresDelays bool
	// Links between peers, and the node's own, count as unknown if they were measured before these times.
	minMeasuredAt, minOwnMeasuredAt time.Duration
	nodes                           map[ids.NodeID]nodeHealth
}

func (v *healthView) getLinkLatency(from, to ids.NodeID) time.Duration {
	if to == v.self {
		from, to = to, from
	}
	forward, hasForward := v.nodes[from].links[to]
	backward, hasBackward := v.nodes[to].links[from]
	isRecent := max(forward.measuredAt, backward.measuredAt) >= v.minMeasuredAt
	if from == v.self {
		isRecent = forward.measuredAt >= v.minOwnMeasuredAt
	}
	if !hasForward || !hasBackward || !isRecent {
		return unknownLatency
	}
	if from != v.self {
		return v.filterDelay(max(forward.roundTrip, backward.roundTrip)) + getLossPenalty(max(forward.getLossRate(0), backward.getLossRate(0)))
	}
	if v.nodes[from].isSlow {
		// A node that leads nothing has busy links only to its leaders, and a quiet link shows no loss.
		_, lossRate := v.findWorstLink()
		return v.filterDelay(forward.roundTrip) + getLossPenalty(lossRate)
	}
	return v.filterDelay(forward.roundTrip) + getLossPenalty(v.getOwnLossRate(to))
}

// getOwnLossRate returns the loss rate between the node and peer, in the worse direction.
func (v *healthView) getOwnLossRate(peer ids.NodeID) float64 {
	return max(v.nodes[v.self].links[peer].getLossRate(toleratedLossCount), v.nodes[peer].links[v.self].getLossRate(toleratedLossCount))
}

func (v *healthView) findWorstLink() (roundTrip time.Duration, lossRate float64) {
	for peer, link := range v.nodes[v.self].links {
		roundTrip, lossRate = max(roundTrip, link.roundTrip), max(lossRate, v.getOwnLossRate(peer))
	}
	return roundTrip, lossRate
}

// findShortestRoundTrip covers the node's links to the others of voterSets.
func (v *healthView) findShortestRoundTrip(voterSets [][]ids.NodeID) time.Duration {
	roundTrip := unknownLatency
	for _, voters := range voterSets {
		for _, voter := range voters {
			if link, isKnown := v.nodes[v.self].links[voter]; isKnown {
				roundTrip = min(roundTrip, link.roundTrip)
			}
		}
	}
	return roundTrip
}

func (v *healthView) getLogSync(node ids.NodeID) time.Duration {
	if v.ignoresSyncs {
		return 0
	}
	return v.filterDelay(v.nodes[node].logSync)
}

func (v *healthView) filterDelay(delay time.Duration) time.Duration {
	if v.ignoresDelays {
		return 0
	}
	return delay
}

// estimateLatency returns how long a write would take under leader: until the
// fastest majority has synced it, and so has the leader, which applies nothing earlier.
func (v *healthView) estimateLatency(leader ids.NodeID, voters []ids.NodeID) time.Duration {
	health, isKnown := v.nodes[leader]
	if !isKnown {
		return unknownLatency
	}
	acknowledgements := []time.Duration{0}
	for _, voter := range voters {
		if follower := v.nodes[voter]; voter != leader {
			latency := v.getLinkLatency(leader, voter) + v.filterDelay(follower.schedulingDelay) + v.getLogSync(voter)
			if follower.isSlow && voter != v.self {
				latency += slowFollowerPenalty
			}
			acknowledgements = append(acknowledgements, latency)
		}
	}
	slices.Sort(acknowledgements)
	return v.filterDelay(health.schedulingDelay) + max(v.getLogSync(leader), acknowledgements[len(voters)/2])
}

// isOutperformed reports whether another of voters would be a clearly better leader than this node.
func (v *healthView) isOutperformed(voters []ids.NodeID, by margin) bool {
	// Disks that are all slow would otherwise dilute a much longer round trip or wait for a core,
	// and any delay that all nodes have would dilute a loss, whose penalty is bounded.
	withoutSyncs, withoutDelays := *v, *v
	withoutSyncs.ignoresSyncs, withoutDelays.ignoresDelays = true, true
	partialMargin := margin{by.ratio, 2 * by.difference}
	return v.hasFasterVoter(voters, by) || v.hasFasterVoter(voters, margin{1, by.difference}) &&
		(withoutSyncs.hasFasterVoter(voters, partialMargin) || withoutDelays.hasFasterVoter(voters, partialMargin))
}

func (v *healthView) hasFasterVoter(voters []ids.NodeID, by margin) bool {
	own := v.estimateLatency(v.self, voters)
	return own < unknownLatency && slices.ContainsFunc(voters, func(voter ids.NodeID) bool {
		if voter == v.self || v.nodes[voter].isSlow {
			return false
		}
		latency := v.estimateLatency(voter, voters)
		// Without spare cores, the voter would wait for one just as long once it has the load.
		if !v.hasSpareCores(voter) {
			latency += v.filterDelay(max(v.nodes[v.self].schedulingDelay, v.runQueueDelay))
		}
		return by.isExceeded(own, latency)
	})
}

// hasSpareCores reports whether voter could get twice the cores that this node uses, or clearly more than this node can.
func (v *healthView) hasSpareCores(voter ids.NodeID) bool {
	health := v.nodes[voter]
	return cmp.Or(health.availableCoreCount, health.coreCount) >= 2*v.usedCoreCount ||
		signals.GetCPURatio(health.availableCoreCount, v.nodes[v.self].availableCoreCount) > 1
}

// isMostlyOutperformed reports whether isOutperformed holds for at least half of voterSets.
func (v *healthView) isMostlyOutperformed(voterSets [][]ids.NodeID, by margin) bool {
	return holdsForHalf(voterSets, func(voters []ids.NodeID) bool { return v.isOutperformed(voters, by) })
}

func holdsForHalf(voterSets [][]ids.NodeID, predicate func(voters []ids.NodeID) bool) bool {
	count := 0
	for _, voters := range voterSets {
		if predicate(voters) {
			count++
		}
	}
	return count > 0 && 2*count >= len(voterSets)
}

func (v *healthView) describeSlowness() string {
	own := v.nodes[v.self]
	roundTrip, lossRate := v.findWorstLink()
	// A wait for a core lengthens each round trip twice.
	switch max(2*own.schedulingDelay, own.logSync, roundTrip, getLossPenalty(lossRate)) {
	case 2 * own.schedulingDelay:
		return fmt.Sprintf("it waits %v for a core", own.schedulingDelay.Round(time.Millisecond))
	case own.logSync:
		return fmt.Sprintf("a sync of its log takes %v", own.logSync.Round(time.Millisecond))
	case roundTrip:
		return fmt.Sprintf("its round trips take up to %v", roundTrip.Round(time.Millisecond))
	default:
		return fmt.Sprintf("its connections lose %.1f%% of their packets", 100*lossRate)
	}
}

func (v *healthView) listUrgentPeers(voterSets [][]ids.NodeID) (peers []ids.NodeID) {
	needsConfirmation := func(node ids.NodeID) bool { return v.nodes[node].needsConfirmation }
	for _, voters := range voterSets {
		if slices.ContainsFunc(voters, needsConfirmation) {
			peers = append(peers, voters...)
		}
	}
	return slices.DeleteFunc(peers, func(node ids.NodeID) bool { return node == v.self || needsConfirmation(node) })
}
