package placement

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// machineConflict outweighs any number of zone conflicts, which count 1 each.
	machineConflict = 16
	// A node keeps a twentieth of its disk free, or maxDiskReserve if that is less.
	diskReserveDivisor = 20
	maxDiskReserve     = 16 << 30
)

// targetIndex finds the best node for a new replica in time proportional to
// the number of zones. Without it, a round that repairs a lost zone compares
// every shard with every node.
type targetIndex struct {
	// zones holds each zone's candidates: healthy ones, those that are not starved, and those with a free slot, first, then by rank.
	zones     [][]*node
	zoneIndex map[string]int
	rank      func(a, b *node) int
	accept    func(*node) bool
	unpaced   bool
}

// indexTargets makes the available nodes that pass accept the candidates for new replicas.
func (p *planner) indexTargets(rank func(a, b *node) int, accept func(*node) bool) {
	t := &targetIndex{zoneIndex: map[string]int{}, rank: rank, unpaced: p.unpaced}
	t.accept = func(n *node) bool {
		return n != nil && n.acceptsReplicas() && n.hasDiskSpace(0) && accept(n)
	}
	for _, n := range p.nodes {
		if t.accept(n) {
			zone := t.getZone(n)
			*zone = append(*zone, n)
		}
	}
	for _, zone := range t.zones {
		slices.SortFunc(zone, t.compare)
	}
	p.targets = t
}

func acceptAnyNode(*node) bool { return true }

func (t *targetIndex) getZone(n *node) *[]*node {
	index, ok := t.zoneIndex[n.Zone]
	if !ok {
		index = len(t.zones)
		t.zoneIndex[n.Zone] = index
		t.zones = append(t.zones, nil)
	}
	return &t.zones[index]
}

func (t *targetIndex) compare(a, b *node) int {
	if order := t.compareReadiness(a, b); order != 0 {
		return order
	}
	return cmp.Or(t.rank(a, b), cmp.Compare(a.Id, b.Id))
}

func (t *targetIndex) compareReadiness(a, b *node) int {
	if a.isHealthy() != b.isHealthy() {
		if a.isHealthy() {
			return -1
		}
		return 1
	}
	if order := compareCPUShares(a, b); order != 0 && a.isStarved() != b.isStarved() {
		return order
	}
	if !t.unpaced && a.isFull != b.isFull {
		if a.isFull {
			return 1
		}
		return -1
	}
	return 0
}

// remove must precede, and insert must follow, any change to the nodes.
func (t *targetIndex) remove(nodes ...*node) {
	for _, n := range nodes {
		if t != nil && t.accept(n) {
			zone := t.getZone(n)
			index, _ := slices.BinarySearchFunc(*zone, n, t.compare)
			*zone = slices.Delete(*zone, index, index+1)
		}
	}
}

func (t *targetIndex) insert(nodes ...*node) {
	for _, n := range nodes {
		if t != nil && t.accept(n) {
			zone := t.getZone(n)
			index, _ := slices.BinarySearchFunc(*zone, n, t.compare)
			*zone = slices.Insert(*zone, index, n)
		}
	}
}

// find returns the best node to replace from (which may be nil) in s, and its
// conflicts. Conflicts up to tolerated do not count against a node. The result
// may have no free slot: waiting for it is cheaper than a second move later.
func (t *targetIndex) find(s *shard, from *node, tolerated int) (best *node, bestConflicts int) {
	for _, zone := range t.zones {
		for _, n := range zone {
			if s.isOccupying(n) || !n.hasDiskSpace(s.Load.GetDiskBytes()) {
				continue
			}
			conflicts := s.countConflicts(n, from)
			order := cmp.Compare(max(conflicts, tolerated), max(bestConflicts, tolerated))
			if best == nil || order < 0 || order == 0 && t.compare(n, best) < 0 {
				best, bestConflicts = n, conflicts
			}
			if conflicts < machineConflict || conflicts <= tolerated {
				break // The rest of the zone has no fewer conflicts, and ranks lower.
			}
		}
	}
	return best, bestConflicts
}

