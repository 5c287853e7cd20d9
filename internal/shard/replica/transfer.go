package replica

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/leadership"
	"github.com/finchline/splitkv/internal/shard/membership"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
)

// leaderTransfer runs a leadership.Transfer.
type leaderTransfer struct {
	leadership.Transfer
	leader *leader
	done   []func(error)
	// pingStamp is that of the ping that a commanded transfer's target must answer first.
	// One that has just been cut off still looks current, and would hold writes until the timeout.
	pingStamp time.Duration

	// shardIndex is at or after the entry that made shard the descriptor.
	shard      *pb.Shard
	shardIndex ids.Index
}

func (t *leaderTransfer) start(node ids.NodeID, done func(error)) {
	r := t.leader.replica
	switch member := r.applied.Shard.FindReplicaOnNode(node); {
	case node == r.shared.NodeID:
		done(nil)
	case !member.IsVoter() || member.Role == pb.Replica_ROLE_OUTGOING:
		done(status.Errorf(codes.FailedPrecondition, "shard %d has no voter on node %d", r.shardID, node))
	case r.shared.Health.IsSlow(node) && !r.shared.Health.IsSlow(r.shared.NodeID):
		done(status.Errorf(codes.FailedPrecondition, "node %d is slower than its peers, and takes no leadership", node))
	case r.shared.Peers.IsLive(node) && !r.shared.Peers.HasDiskSpace(node) && !r.shared.isDiskFull():
		done(status.Errorf(codes.FailedPrecondition, "the disk of node %d is full or failing", node))
	case t.GetTarget() != 0 && t.GetTarget() != member.ReplicaID():
		done(status.Errorf(codes.FailedPrecondition, "shard %d is already changing its leader", r.shardID))
	default:
		if t.GetTarget() == 0 {
			t.pingStamp = r.shared.Peers.SendPing(node)
		}
		t.Start(member.ReplicaID(), r.shared.Runtime.Elapsed())
		t.done = append(t.done, done)
	}
}

// handOver starts a transfer to an eligible member, if there is one. It prefers
// an incoming one: moving the leader's replica is meant to move its load.
func (t *leaderTransfer) handOver() {
	r := t.leader.replica
	if incoming := membership.FindRole(r.applied.Shard, pb.Replica_ROLE_INCOMING); incoming != nil &&
		t.leader.followers.isCurrent(incoming.ReplicaID()) {
		t.Start(incoming.ReplicaID(), r.shared.Runtime.Elapsed())
	}
	if successors := t.listSuccessors(); len(successors) > 0 {
		t.Start(successors[r.shared.Runtime.Uint64()%uint64(len(successors))].ID, r.shared.Runtime.Elapsed())
	}
}

// isEligible requires the latest descriptor, because Raft lets no member
// campaign while a configuration change is unapplied. It waits for control
// entries too, unless the leader has stalled and may never apply them.
func (t *leaderTransfer) isEligible(id ids.ReplicaID) bool {
	l := t.leader
	return (len(l.controls) == 0 || l.stall.IsStoreStalled()) && !l.shared.Peers.IsDraining(l.group.findNode(id)) &&
		l.followers.canTakeOver(id) && l.followers.getApplied(id) >= t.shardIndex
}

func (t *leaderTransfer) hasAnswered(id ids.ReplicaID) bool {
	return t.leader.shared.Peers.HasAnsweredSince(t.leader.group.findNode(id), t.pingStamp)
}

func (t *leaderTransfer) advanceHandover() {
	l := t.leader
	if applied := &l.replica.applied; applied.Shard != t.shard {
		t.shard, t.shardIndex = applied.Shard, applied.Entry.Index
	}
	if target := t.GetTarget(); target != 0 && t.Advance(t.isEligible(target) && t.hasAnswered(target), l.writes.HasProposals()) {
		l.group.raft.TransferLeader(target)
	}
	l.holds.set(holdTransfer, t.IsHoldingWrites())
	l.writes.SetMaxUncommittedBytes(l.clockGate.deferCap(l.shared.Health.GetMaxUncommittedBytes()))
}

func (t *leaderTransfer) tick() {
	l := t.leader
	r := l.replica
	if l.writes.queue.Len() > 0 && l.shared.Health.IsProbablySlow(l.shared.NodeID) {
		// The verdict needs new round trips, and the few entries that could carry them are queued on the link.
		l.shared.Peers.RequestPings(r.applied.Shard)
	}
	switch {
	case t.HasFailed(l.now, l.group.raft.IsTransferring()):
		t.finish(status.Errorf(codes.FailedPrecondition, "node %d did not catch up with shard %d in time",
			l.group.findNode(t.GetTarget()), r.shardID))
	case t.GetTarget() != 0:
	case l.shared.Peers.IsDraining(l.shared.NodeID):
		t.handOver()
	case l.stall.IsStoreStalled(), (l.shared.isDiskFull() || r.GetStoreFailure() != nil) && l.hasVoterWithDiskSpace():
		if t.handOver(); t.GetTarget() != 0 {
			r.logger.Info("transferring leadership, as the store cannot serve", "node", l.group.findNode(t.GetTarget()),
				"cause", t.describeStoreProblem(), "unapplied_count", l.group.commit-r.applied.Entry.Index)
		}
	case l.holds.contains(holdEarlierTerms) && l.now-l.start > writepipeline.LagDuration && !l.followers.isCurrent(r.id) && !l.isAwaitingLog():
		// An election compares logs, so its winner may have far more to apply than another member.
		// One that only waits for its first entry to commit or to sync stays, as a successor would wait too.
		t.handOver()
	case l.shared.Health.IsSlow(l.shared.NodeID):
		if successors := t.listSuccessors(); len(successors) > 0 && !successors[0].IsSlow && l.hasVoterWithDiskSpace() {
			t.handOver()
		}
	}
}

func (t *leaderTransfer) describeStoreProblem() string {
	l := t.leader
	switch cause := l.stall.GetCause(); {
	case l.shared.isDiskFull():
		return leadership.StallDescriptions[leadership.DiskFullStall]
	case !l.stall.IsStoreStalled():
		return "operations on the store's files fail"
	case cause == leadership.FetchStall && l.shared.Engine.IsTableIndexShort():
		return leadership.StallDescriptions[cause] + ", and the table index is short of memory (--table-index-size)"
	default:
		return leadership.StallDescriptions[cause]
	}
}

func (t *leaderTransfer) finish(err error) {
	for _, done := range t.done {
		done(err)
	}
	t.Transfer, t.done, t.pingStamp = leadership.Transfer{}, nil, 0
	t.leader.holds.set(holdTransfer, false)
}

// Wake restarts a quiescent leader's timers, so that it sees that its node is draining or unhealthy.
func (r *Replica) Wake() { r.post(r.wake) }
