package node

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// A commit or a floor covers what a peer has forgotten only if its previous process joins no later
// majority. That process may still run, and be counted by a voter that never hears from the new one.
//
// So a guard's queries name its process, and a node whose own guard is for another does not
// reply. One that has replied counts another process only under a new guard, whose queries this
// node refuses in turn. The commit of a local leader and the floor of a recovery need no
// reply to the guard, so they begin only after a separate query, requestAgreement.

func (r *peerRollback) getAgreementNonce() uint64 { return r.nonce + 1 }

func (n *Node) requestAgreement(rollback *peerRollback, r *replica.Replica) {
	n.sendGuardQuery(rollback, r, &peerpb.RecoveryQuery{Nonce: rollback.getAgreementNonce(), HasFloor: true})
}

// sendGuardQuery sends query to the other members of r's shard. It names the guarded process if that is a member.
func (n *Node) sendGuardQuery(rollback *peerRollback, r *replica.Replica, query *peerpb.RecoveryQuery) {
	if rollback.needsConfirmation(n.shared.Catalog, r.ShardID()) {
		query.GuardedNodeId, query.GuardedBootId = uint64(rollback.peer), rollback.bootID
	}
	n.replicas.sendToMembers(&statepb.Catalog{Shard: rollback.findNewestShard(r.View().Shard), ReplicaId: uint64(r.ID())},
		&peerpb.ReplicaMessage{RecoveryQuery: query})
}

// checkGuardedProcess reports whether query, which may be nil, may be answered.
func (n *Node) checkGuardedProcess(query *peerpb.RecoveryQuery) bool {
	if query.GetGuardedNodeId() == 0 || !n.guardsEarlierRelease() {
		return true
	}
	rollback := n.peerEpochs.getRollback(ids.NodeID(query.GuardedNodeId))
	return rollback == nil || rollback.bootID == query.GuardedBootId
}

// recordReply ignores a reply that answers no query of this guard.
func (r *peerRollback) recordReply(from ids.NodeID, reply *peerpb.RecoveryReply) {
	isAgreement := reply.Nonce == r.getAgreementNonce()
	if !isAgreement && reply.Nonce != r.nonce {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if shard := ids.ShardID(reply.Shard.GetId()); !r.isConfirmed[shard] && reply.Shard.GetGeneration() > r.reportedShards[shard].GetGeneration() {
		r.reportedShards[shard] = reply.Shard
	}
	if isAgreement && from != r.peer && !r.agreeingNodes[from] {
		r.agreeingNodes[from] = true
		r.hasNewAgreement.Store(true)
	}
}

func (r *peerRollback) findNewestShard(applied *pb.Shard) *pb.Shard {
	r.mu.Lock()
	defer r.mu.Unlock()
	if reported := r.reportedShards[applied.ShardID()]; reported.GetGeneration() > applied.Generation {
		return reported
	}
	return applied
}

// hasAgreement reports whether no voter of applied's shard can still form a majority with another process of the peer.
func (n *Node) hasAgreement(rollback *peerRollback, applied *pb.Shard) bool {
	shard := rollback.findNewestShard(applied)
	rollback.mu.Lock()
	defer rollback.mu.Unlock()
	mayDisagree := func(member *pb.Replica) bool {
		return member.NodeID() != n.shared.NodeID && !rollback.agreeingNodes[member.NodeID()]
	}
	isAwaited := func(member *pb.Replica) bool {
		return member.IsVoter() && member.NodeID() != rollback.peer && mayDisagree(member)
	}
	return shard.FindReplicaOnNode(rollback.peer) == nil || !raftgroup.HasQuorum(shard, mayDisagree) || !slices.ContainsFunc(shard.Replicas, isAwaited)
}