// isOccupying reports whether n has or gets a voter of s, or is on the machine of a live one that a running move has yet to remove.
func (s *shard) isOccupying(n *node) bool {
	return slices.Contains(s.voters, n) || slices.ContainsFunc(s.leavingVoters, func(leaving *node) bool {
		return leaving == n || leaving.machine == n.machine && leaving.Health == Live
	})
}

// findEquivalent returns the best node that can replace from without adding a conflict, or nil.
func (t *targetIndex) findEquivalent(s *shard, from *node) *node {
	tolerated := s.countConflicts(from, from)
	if to, conflicts := t.find(s, from, tolerated); conflicts <= tolerated {
		return to
	}
	return nil
}

// countConflicts scores the failure domains that n shares with the voters of s other than excluded.
func (s *shard) countConflicts(n, excluded *node) int {
	conflicts := 0
	for _, voter := range s.voters {
		if voter != excluded {
			conflicts += scoreConflict(n.Node.Node, voter.Node.Node)
		}
	}
	return conflicts
}

func scoreConflict(a, b *pb.Node) (score int) {
	if a.Machine != "" && a.Machine == b.Machine {
		score += machineConflict
	}
	if a.Zone != "" && a.Zone == b.Zone {
		score++
	}
	return score
}

// CheckFailureDomains returns an error if target shares more machines or zones
// with the remaining voters of a shard than source does.
func CheckFailureDomains(remaining []*pb.Node, source, target *pb.Node) error {
	for _, domain := range []struct {
		name     string
		getLabel func(*pb.Node) string
	}{{"machine", (*pb.Node).GetMachine}, {"zone", (*pb.Node).GetZone}} {
		voterIDs := map[string][]uint64{}
		for _, voter := range remaining {
			if label := domain.getLabel(voter); label != "" {
				voterIDs[label] = append(voterIDs[label], voter.Id)
			}
		}
		if label := domain.getLabel(target); len(voterIDs[label]) > len(voterIDs[domain.getLabel(source)]) {
			return fmt.Errorf("node %d shares %s %q with the voter on node %d, so one %[2]s would hold a majority",
				target.Id, domain.name, label, voterIDs[label][0])
		}
	}
	return nil
}

// compareReplicaCounts ranks nodes with fewer replicas first. Ties fall in a
// different order at each count, so that a node's sets of voters differ.
func compareReplicaCounts(a, b *node) int {
	if a.scopedReplicaCount != b.scopedReplicaCount {
		return a.scopedReplicaCount - b.scopedReplicaCount
	}
	if a.replicaCount != b.replicaCount {
		return a.replicaCount - b.replicaCount
	}
	return cmp.Compare(shuffleID(a), shuffleID(b))
}

func shuffleID(n *node) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	product := n.Id * uint64(n.replicaCount) * goldenRatio
	return (product ^ product>>32) * goldenRatio
}

func compareLeaderCounts(a, b *node) int {
	return cmp.Or(a.scopedLeaderCount-b.scopedLeaderCount, a.leaderCount-b.leaderCount)
}

func (n *node) getDiskReserve() uint64 {
	return min(n.Load.GetDiskTotalBytes()/diskReserveDivisor, maxDiskReserve)
}

// hasDiskSpace reports whether n keeps its reserve after receiving size more bytes.
func (n *node) hasDiskSpace(size uint64) bool {
	return n.Load.GetDiskTotalBytes() == 0 || n.Load.DiskFreeBytes >= n.getDiskReserve()+n.incomingBytes+size
}

// isLowOnDisk reports whether n has used half of its reserve.
func (n *node) isLowOnDisk() bool { return n.Load.GetDiskFreeBytes() < n.getDiskReserve()/2 }
