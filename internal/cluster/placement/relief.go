package placement

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// A node at or above one of these levels is under pressure.
	cpuPressureLevel     = 0.7
	diskPressureLevel    = 0.7
	storagePressureLevel = 0.25
	// So is the leader of a shard that is saturated, or refuses this share of its
	// requests. That covers the limits that no reading shows.
	refusalShare = 0.01
	// Pressure must last this long before it moves a leader, and a replica. A
	// shard that reports saturation has waited already.
	transferDelay = 500 * time.Millisecond
	moveDelay     = 2 * time.Second
	// After a relief action, the target's load stays below this share of the source's load before it.
	maxTargetShare = 0.85
	// A relief action sheds at least this share of the source's work.
	minReliefShare = 0.02
)

// IsUnderPressure reports whether a node with this load needs relief.
func IsUnderPressure(load *pb.NodeLoad) bool {
	return load.GetCpuUtilization() >= cpuPressureLevel || isDiskBound(load)
}

func isDiskBound(load *pb.NodeLoad) bool {
	return load.GetStoragePressure() >= storagePressureLevel || load.GetDiskUtilization() >= diskPressureLevel
}

// IsOverloaded reports whether a shard with this load puts its leader under pressure.
func IsOverloaded(load *pb.ShardLoad) bool {
	return load.GetSaturated() || load.GetRejectionsPerSecond() > refusalShare*load.AdmittedPerSecond()
}

// relieve sheds work from the nodes under pressure, busiest first. All leader
// transfers come before any move, because a shard takes one action at a time.
func (p *planner) relieve() {
	p.propagatePressure()
	var sources []*node
	for _, n := range p.nodes {
		if n.isAvailable() && (n.pressureDuration >= transferDelay || n.isLowOnDisk()) {
			sources = append(sources, n)
		}
	}
	if len(sources) == 0 {
		return
	}
	slices.SortStableFunc(sources, func(a, b *node) int { return compareWork(b, a) })
	p.indexTargets(compareWork, func(n *node) bool { return !n.hadPressure })
	for _, n := range sources {
		slices.SortStableFunc(n.shards, func(a, b *shard) int { return cmp.Compare(b.leaderWork, a.leaderWork) })
		p.shedLeaders(n)
	}
	for _, n := range sources {
		if n.isLowOnDisk() {
			p.shedLargestReplica(n)
		} else if n.pressureDuration >= moveDelay && n.transferCount == 0 {
			p.shedReplicas(n)
		}
	}
}

// propagatePressure extends a node's pressure to each node that shares a shard
// with it and has about as much work, or more. The readings of such a node can
// lag by several flushes, and meanwhile the shard's one move could go to a node
// that needs it less.
func (p *planner) propagatePressure() {
	type link struct {
		source Node // a copy, so that pressure travels one step only
		peer   *node
	}
	var links []link
	for _, n := range p.nodes {
		if !n.isAvailable() || n.pressureDuration < transferDelay {
			continue
		}
		for _, s := range n.shards {
			for _, peer := range s.voters {
				if peer != n && s.leaderWork > 0 && min(peer.work, peer.reportedWork) > maxTargetShare*n.reportedWork {
					links = append(links, link{*n.Node, peer})
				}
			}
		}
	}
	for _, l := range links {
		l.peer.pressureDuration = max(l.peer.pressureDuration, l.source.pressureDuration)
		l.peer.isDiskBound = l.peer.isDiskBound || l.source.isDiskBound
		l.peer.isSaturated = l.peer.isSaturated || l.source.isSaturated
		l.peer.hadPressure = true
	}
}

func compareWork(a, b *node) int {
	return cmp.Or(cmp.Compare(a.work, b.work), compareReplicaCounts(a, b))
}

func (p *planner) shedLeaders(from *node) {
	for _, s := range from.shards {
		reason := from.getPressure()
		if reason == "" {
			return
		}
		// A new system leader would restart every timeout, and so halt a running repair.
		if s.leader != from || s.pinned || s.busy || s.ShardID() == ids.SystemShard {
			continue
		}
		to := s.findLeaderTarget(compareWork)
		// Under storage pressure a transfer saves no write, but it lets the slow node trail the quorum.
		if to != nil && !s.hasVacated(to) && isRelief(from, to, s.leaderWork-s.followerWork, reason) {
			p.start(s, TransferLeader, from, to, reason)
		}
	}
}

func (p *planner) shedReplicas(from *node) {
	for _, s := range from.shards {
		reason := from.getPressure()
		if reason == "" || from.leavingCount >= moveSlots/largeShardSlots {
			return
		}
		if s.leader == from || s.pinned || !s.isIdle() {
			continue
		}
		to := p.targets.findEquivalent(s, from)
		if to == nil || s.hasVacated(to) || !isRelief(from, to, s.followerWork, reason) {
			continue
		}
		if reason != ReasonStoragePressure || to.writeBytes+s.Load.WriteBytesPerSecond <= maxTargetShare*from.writeBytes {
			p.start(s, MoveReplica, from, to, reason)
		}
	}
}

// shedLargestReplica frees disk space, one replica at a time.
func (p *planner) shedLargestReplica(from *node) {
	slices.SortStableFunc(from.shards, func(a, b *shard) int { return cmp.Compare(b.Load.GetDiskBytes(), a.Load.GetDiskBytes()) })
	for _, s := range from.shards {
		if from.leavingCount > 0 || s.Load.GetDiskBytes() < largeShardBytes {
			return
		}
		if s.leader == from || s.pinned || !s.isIdle() {
			continue
		}
		if to := p.targets.findEquivalent(s, from); to != nil {
			p.start(s, MoveReplica, from, to, ReasonDiskSpace)
		}
	}
}

// getPressure returns the pressure that n will still be under once the
// projected actions finish, or "" if there is none. Only CPU is proportional to
// work; for the others, a new reading must show what an action gained.
func (n *node) getPressure() Reason {
	switch {
	case n.pressureDuration < transferDelay || n.reportedWork == 0:
		return ""
	case n.isDiskBound && n.leavingCount == 0:
		return ReasonStoragePressure
	case n.Load.GetCpuUtilization()*n.work/n.reportedWork >= cpuPressureLevel:
		return ReasonCPUPressure
	case n.isSaturated && n.leavingCount+n.transferCount == 0:
		return ReasonSaturation
	default:
		return ""
	}
}

// isRelief reports whether shifting work leaves both nodes clearly better off
// than from was. That lowers the sum of squares of work, so the reverse action
// cannot also pass.
func isRelief(from, to *node, work float64, reason Reason) bool {
	if work < minReliefShare*from.work || to.work+work > maxTargetShare*from.work || to.isDiskBound {
		return false
	}
	limit := cpuPressureLevel
	if reason == ReasonCPUPressure {
		limit = maxTargetShare * from.Load.CpuUtilization
	}
	return predictCPU(from, to, work) <= limit
}

// predictCPU estimates the utilization of to after it takes work, at the CPU cost that from pays for it.
func predictCPU(from, to *node, work float64) float64 {
	return to.Load.GetCpuUtilization() + (to.work-to.reportedWork+work)*from.Load.GetCpuUtilization()/max(from.reportedWork, work)
}

func (s *shard) hasVacated(n *node) bool { return slices.Contains(s.vacated, n.getID()) }
