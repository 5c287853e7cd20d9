package placement

import (
	"cmp"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// Relief brings a node down to a target share of its capacity, or to toleratedSkew times
	// the cluster's mean. That restores its latency, and works off its backlog. A disk's capacity
	// is what it can sustain. The others' is their peak throughput, far above where latency rises.
	diskTargetUtilization = 0.55
	targetUtilization     = 0.4
	toleratedSkew         = 1.15
	// A saturated node serves about its capacity, so only demand of minUnmetDemandRatio times that is a growing backlog.
	minUnmetDemandRatio = 1.05
	// A move takes the same CPU at any pace, so while a backlog grows, the fastest adds the least to it. Below minUrgentDemandRatio, the reading may be a dip.
	minUrgentDemandRatio = 1.1
	// A move costs both nodes CPU. So a target without headroom must have at most maxBusyTargetShare of the source's work.
	maxBusyTargetShare = 0.5
	// A shard is hot if it takes minHotShare of its leader's capacity.
	minHotShare = 0.1
	// A node at maxDrainingUtilization of its capacity can work off a backlog.
	maxDrainingUtilization = 0.8
	// After a relief action, the target's work stays below this share of the source's work before it.
	maxTargetShare = 0.9
	// A relief action sheds at least this share of the source's work.
	minReliefShare = 0.005
	// A move takes about as long as copying moveOverheadBytes more, for its changes of members, catch-up and deletion.
	moveOverheadBytes = 256 << 20
	// maxCandidateCount bounds the targets that one round compares for each move.
	maxCandidateCount = 256
)

var reliefReasons = map[pb.Resource]Reason{
	pb.Resource_RESOURCE_CPU:          ReasonCPU,
	pb.Resource_RESOURCE_DISK:         ReasonDisk,
	pb.Resource_RESOURCE_NETWORK:      ReasonNetwork,
	pb.Resource_RESOURCE_ORDERED_STEP: ReasonOrderedStep,
}

// reliefRound takes work off the overloaded nodes.
type reliefRound struct {
	*planner
	mean work
	// candidates are the nodes that may take work, those on the least busy machines first.
	candidates []*node
	// machineCount is that of the available nodes.
	machineCount int
	// hasSlowDisks means that some node's writes have saturated its disk.
	hasSlowDisks bool
}

// relieve first splits the shards that fit on no node. Transfers, which are nearly free, come next,
// because a shard takes one action at a time. A starved node's shards may fit on another, so it transfers first.
func (p *planner) relieve() {
	p.splitStepBoundShards()
	p.shedDegradedLeaders()
	var overloaded []*node
	for _, n := range p.nodes {
		if n.isAvailable() && n.overload != nil {
			overloaded = append(overloaded, n)
		}
	}
	if len(overloaded) == 0 {
		return
	}
	r := p.newReliefRound()
	for _, n := range overloaded {
		if n.isStarved() {
			r.splitLeavingShards(n)
		}
	}
	overloaded = slices.DeleteFunc(overloaded, func(n *node) bool { return r.getExcess(n) <= 1 })
	for _, n := range overloaded {
		if n.isStarved() {
			r.shedLeaders(n)
		}
		r.splitHotShards(n)
	}
	for _, n := range overloaded {
		r.shedLeaders(n)
		slices.SortStableFunc(n.shards, func(a, b *shard) int { return cmp.Compare(n.getDensity(b), n.getDensity(a)) })
	}
	overloaded = slices.DeleteFunc(overloaded, func(n *node) bool { return n.awaitsSplit() || n.isDrainingBacklog() })
	// The replica that leads takes the most work with it, and each shard has only one.
	r.shedReplicas(slices.Clone(overloaded), true)
	r.shedReplicas(overloaded, false)
}

