package placement

import (
	"cmp"
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// repair starts the mandatory actions. Shards that are short of a voter get
// the free slots first: the system shard, and then the hottest. They wait
// neither for their own moves, nor for the slots of other shards' overdue ones.
func (p *planner) repair() {
	for _, s := range p.shards {
		if reason := p.findCancelReason(s); reason != "" {
			p.start(s, CancelMove, nil, nil, reason)
		}
	}
	availableCount, machines, zones := 0, labelSet{}, labelSet{}
	for _, n := range p.nodes {
		if n.isAvailable() {
			availableCount++
			machines.add(n.Machine)
			zones.add(n.Zone)
		}
	}
	for _, use := range p.overdueSlotUses {
		p.addSlotUse(use, -1)
	}
	for _, s := range p.listDegradedShards() {
		p.restoreVoters(s, min(p.getVoterTarget(s), availableCount))
	}
	for _, use := range p.overdueSlotUses {
		p.addSlotUse(use, 1)
	}
	for _, s := range p.shards {
		if !s.busy {
			p.drain(s)
		}
	}
	for _, s := range p.shards {
		if !p.frozen && !s.pinned && s.isIdle() {
			p.separateVoters(s, len(machines), len(zones))
		}
	}
}

func (p *planner) getVoterTarget(s *shard) int { return p.policy.GetReplicaCount(s.Shard.Shard) }

// labelSet counts distinct labels, up to the most that a shard can use.
type labelSet []string

func (l *labelSet) add(label string) {
	if len(*l) < pb.MaxReplicaCount && (label == "" || !slices.Contains(*l, label)) {
		*l = append(*l, label)
	}
}

// findCancelReason returns why the moves of s must end, or "".
func (p *planner) findCancelReason(s *shard) Reason {
	if s.leader == nil || s.backingOff || s.hasInFlight(CancelMove) {
		return ""
	}
	var hasStuckMove, hasUsefulRepair bool
	learnerCount := 0
	for _, replica := range s.Replicas {
		n := p.findNode(replica.NodeID())
		if n == nil || replica.IsVoter() {
			continue
		}
		learnerCount++
		if replaced := p.findNode(s.FindReplica(ids.ReplicaID(replica.ReplacesReplicaId)).NodeID()); !n.isAvailable() || n.isLowOnDisk() {
			hasStuckMove = true
		} else if replaced != nil && replaced.Health != Live {
			hasUsefulRepair = true
		}
	}
	// A cancellation ends all moves of s, whereas the leader gives up a stuck one by itself.
	if hasStuckMove && !hasUsefulRepair {
		return ReasonStuckMove
	}
	if learnerCount > 1 {
		return ""
	}
	// A voter that has returned races its replacement, so the shard is whole at the earlier of their finishes.
	for _, move := range s.inFlight {
		if move.Reason == ReasonDeadNode && s.FindReplicaOnNode(move.To).GetRole() == pb.Replica_ROLE_LEARNER &&
			p.findNode(move.From).isAvailable() && s.hasCurrentReplica(move.From) {
			return ReasonNodeReturned
		}
		if p.hasStarvedTarget(s, move) {
			return ReasonStuckMove
		}
	}
	return ""
}

// hasStarvedTarget reports whether move is overdue at a node that has been starved for shortRecoveryTimeout, and a healthy one could take the replica.
func (p *planner) hasStarvedTarget(s *shard, move Action) bool {
	to := p.findNode(move.To)
	if !s.hasOverdueMove || s.FindReplicaOnNode(move.To).GetRole() != pb.Replica_ROLE_LEARNER || to.starvedDuration < shortRecoveryTimeout {
		return false
	}
	other := p.getRepairTargets().findEquivalent(s, to)
	return other != nil && !other.isStarved() && other.isHealthy()
}

func (s *Shard) hasCurrentReplica(id ids.NodeID) bool {
	return slices.ContainsFunc(s.Progress, func(replica *pb.ReplicaStatus) bool { return ids.NodeID(replica.NodeId) == id && replica.Current })
}

// isRepair reports whether action, which runs on s, is one that repair starts.
// The reason of an earlier Controller's move is lost, so the replaced voter decides.
func (s *Shard) isRepair(action Action) bool {
	switch action.Reason {
	case ReasonDeadNode, ReasonVoterCount, ReasonDrain, ReasonDiversity:
		return action.Kind == MoveReplica
	case "":
		return !s.hasCurrentReplica(action.From)
	default:
		return false
	}
}

// listDegradedShards returns the shards that may need a voter and can take an action, the most urgent first.
func (p *planner) listDegradedShards() (degraded []*shard) {
	for _, s := range p.shards {
		if !s.busy && len(s.voters) < p.getVoterTarget(s) || !s.hasAvailableVoters() && (!s.busy || s.canAddLearner()) {
			degraded = append(degraded, s)
		}
	}
	getUrgency := func(s *shard) float64 {
		if s.ShardID() == ids.SystemShard {
			return math.Inf(1)
		}
		return s.leaderWork[requestCost]
	}
	slices.SortStableFunc(degraded, func(a, b *shard) int { return cmp.Compare(getUrgency(b), getUrgency(a)) })
	return degraded
}

// canAddLearner reports whether s is busy only with learners, beside which its leader accepts one more.
func (s *shard) canAddLearner() bool {
	return len(s.running) > 0 && len(s.running) < maxConcurrentMoves && s.leader != nil && !s.hasNewAction && !s.backingOff &&
		!slices.ContainsFunc(s.running, func(move Action) bool {
			// Only a learner has a source, and only from the cluster version that allows several.
			return move.Kind != MoveReplica || s.FindReplicaOnNode(move.To).GetSourceReplicaId() == 0
		})
}

// listConcurrentTargets returns the Action.ConcurrentTargets of a further move of s.
func (s *shard) listConcurrentTargets() (targets [maxConcurrentMoves - 1]ids.NodeID) {
	for index, other := range s.running {
		targets[index] = other.To
	}
	return targets
}

// restoreVoters replaces a dead voter, or adds one if s has fewer than voterCount.
func (p *planner) restoreVoters(s *shard, voterCount int) {
	liveCount, presentCount := 0, 0
	var dead *node
	for _, n := range slices.Concat(s.voters, s.leavingVoters) {
		if s.isMovingTo(n) {
			continue
		}
		if presentCount++; n.Health == Live {
			liveCount++
		} else if (n.State != pb.Node_STATE_ACTIVE || n.Health == Dead && !p.frozen) && slices.Contains(s.voters, n) {
			dead = n
		}
	}
	switch {
	case 2*liveCount <= presentCount:
		// Without a quorum, no membership change can commit.
	case s.busy && (dead == nil || len(s.voters) > p.getVoterTarget(s)):
		// Only a replacement runs beside other moves.
	case dead != nil:
		p.replaceVoter(s, dead, ReasonDeadNode)
	case len(s.voters) < voterCount && !p.frozen:
		p.replaceVoter(s, nil, ReasonVoterCount)
	}
}

// drain takes leadership, and in a later round the replica, off a draining node.
func (p *planner) drain(s *shard) {
	if s.leader.State != pb.Node_STATE_ACTIVE {
		if to := s.findLeaderTarget(compareLeaderCounts); to != nil {
			p.start(s, TransferLeader, s.leader, to, ReasonDrain)
			return
		}
	}
	var from *node
	for _, n := range s.voters {
		if n.Health != Live {
			return // Joint consensus would need every remaining voter.
		}
		if n.State != pb.Node_STATE_ACTIVE && (from == nil || from == s.leader) {
			from = n
		}
	}
	if from != nil {
		p.replaceVoter(s, from, ReasonDrain)
	}
}

// replaceVoter moves the replica on from, or adds one if from is nil. It rather
// waits than moves a replica to the machine of another: a write that two voters
// have would then be lost with one machine.
func (p *planner) replaceVoter(s *shard, from *node, reason Reason) {
	if len(s.voters) > p.getVoterTarget(s) {
		// The shard may need a draining voter until the unhealthy ones are gone. One that only lags will catch up.
		if impaired := s.findMostImpairedFollower(); from.Health == Live && impaired != nil && !impaired.isHealthy() {
			from = impaired
		}
		p.start(s, MoveReplica, from, nil, reason)
		return
	}
	to, conflicts := p.findRepairTarget(s, from)
	if to != nil && (from == nil || conflicts/machineConflict <= s.countConflicts(from, from)/machineConflict) {
		p.startRepair(s, from, to, reason)
	}
}

// startRepair leaves the choice of the source to the leader, unless a follower sends fewer snapshots, or
// other moves run. Those may remove their voters, and so end the snapshots that these send.
func (p *planner) startRepair(s *shard, from, to *node, reason Reason) {
	var source *node
	isLeaderStarved := s.hasStrongerSource(s.leader, from)
	if s.leader.getID() == s.Leader && s.leader.hasSendSlot() && !isLeaderStarved {
		source = s.leader
	}
	canSend := func(n *node) bool {
		return n != from && n.hasSendSlot() && !s.isMovingTo(n) && !s.hasStrongerSource(n, from) &&
			(n.getID() == s.Leader || n.Health == Live && (n.isHealthy() && n.overload == nil || isLeaderStarved) && s.hasCurrentReplica(n.getID()))
	}
	for _, candidates := range [][]*node{s.voters, s.leavingVoters} {
		for _, n := range candidates {
			if (source == nil || n.sendSlots < source.sendSlots) && canSend(n) {
				source = n
			}
		}
		if source != nil {
			break
		}
	}
	if source == s.leader && len(s.running) == 0 {
		p.start(s, MoveReplica, from, to, reason)
	} else if source != nil && p.hasBudget() && !to.isFull {
		p.addAction(s, Action{
			Kind: MoveReplica, Shard: s.ShardID(), From: from.getID(), To: to.getID(), Source: source.getID(), Reason: reason,
			ConcurrentTargets: s.listConcurrentTargets(),
		})
	}
}

// separateVoters drops a surplus voter, or moves one that shares a machine or
// zone with another. machineCount and zoneCount are those of the available nodes.
func (p *planner) separateVoters(s *shard, machineCount, zoneCount int) {
	var from *node
	worst := -1
	machines, zones := make(labelSet, 0, pb.MaxReplicaCount), make(labelSet, 0, pb.MaxReplicaCount)
	for _, n := range s.voters {
		machines.add(n.Machine)
		zones.add(n.Zone)
		if conflicts := s.countConflicts(n, n); n != s.leader &&
			(conflicts > worst || conflicts == worst && n.replicaCount > from.replicaCount) {
			from, worst = n, conflicts
		}
	}
	hasUnusedDomain := len(machines) < min(machineCount, len(s.voters)) || len(zones) < min(zoneCount, len(s.voters))
	// Five voters can use every domain, and still have their majority in one.
	mayBeUneven := len(s.voters) > pb.DefaultReplicaCount && (worst%machineConflict > 1 || worst/machineConflict > 1)
	if len(s.voters) > p.getVoterTarget(s) {
		// The leader refuses to remove a voter that its majority needs.
		p.start(s, MoveReplica, cmp.Or(s.findMostImpairedFollower(), from), nil, ReasonVoterCount)
	} else if worst > 0 && (hasUnusedDomain || mayBeUneven) {
		if to, conflicts := p.findRepairTarget(s, from); to != nil && conflicts < worst && to.isStable() {
			p.start(s, MoveReplica, from, to, ReasonDiversity)
		}
	}
}

// findMostImpairedFollower returns the voter that is least likely to append an entry, or nil if all are healthy and current.
func (s *shard) findMostImpairedFollower() *node {
	rankImpairment := func(n *node) (rank int) {
		if !n.isHealthy() {
			rank += 2
		}
		if s.hasLaggingReplica(n.Node) {
			rank++
		}
		return rank
	}
	impaired := slices.DeleteFunc(slices.Clone(s.voters), func(n *node) bool { return n == s.leader || rankImpairment(n) == 0 })
	if len(impaired) == 0 {
		return nil
	}
	return slices.MaxFunc(impaired, func(a, b *node) int {
		order := cmp.Compare(rankImpairment(a), rankImpairment(b))
		if !a.isHealthy() {
			order = cmp.Or(order, cmp.Compare(b.Load.GetDiskFreeBytes(), a.Load.GetDiskFreeBytes()))
		}
		return cmp.Or(order, cmp.Compare(s.countConflicts(a, a), s.countConflicts(b, b)))
	})
}

// getRepairTargets builds the index on first use, as most rounds repair nothing.
func (p *planner) getRepairTargets() *targetIndex {
	if p.targets == nil {
		p.indexTargets(compareReplicaCounts, acceptAnyNode)
	}
	return p.targets
}
