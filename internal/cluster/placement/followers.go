package placement

import (
	"cmp"
	"math"
	"slices"
)

// followerRule evens out one measure of the nodes by moving followers.
type followerRule struct {
	reason  Reason
	getSize func(*node) int64
	// canLeave spares most followers the search for a target. maxGap is how far from exceeds the smallest node.
	canLeave func(s *shard, from *node, maxGap int64) bool
	allow    func(s *shard, from, to *node) bool
}

// moveFollowers gives the free slots to the moves that save the most link cost.
func (p *planner) moveFollowers(rule followerRule) {
	p.targets = nil
	minSize, totals := p.sumSizes(rule.getSize)
	findTarget := func(s *shard, from *node) *node {
		if from == s.leader || !rule.canLeave(s, from, rule.getSize(from)-minSize) || !s.isIdle() || !p.hasBudget() {
			return nil
		}
		// A node below its zone's mean could shed a replica now, and need it back later.
		if total := totals[from.Zone]; rule.getSize(from)*total.nodeCount < total.size {
			return nil
		}
		return p.findFollowerTarget(rule, s, from)
	}
	type move struct {
		shard     *shard
		from      *node
		addedCost float64
	}
	var moves []move
	for _, s := range p.shards {
		for _, from := range s.voters {
			if to := findTarget(s, from); to != nil {
				moves = append(moves, move{s, from, p.peers.getLinkCost(s, to, from) - p.peers.getLinkCost(s, from, from)})
			}
		}
	}
	slices.SortStableFunc(moves, func(a, b move) int { return cmp.Compare(a.addedCost, b.addedCost) })
	for _, next := range moves {
		if to := findTarget(next.shard, next.from); to != nil {
			p.start(next.shard, MoveReplica, next.from, to, rule.reason)
		}
	}
}

type zoneTotal struct{ nodeCount, size int64 }

// sumSizes covers the available nodes.
func (p *planner) sumSizes(getSize func(*node) int64) (minSize int64, totals map[string]zoneTotal) {
	minSize, totals = math.MaxInt64, map[string]zoneTotal{}
	for _, n := range p.nodes {
		if n.isAvailable() {
			total := totals[n.Zone]
			minSize, totals[n.Zone] = min(minSize, getSize(n)), zoneTotal{total.nodeCount + 1, total.size + getSize(n)}
		}
	}
	return minSize, totals
}

// findFollowerTarget returns nil unless the move can start now.
func (p *planner) findFollowerTarget(rule followerRule, s *shard, from *node) *node {
	if p.targets == nil {
		p.indexTargets(func(a, b *node) int {
			return cmp.Or(cmp.Compare(rule.getSize(a), rule.getSize(b)), compareReplicaCounts(a, b))
		}, acceptAnyNode)
	}
	best := p.targets.findEquivalent(s, from)
	if best == nil || !rule.allow(s, from, best) || !p.unpaced && !s.hasCapacity(MoveReplica, best) {
		return nil
	}
	return p.preferPeer(s, from, best, func(n *node) bool {
		// A scatter evens out every difference, so a surplus would need a second move.
		surplus := n.scopedReplicaCount - best.scopedReplicaCount
		return (surplus <= 0 || surplus <= maxPeerSurplus && rule.reason != ReasonScatter) && rule.allow(s, from, n)
	})
}
