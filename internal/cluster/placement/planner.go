package placement

import (
	"cmp"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
)

// planner holds the layout that the cluster will have once every action in
// flight, and every action decided so far, has finished.
type planner struct {
	nodes   []*node
	shards  []*shard
	frozen  bool
	policy  *pb.ReplicationPolicy
	unpaced bool // ignores the pacing limits, to count the actions left
	// commandLimit bounds len(actions).
	commandLimit int
	targets      *targetIndex
	peers        peerTable
	actions      []Action
	// overdueSlotUses are those of the overdue moves, except for repairs, which would otherwise pile up where all are slow.
	overdueSlotUses []slotUse
}

type node struct {
	*Node
	shards []*shard // as reported, before any projection

	replicaCount, leaderCount int
	// scopedReplicaCount and scopedLeaderCount cover the shards being balanced.
	scopedReplicaCount, scopedLeaderCount int
	// work is what the replicas' requests demand, whether or not they are served.
	work work
	// reportedWork is the work before any action, which produced Load.
	reportedWork work
	// dataBytes counts the replicas of at least minDataBytes.
	dataBytes     int64
	incomingBytes uint64

	receiveSlots, sendSlots, sendCount, transferCount, leavingCount int
	machine                                                         *machine
	// isFull means that the node, or its machine, has no slot to receive a snapshot.
	isFull bool
}

type shard struct {
	*Shard
	voters                   []*node
	leader                   *node
	leaderWork, followerWork work
	inScope                  bool
	// running holds the actions of earlier rounds.
	running []Action
	// leavingVoters are those that project has taken from voters.
	leavingVoters []*node
	// busy means that the shard can take no further action in this round.
	busy         bool
	hasNewAction bool
}

// decide returns the actions to start now, at most one for each shard.
func decide(cluster *Cluster, commandLimit int) []Action {
	p := newPlanner(cluster)
	p.commandLimit = commandLimit
	if !cluster.IsPartial {
		p.repair()
	}
	if !p.frozen {
		// Relief is what ends a delay, so it does not yield to one.
		p.setSlotLimits(true)
		p.relieve()
	}
	if !p.frozen && !cluster.IsPartial {
		p.setSlotLimits(false)
		p.freeDiskSpace()
		p.mergeColdShards(cluster)
		p.balance(cluster)
	}
	return p.actions
}

func newPlanner(cluster *Cluster) *planner {
	p := &planner{frozen: cluster.Frozen, policy: cluster.Replication, nodes: make([]*node, len(cluster.Nodes)), shards: make([]*shard, len(cluster.Shards))}
	nodes := make([]node, len(cluster.Nodes))
	machines := map[string]*machine{}
	for index := range nodes {
		n := &nodes[index]
		p.nodes[index], n.Node = n, &cluster.Nodes[index]
		if n.machine = machines[n.Machine]; n.machine == nil || n.Machine == "" {
			n.machine = &machine{}
			machines[n.Machine] = n.machine
		}
		n.machine.nodes = append(n.machine.nodes, n)
	}
	p.setSlotLimits(false)
	shards := make([]shard, len(cluster.Shards))
	voterCount := p.policy.GetHighestCount()
	voters := make([]*node, voterCount*len(shards))
	for index := range shards {
		s := &shards[index]
		s.Shard, s.voters = &cluster.Shards[index], voters[index*voterCount:][:0:voterCount]
		p.shards[index] = s
		p.addShard(s)
	}
	for _, n := range p.nodes {
		n.reportedWork = n.work
	}
	for _, s := range p.shards {
		for _, action := range s.running {
			p.project(s, action)
		}
	}
	return p
}

// addShard charges s to its nodes as it was before any running move.
func (p *planner) addShard(s *shard) {
	if s.Leader != 0 { // The load of a parent that has split would count twice.
		leaderWork, followerWork := getServedWork(s.Load)
		s.leaderWork.addMultiple(leaderWork, signals.GetDemandRatio(s.Load))
		s.followerWork.addMultiple(followerWork, signals.GetDemandRatio(s.Load))
	}
	s.running = s.listRunningActions()
	for _, replica := range s.Replicas {
		n := p.findNode(replica.NodeID())
		if n == nil {
			s.busy = true
			continue
		}
		if s.isMovingTo(n) {
			continue
		}
		s.voters = append(s.voters, n)
		n.addReplica(s, 1)
		if s.leaderWork[requestCost] > 0 || n.isLowOnDisk() {
			n.shards = append(n.shards, s)
		}
		if replica.NodeID() == s.Leader {
			s.leader = n
			n.addLeader(s, 1)
		}
	}
	s.busy = s.busy || s.leader == nil || s.Splitting || s.backingOff || s.awaitsSiblings || s.IsMoving()
}