// shedDegradedLeaders covers the saturated nodes that have no overload, as in a zone's repair, when snapshots load nearly all.
// Balance leaves shards without a voter alone, so a follower that was slow for a moment would lead none until their repair.
func (p *planner) shedDegradedLeaders() {
	for _, from := range p.nodes {
		if !from.needsRelief || from.saturatedResource != pb.Resource_RESOURCE_CPU || from.overload != nil {
			continue
		}
		for _, s := range from.shards {
			if s.leader != from || s.pinned || s.busy || s.ShardID() == ids.SystemShard || s.hasAvailableVoters() {
				continue
			}
			to := s.findLeaderTarget(requestCost.compareTargets)
			if to != nil && !to.isStarved() && !to.needsRelief && !s.hasVacated(to) &&
				to.work[requestCost]+s.getLeadershipCost() <= maxBusyTargetShare*from.work[requestCost] {
				p.start(s, TransferLeader, from, to, ReasonCPU)
			}
		}
	}
}

// shedReplicas lets nodes take turns, the most overloaded first, because they share their shards.
func (r *reliefRound) shedReplicas(nodes []*node, onlyLeaders bool) {
	for len(nodes) > 0 && r.hasBudget() {
		from := slices.MaxFunc(nodes, func(a, b *node) int { return cmp.Compare(r.getExcess(a), r.getExcess(b)) })
		if r.getExcess(from) <= 1 || !onlyLeaders && r.awaitsLeaderMoves(from) || !r.shedReplica(from, onlyLeaders) {
			nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n == from })
		}
	}
}

// awaitsLeaderMoves reports whether a node that lacks cores still leads shards that should leave, after which it has
// headroom. A follower's move takes a third of the work for the same bytes, and would compete with theirs.
func (r *reliefRound) awaitsLeaderMoves(n *node) bool {
	if n.overload.resource != pb.Resource_RESOURCE_CPU {
		return false
	}
	remainingCost, hasLeaderMove := n.work[requestCost], false
	for _, s := range n.shards {
		switch cost := s.leaderWork[requestCost]; {
		case s.pinned || !n.leadsHotShard(s):
		case s.leader != n:
			hasLeaderMove = true
		case r.findTarget(s, n, n) != nil:
			remainingCost, hasLeaderMove = remainingCost-cost, true
		}
	}
	return hasLeaderMove && remainingCost <= maxDrainingUtilization*n.overload.capacity
}

func (p *planner) newReliefRound() *reliefRound {
	r := &reliefRound{planner: p}
	var total work
	availableCount, totalCPUShare, machines := 0, 0.0, map[*machine]bool{}
	for _, n := range p.nodes {
		if n.isAvailable() {
			availableCount, totalCPUShare, machines[n.machine] = availableCount+1, totalCPUShare+n.getCPUShare(), true
			total.addMultiple(n.work, 1)
		}
		r.hasSlowDisks = r.hasSlowDisks || n.overload != nil && n.overload.dimension == writtenBytes
		if n.canTakeWork() && n.acceptsReplicas() {
			r.candidates = append(r.candidates, n)
		}
	}
	r.mean = getMeanWork(total, availableCount, totalCPUShare)
	r.machineCount = len(machines)
	slices.SortStableFunc(r.candidates, requestCost.compareTargets)
	r.candidates = r.candidates[:min(len(r.candidates), maxCandidateCount)]
	return r
}

func (o *overload) getTargetWork() float64 {
	if o.dimension == writtenBytes {
		return diskTargetUtilization * o.capacity
	}
	return targetUtilization * o.capacity
}

// getExcess returns the overloaded node's projected work, as a multiple of what it should keep.
func (r *reliefRound) getExcess(n *node) float64 {
	o := n.overload
	return n.work[o.dimension] / max(o.getTargetWork(), toleratedSkew*n.getFairShare(o.resource)*r.mean[o.dimension])
}

// canTakeWork also excludes a node that still has the work that it is shedding, and one that is starved or whose cores other processes keep busy.
func (n *node) canTakeWork() bool {
	const maxForeignUtilization = 0.8
	return n.isAvailable() && n.isHealthy() && !n.isStarved() && n.saturatedResource == pb.Resource_RESOURCE_UNSPECIFIED &&
		(n.leavingCount == 0 || !n.isOverloaded()) && !n.awaitsSplit() && !n.lacksCores() &&
		n.Load.GetCoreUtilization()-n.Load.GetCpuUtilization() < maxForeignUtilization
}

