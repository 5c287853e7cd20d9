package replica

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/membership"
)

const (
	// transferTimeout bounds the wait for a target to become current.
	transferTimeout = 2 * time.Second
	// A leader transfers leadership once its store has finished no work for maxStalledTicks.
	maxStalledTicks = 16
)

// leaderTransfer hands leadership over with no write in doubt: it holds new
// writes, waits for the proposed ones, and only then asks Raft.
type leaderTransfer struct {
	leader   *leader
	target   ids.ReplicaID
	deadline time.Duration
	done     []func(error)
	// isRequested means that Raft has been asked.
	isRequested bool

	// shardIndex is at or after the entry that made shard the descriptor.
	shard      *pb.Shard
	shardIndex ids.Index

	lastApplied  ids.Index
	stalledTicks int
}

func (t *leaderTransfer) start(node ids.NodeID, done func(error)) {
	r := t.leader.replica
	switch member := r.applied.Shard.FindReplicaOnNode(node); {
	case node == r.shared.NodeID:
		done(nil)
	case !member.IsVoter() || member.Role == pb.Replica_ROLE_OUTGOING:
		done(status.Errorf(codes.FailedPrecondition, "shard %d has no voter on node %d", r.shardID, node))
	case t.target != 0 && t.target != member.ReplicaID():
		done(status.Errorf(codes.FailedPrecondition, "shard %d is already changing its leader", r.shardID))
	default:
		t.setTarget(member.ReplicaID())
		t.done = append(t.done, done)
	}
}

func (t *leaderTransfer) setTarget(target ids.ReplicaID) {
	if t.target == 0 {
		t.target, t.deadline = target, t.leader.shared.Runtime.Elapsed()+transferTimeout
	}
}

// handOver starts a transfer to an eligible member, if there is one. It prefers
// an incoming one: moving the leader's replica is meant to move its load.
func (t *leaderTransfer) handOver() {
	r := t.leader.replica
	if incoming := membership.FindRole(r.applied.Shard, pb.Replica_ROLE_INCOMING); incoming != nil &&
		t.leader.followers.isCurrent(incoming.ReplicaID()) {
		t.setTarget(incoming.ReplicaID())
	}
	if successors := t.listSuccessors(); len(successors) > 0 {
		t.setTarget(successors[r.shared.Runtime.Uint64()%uint64(len(successors))])
	}
}

// isEligible requires the latest descriptor, because Raft lets no member
// campaign while a configuration change is unapplied. It waits for control
// entries too, unless the leader has stalled and may never apply them.
func (t *leaderTransfer) isEligible(id ids.ReplicaID) bool {
	l := t.leader
	return (len(l.controls) == 0 || t.isStalled()) && !l.shared.Peers.IsDraining(l.group.findNode(id)) &&
		l.followers.isCurrent(id) && l.followers.getApplied(id) >= t.shardIndex
}

// isStalled reports whether entries or fetches have waited for maxStalledTicks, and nothing was applied.
func (t *leaderTransfer) isStalled() bool { return t.stalledTicks >= maxStalledTicks }

func (t *leaderTransfer) advance() {
	l := t.leader
	if applied := &l.replica.applied; applied.Shard != t.shard {
		t.shard, t.shardIndex = applied.Shard, applied.Entry.Index
	}
	if t.target == 0 || t.isRequested {
		return
	}
	l.holds.set(holdTransfer, l.holds.contains(holdTransfer) || t.isEligible(t.target))
	if l.holds.contains(holdTransfer) && !l.writes.HasProposals() {
		t.isRequested = true
		l.group.raft.TransferLeader(t.target)
	}
}

func (t *leaderTransfer) tick() {
	l := t.leader
	r := l.replica
	if t.stalledTicks++; r.applied.Entry.Index != t.lastApplied || t.lastApplied >= l.group.commit && !l.writes.HasRunningFetches() {
		t.lastApplied, t.stalledTicks = r.applied.Entry.Index, 0
	}
	switch {
	case t.isRequested && !l.group.raft.IsTransferring(), !t.isRequested && t.target != 0 && l.now > t.deadline:
		t.finish(status.Errorf(codes.FailedPrecondition, "node %d did not catch up with shard %d in time",
			l.group.findNode(t.target), r.shardID))
	case t.target != 0:
	case l.shared.Peers.IsDraining(l.shared.NodeID):
		t.handOver()
	case t.isStalled(), l.shared.isDiskFull() && l.hasVoterWithDiskSpace():
		if t.handOver(); t.target != 0 {
			r.logger.Info("transferring leadership, as the disk is stalled or full", "node", l.group.findNode(t.target),
				"unapplied_count", l.group.commit-t.lastApplied)
		}
	}
}

func (t *leaderTransfer) finish(err error) {
	for _, done := range t.done {
		done(err)
	}
	t.target, t.done, t.isRequested = 0, nil, false
	t.leader.holds.set(holdTransfer, false)
}

// Wake restarts a quiescent leader's timers, so that it sees that its node is draining.
func (r *Replica) Wake() { r.post(r.wake) }
