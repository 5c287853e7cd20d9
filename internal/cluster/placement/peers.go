package placement

// Two nodes are peers if they share a shard. A node sends one frame to each peer in a round,
// however many shards they share, so fewer peers mean fewer packets. No replica moves only
// to reduce them: they choose among the moves that are needed. See journal/voter-sets.md.

const (
	// setsPerNode is the number of sets of voters to which a node of a new cluster belongs. With one, a dead
	// node would have half the sources for its repair, and no leader could leave the nodes of a hot shard.
	setsPerNode = 2
	// A peer takes a replica if it has at most maxPeerSurplus more than the emptiest node. Balance tolerates the result.
	maxPeerSurplus = minImbalance - 2
)

// peerTable holds, for each node, how many shards it shares with each of its peers.
type peerTable map[*node]map[*node]int

// getPeers builds the table on first use, as most rounds move nothing.
func (p *planner) getPeers() peerTable {
	if p.peers == nil {
		p.peers = peerTable{}
		for _, s := range p.shards {
			p.peers.addShard(s, 1)
		}
	}
	return p.peers
}

// addShard does nothing on a nil table.
func (t peerTable) addShard(s *shard, sign int) {
	if t == nil {
		return
	}
	for _, n := range s.voters {
		if t[n] == nil {
			t[n] = map[*node]int{}
		}
		for _, peer := range s.voters {
			if peer != n {
				t[n][peer] += sign
			}
		}
	}
}

// getLinkCost returns the part that s has, or would have, in the links from n to its
// voters other than excluded. A link that no other shard uses counts 1.
func (t peerTable) getLinkCost(s *shard, n, excluded *node) (cost float64) {
	for _, voter := range s.voters {
		if shardCount := t[voter][n]; voter != excluded && n == excluded {
			cost += 1 / float64(shardCount)
		} else if voter != excluded {
			cost += 1 / float64(shardCount+1)
		}
	}
	return cost
}

// preferPeer returns the node that replaces from (which may be nil) in s at the least link cost,
// among best and the peers of the voters that pass isEligible and are otherwise as good a target.
func (p *planner) preferPeer(s *shard, from, best *node, isEligible func(*node) bool) *node {
	peers := p.getPeers()
	chosen, minCost, conflicts := best, peers.getLinkCost(s, best, from), s.countConflicts(best, from)
	for _, voter := range s.voters {
		for n := range peers[voter] {
			if s.isOccupying(n) || !p.targets.accept(n) || p.targets.compareReadiness(n, best) > 0 ||
				!n.hasDiskSpace(s.Load.GetDiskBytes()) || s.countConflicts(n, from) > conflicts || !isEligible(n) {
				continue
			}
			if cost := peers.getLinkCost(s, n, from); cost < minCost || cost == minCost && p.targets.compare(n, chosen) < 0 {
				chosen, minCost = n, cost
			}
		}
	}
	return chosen
}

// findRepairTarget is targetIndex.find with a preference for peers.
func (p *planner) findRepairTarget(s *shard, from *node) (to *node, conflicts int) {
	best, conflicts := p.getRepairTargets().find(s, from, 0)
	if best == nil || best.isFull || !p.hasBudget() {
		return best, conflicts // No move can start.
	}
	return p.preferPeer(s, from, best, func(n *node) bool { return n.replicaCount <= best.replicaCount+maxPeerSurplus }), conflicts
}