// canTakeLeader ignores the signals of a node that has just received a snapshot, if from cannot wait for them to settle.
func (n *node) canTakeLeader(from *node) bool {
	return n.canTakeWork() || n.hasSnapshotLoad && !n.isStarved() && n.overload == nil && from.hasCPUDemand(minUnmetDemandRatio)
}

// outperforms reports whether from is out of CPU because it is starved, and n has clearly more. Then n takes leaders
// although it is saturated or has just given them away: its own shards wait for from, which follows them.
func (n *node) outperforms(from *node) bool {
	return from.overload.resource == pb.Resource_RESOURCE_CPU && signals.GetCPURatio(n.getCPUShare(), from.getCPUShare()) > 1 &&
		n.Load.GetSaturatedResource() != pb.Resource_RESOURCE_DISK
}

// compareTargets ranks nodes by the work of their machines, whose cores and disk they share.
func (d dimension) compareTargets(a, b *node) int {
	return cmp.Or(cmp.Compare(a.machine.getMeanWork(d), b.machine.getMeanWork(d)), cmp.Compare(a.work[d], b.work[d]), compareReplicaCounts(a, b))
}

func (r *reliefRound) shedLeaders(from *node) {
	// Every voter writes the same bytes, but only the leader's disk delays each write.
	d, isDiskBound := from.overload.dimension, from.overload.dimension == writtenBytes
	if isDiskBound {
		d = requestCost
	}
	slices.SortStableFunc(from.shards, func(a, b *shard) int { return cmp.Compare(b.getLeadershipCost(), a.getLeadershipCost()) })
	for _, s := range from.shards {
		// A new system leader would restart every timeout, and so halt a running repair.
		if s.leader != from || s.pinned || s.busy || s.ShardID() == ids.SystemShard || r.getExcess(from) <= 1 || r.awaitsRecovery(s, from, TransferLeader) {
			continue
		}
		to := s.findLeaderTarget(d.compareTargets)
		if to != nil && (to.outperforms(from) || to.canTakeLeader(from) && (!isDiskBound || !to.isOverloaded()) && !s.hasVacated(to)) &&
			r.isRelief(s, d, from, to, s.leaderWork[d]-s.followerWork[d]) {
			r.start(s, TransferLeader, from, to, reliefReasons[from.overload.resource])
		}
	}
}

// getDensity returns the work that moving s takes off the overloaded node n, for each byte copied.
func (n *node) getDensity(s *shard) float64 {
	shifted := s.getWorkOn(n)
	if s.Leader == n.getID() && !slices.Contains(s.voters, n) { // The move is running.
		shifted = s.leaderWork
	}
	return shifted[n.overload.dimension] / float64(s.Load.GetDiskBytes()+moveOverheadBytes)
}

// shedReplica starts the densest move that helps, and reports whether there was one.
func (r *reliefRound) shedReplica(from *node, onlyLeaders bool) bool {
	// A shard that is busy will be free long before a far larger one has moved. One that is leaving needs the source's link and cores.
	const maxDensityRatio = 4
	var minDensity float64
	for _, s := range from.shards {
		if s.pinned || s.ShardID() == ids.SystemShard || r.awaitsRecovery(s, from, MoveReplica) {
			continue
		}
		if from.getDensity(s) < minDensity {
			return false
		}
		if source, leaving := s.findSource(from), s.findLeavingVoter(from); source == nil || leaving == nil || onlyLeaders && s.leader != from {
			minDensity = max(minDensity, from.getDensity(s)/maxDensityRatio)
		} else if to := r.findTarget(s, from, leaving); to != nil {
			if r.splitBeforeMove(s, from) {
				return false
			}
			move := Action{
				Kind: MoveReplica, Shard: s.ShardID(), From: leaving.getID(), To: to.getID(), Source: source.getID(),
				Reason: reliefReasons[from.overload.resource], IsUrgent: from.needsUrgentMoves(), ConcurrentTargets: s.listConcurrentTargets(),
			}
			r.addAction(s, move)
			return true
		}
	}
	return false
}

