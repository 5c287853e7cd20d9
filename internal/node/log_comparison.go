package node

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/recovery"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// logComparison lets a peerRollback count its peer in a shard that has no leader. It computes
// the floor of a recovery from the replies to the guard's queries, while the local replica
// keeps voting. If the local log or the peer's reaches that floor, a majority with both holds every write.
//
// Children do not inherit the result, because the floor may include their cutover.
type logComparison struct {
	guard         recovery.Guard
	peerLastEntry ids.EntryID
	hasPassed     bool
}

// compareLogs adds message, which answers the query of rollback, to the logComparison of local's shard.
func (n *Node) compareLogs(rollback *peerRollback, local *replica.Replica, from ids.NodeID, message *peerpb.ReplicaMessage) {
	log, reply := n.shared.Log.Group(local.ShardID()), message.RecoveryReply
	view := recovery.View{Shard: local.View().Shard, Term: log.HardState().Term}
	// A sole voter needs no comparison, and waits for a descriptor that it never gets.
	view.ListOtherNodes = func() ([]ids.NodeID, []string) { return []ids.NodeID{rollback.peer}, nil }
	lastEntry := log.LastEntry()

	rollback.mu.Lock()
	defer rollback.mu.Unlock()
	c := rollback.comparisons[local.ShardID()]
	if c == nil || c.guard.Self != local.ID() {
		c = &logComparison{guard: recovery.Guard{Self: local.ID()}}
		c.guard.Begin(rollback.nonce, view.Shard)
		c.guard.Evaluate(view)
		rollback.comparisons[local.ShardID()] = c
	}
	if !c.guard.AddReply(ids.ReplicaID(message.FromReplicaId), reply) {
		return
	}
	if from == rollback.peer {
		c.peerLastEntry = ids.EntryID{Term: ids.Term(reply.LastTerm), Index: ids.Index(reply.LastIndex)}
	}
	if lastEntry.Less(c.peerLastEntry) {
		lastEntry = c.peerLastEntry
	}
	c.guard.Evaluate(view)
	_, c.hasPassed = c.guard.Finish(lastEntry)
}

// getComparison returns a copy of shard's logComparison, or the zero value.
func (r *peerRollback) getComparison(shard ids.ShardID) logComparison {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.comparisons[shard]; c != nil {
		return *c
	}
	return logComparison{}
}

// permitsMessage excludes the terms in which the peer may have forgotten a vote, or entries that it appended as leader.
func (c logComparison) permitsMessage(message *peerpb.Raft) bool {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		return c.hasPassed
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp: // A vote also forbids following the leader of an earlier term.
		return c.hasPassed && ids.Term(message.Term) >= c.guard.VoteFloorTerm
	default:
		return c.hasPassed && ids.Term(message.Term) > c.guard.VoteFloorTerm
	}
}