// listRunningActions returns the Controller's actions on s, and what the descriptor
// reveals of moves that an operator or an earlier Controller began.
func (s *Shard) listRunningActions() []Action {
	actions := slices.Clip(s.inFlight)
	addMove := func(move Action) {
		if !slices.ContainsFunc(s.inFlight, func(known Action) bool {
			return known.Kind == CancelMove || known.Kind == SplitShard || known.To == move.To
		}) {
			actions = append(actions, move)
		}
	}
	getNodeID := func(replicaID uint64) ids.NodeID { return s.FindReplica(ids.ReplicaID(replicaID)).NodeID() }
	var swap Action
	for _, replica := range s.Replicas {
		switch replica.Role {
		case pb.Replica_ROLE_LEARNER:
			addMove(Action{Kind: MoveReplica, From: getNodeID(replica.ReplacesReplicaId), To: replica.NodeID(), Source: getNodeID(replica.SourceReplicaId)})
		case pb.Replica_ROLE_INCOMING:
			swap.Kind, swap.To = MoveReplica, replica.NodeID()
		case pb.Replica_ROLE_OUTGOING:
			swap.Kind, swap.From = MoveReplica, replica.NodeID()
		default:
		}
	}
	if swap.Kind != "" {
		addMove(swap)
	}
	return actions
}

func (s *shard) isMovingTo(n *node) bool {
	return slices.ContainsFunc(s.running, func(action Action) bool { return action.Kind == MoveReplica && action.To == n.getID() })
}

func (p *planner) findNode(id ids.NodeID) *node {
	// Node IDs are dense, so the position follows from the ID.
	if index := uint64(id) - 1; index < uint64(len(p.nodes)) {
		return p.nodes[index]
	}
	return nil
}

// start records an action unless pacing forbids it, and reports whether it did.
func (p *planner) start(s *shard, kind Kind, from, to *node, reason Reason) bool {
	if !p.hasBudget() || !p.unpaced && !s.hasCapacity(kind, to) {
		return false
	}
	p.addAction(s, Action{Kind: kind, Shard: s.ShardID(), From: from.getID(), To: to.getID(), Reason: reason})
	return true
}

func (p *planner) hasBudget() bool { return p.unpaced || len(p.actions) < p.commandLimit }

func (p *planner) addAction(s *shard, action Action) {
	p.actions, s.hasNewAction = append(p.actions, action), true
	p.project(s, action)
}

// project updates the layout as if the action had finished. No other action waits for that of a stalled shard.
func (p *planner) project(s *shard, action Action) {
	kind, from, to := action.Kind, p.findNode(action.From), p.findNode(action.To)
	s.busy = true
	if kind == MoveReplica && to != nil && !s.isStalled && !s.FindReplicaOnNode(action.To).IsVoter() {
		use := newSlotUse(s, cmp.Or(p.findNode(action.Source), s.leader), to)
		if p.addSlotUse(use, 1); s.hasOverdueMove && !s.isRepair(action) {
			p.overdueSlotUses = append(p.overdueSlotUses, use)
		}
	}
	p.targets.remove(from, to)
	defer p.targets.insert(from, to)
	switch {
	case kind == TransferLeader && s.leader != nil:
		s.leader.transferCount++
		to.transferCount++
		s.setLeader(to)
	case kind == MoveReplica:
		p.peers.addShard(s, -1)
		defer p.peers.addShard(s, 1)
		if index := slices.Index(s.voters, from); index >= 0 {
			s.voters, s.leavingVoters = slices.Delete(s.voters, index, index+1), append(s.leavingVoters, from)
			from.addReplica(s, -1)
			if !s.isStalled {
				from.leavingCount++
			}
		}
		if to != nil {
			s.voters = append(s.voters, to)
			to.addReplica(s, 1)
			to.incomingBytes += s.Load.GetDiskBytes()
		}
		if to != nil && s.Leader != 0 && (s.Leader == from.getID() || s.Leader == to.getID()) {
			s.setLeader(to)
		}
	}
}

func (s *shard) setLeader(n *node) {
	if s.leader != nil {
		s.leader.addLeader(s, -1)
	}
	s.leader = n
	n.addLeader(s, 1)
}

func (n *node) addWork(added work, sign int) {
	n.work.addMultiple(added, float64(sign))
	n.machine.work.addMultiple(added, float64(sign))
}

func (n *node) addReplica(s *shard, sign int) {
	n.replicaCount += sign
	n.dataBytes += int64(sign) * s.getDataBytes()
	n.addWork(s.followerWork, sign)
	if s.inScope {
		n.scopedReplicaCount += sign
	}
}

func (n *node) addLeader(s *shard, sign int) {
	n.leaderCount += sign
	n.addWork(s.leaderWork, sign)
	n.addWork(s.followerWork, -sign)
	if s.inScope {
		n.scopedLeaderCount += sign
	}
}

func (n *node) getID() ids.NodeID {
	if n == nil {
		return 0
	}
	return ids.NodeID(n.Id)
}

// isIdle reports whether s is free for an optional action: nothing runs on it
// and every voter is available.
func (s *shard) isIdle() bool { return !s.busy && s.hasAvailableVoters() }

func (s *shard) hasAvailableVoters() bool {
	return !slices.ContainsFunc(s.voters, func(n *node) bool { return !n.isAvailable() })
}

// findLeaderTarget returns the available, healthy follower that compare ranks first among the least starved, or nil.
func (s *shard) findLeaderTarget(compare func(a, b *node) int) *node {
	var best *node
	for _, n := range s.voters {
		if n != s.leader && n.isAvailable() && n.isHealthy() && !s.isDisconnectedFrom(n.Node) &&
			(best == nil || cmp.Or(compareCPUShares(n, best), compare(n, best)) < 0) {
			best = n
		}
	}
	return best
}