// hasCPUDemand reports whether the overloaded node's present work exceeds ratio times what its cores can serve.
func (n *node) hasCPUDemand(ratio float64) bool {
	return n.overload.resource == pb.Resource_RESOURCE_CPU && n.reportedWork[requestCost] > ratio*n.overload.capacity
}

// findLeavingVoter returns the voter whose move would relieve from, or nil if s cannot move now. If from could not work
// off a backlog, or waits for a starved follower, a hot shard's silent voter is replaced without waiting for its timeout, so that the new one can take the leadership.
// So is that of any shard whose majority needs from, if that is starved.
func (s *shard) findLeavingVoter(from *node) *node {
	if !slices.Contains(s.voters, from) {
		return nil
	}
	// A starved node leads nothing, so no second leader may be left to confirm a lost connection.
	index := slices.IndexFunc(s.voters, func(n *node) bool { return n.Health != Live || s.needsStarvedFollower && s.isDisconnectedFrom(n.Node) })
	switch {
	case index >= 0 && !s.busy && s.needsStarvedFollower && from.isStarved(),
		index >= 0 && !s.busy && s.leader == from && from.leadsHotShard(s) && (from.hasCPUDemand(maxDrainingUtilization) || s.awaitsStarvedFollower()):
		return s.voters[index]
	case s.canMove(from):
		return from
	}
	return nil
}

// needsUrgentMoves compares the demand of the shards that n limits, as their leader or a starved follower, with what they
// serve. The node's capacity would mislead: it is a peak, and it counts followers' work that other leaders limit.
// New children have only their parent's readings, and cost a starved follower more than it did.
func (n *node) needsUrgentMoves() bool {
	var servedCost, demandedCost float64
	hasLimitedChild := false
	for _, s := range n.shards {
		if s.Leader == n.getID() || s.needsStarvedFollower && n.isStarved() {
			servedCost, demandedCost = servedCost+signals.GetLeaderCost(s.Load), demandedCost+s.leaderWork[requestCost]
			hasLimitedChild = hasLimitedChild || s.isNewChild && s.needsStarvedFollower
		}
	}
	return n.overload.resource == pb.Resource_RESOURCE_CPU && (hasLimitedChild || demandedCost > minUrgentDemandRatio*servedCost)
}

func (n *node) leadsHotShard(s *shard) bool {
	return s.Leader == n.getID() && s.leaderWork[requestCost] >= minHotShare*n.overload.capacity
}

// canMove allows a move off from beside others for relief, unless from is their source.
func (s *shard) canMove(from *node) bool {
	if len(s.running) == 0 {
		return s.isIdle()
	}
	return len(s.running) < maxConcurrentMoves && s.leader != nil && !s.hasNewAction && !s.backingOff && s.hasAvailableVoters() &&
		len(s.running) == len(s.inFlight) && !slices.ContainsFunc(s.running, func(other Action) bool {
		return other.Source == 0 || other.Source == from.getID() || s.FindReplicaOnNode(other.To).IsVoter()
	})
}

// findSource returns the voter that can best afford the snapshot for a move off from, or nil.
// Once one replica has left the overloaded nodes, that one sends the others'. An overloaded
// node sends a second learner's only if it sends nothing else, so that no first one waits.
func (s *shard) findSource(from *node) (best *node) {
	getRank := func(n *node) int {
		switch {
		case !n.isOverloaded():
			return n.sendSlots - 2*machineMoveSlots
		case n == from: // The other voters stay free to move.
			return -1
		default:
			return n.sendSlots
		}
	}
	for _, n := range s.voters {
		if n.Health == Live && !s.isMovingTo(n) && !n.isLagging && n.hasSendSlot() && (len(s.running) == 0 || n.sendSlots == 0 || !n.isOverloaded()) &&
			!s.hasStrongerSource(n, nil) && (best == nil || getRank(n) < getRank(best)) {
			best = n
		}
	}
	return best
}

// isOverloaded describes n as it is, before any action has finished.
func (n *node) isOverloaded() bool {
	return n.overload != nil && n.reportedWork[n.overload.dimension] > n.overload.getTargetWork()
}

// findTarget returns the node that should replace leaving, and take the work of s off from.
func (r *reliefRound) findTarget(s *shard, from, leaving *node) (best *node) {
	d := from.overload.dimension
	shifted, tolerated := s.getWorkOn(from)[d], s.countConflicts(leaving, leaving)
	compareTargets := d.compareTargets
	if tolerated > 0 { // A move that ends the conflict spares a second one.
		compareTargets = func(a, b *node) int {
			return cmp.Or(cmp.Compare(s.countConflicts(a, leaving), s.countConflicts(b, leaving)), d.compareTargets(a, b))
		}
	}
	for _, to := range r.candidates {
		// Large snapshots that share a slow disk would all end late.
		isFull := to.isFull || r.hasSlowDisks && to.receiveSlots >= largeShardSlots
		canAfford := to.hasHeadroom() || to.work[d] <= maxBusyTargetShare*from.work[d]/from.getFairShare(from.overload.resource)
		if !isFull && canAfford && r.isRelief(s, d, from, to, shifted) && (best == nil || compareTargets(to, best) < 0) &&
			r.relievesMachine(s, from, to, shifted) && !slices.Contains(s.voters, to) && !s.hasVacated(to) &&
			to.hasDiskSpace(s.Load.GetDiskBytes()) && s.countConflicts(to, leaving) <= tolerated && !r.conflictsWithLeaving(s, leaving, to) {
			best = to
		}
	}
	return best
}

// conflictsWithLeaving keeps the voters of s apart in whichever order its moves end or fail.
func (r *reliefRound) conflictsWithLeaving(s *shard, from, to *node) bool {
	return slices.ContainsFunc(s.running, func(other Action) bool {
		leaving := r.findNode(other.From)
		return leaving != nil && (leaving == to || scoreConflict(to.Node.Node, leaving.Node.Node) > scoreConflict(from.Node.Node, leaving.Node.Node))
	})
}

// relievesMachine allows a move within one machine only if there is no other. Its nodes may have their own cores and disks.
func (r *reliefRound) relievesMachine(s *shard, from, to *node, shifted float64) bool {
	if to.machine == from.machine {
		return r.machineCount <= len(s.voters)
	}
	d := from.overload.dimension
	return to.machine.getMeanWork(d)+shifted/float64(len(to.machine.nodes)) < from.machine.getMeanWork(d)/from.getFairShare(from.overload.resource)
}

func (m *machine) getMeanWork(d dimension) float64 { return m.work[d] / float64(len(m.nodes)) }

// isRelief reports whether shifting work leaves both nodes clearly better off
// than from was. That lowers the sum of squares of work, each divided by its node's CPU share, so the reverse action
// cannot also pass.
func (r *reliefRound) isRelief(s *shard, d dimension, from, to *node, shifted float64) bool {
	// The quiet shards of several starved nodes would otherwise make one peer the next to need relief.
	if r.isQuietOnStarvedNode(s, from) && to.work[d]+shifted > toleratedSkew*r.mean[d] {
		return false
	}
	sizeRatio := min(getSizeRatio(from.overload.resource, to.Node, from.Node), 1) * to.getCPUShare() / from.getFairShare(from.overload.resource)
	return shifted >= minReliefShare*from.work[d] && to.work[d]+shifted <= maxTargetShare*sizeRatio*from.work[d]
}

// freeDiskSpace moves the largest followers off nodes that are short of it, one at a time.
func (p *planner) freeDiskSpace() {
	for _, from := range p.nodes {
		if !from.isAvailable() || !from.isLowOnDisk() {
			continue
		}
		slices.SortStableFunc(from.shards, func(a, b *shard) int { return cmp.Compare(b.Load.GetDiskBytes(), a.Load.GetDiskBytes()) })
		for _, s := range from.shards {
			if from.leavingCount > 0 || s.Load.GetDiskBytes() < largeShardBytes {
				break
			}
			if s.leader == from || s.pinned || !s.isIdle() {
				continue
			}
			if to := p.getRepairTargets().findEquivalent(s, from); to != nil {
				p.start(s, MoveReplica, from, to, ReasonDiskSpace)
			}
		}
	}
}

func (s *shard) hasVacated(n *node) bool { return slices.Contains(s.vacated, n.getID()) }
