package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/leadership"
)

// filterSlowLeader runs a follower's leadership.Deposal, and reports whether Raft may see message.
func (r *Replica) filterSlowLeader(sender ids.ReplicaID, message *raftpb.Message) (isPermitted bool) {
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		now := r.shared.Runtime.Elapsed()
		if message.GetType() == raftpb.MsgPreVote && r.getCondition(sender) == leadership.Lossy && r.deposal.RefuseLossyCandidate(now) {
			return false
		}
		if r.deposal.ObserveCandidate(r.group.term, now) {
			r.group.raft.ForgetLeader()
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		return ids.Term(message.GetTerm()) != r.group.term || !r.advanceDeposal(sender)
	}
	return true
}

// checkLossyLeader runs at each tick, because few of such a leader's messages arrive.
func (r *Replica) checkLossyLeader() {
	if leader := r.group.leaderID; leader != 0 && r.getCondition(leader) == leadership.Lossy {
		r.advanceDeposal(leader)
	}
}

func (r *Replica) advanceDeposal(leader ids.ReplicaID) (mustIgnoreLeader bool) {
	stagger := candidateStagger * time.Duration(r.election.getRank(leader))
	mustIgnoreLeader, mustCampaign := r.deposal.ObserveLeader(r.group.term, r.getCondition(leader), r.shared.Runtime.Elapsed(), stagger)
	if mustCampaign {
		r.election.campaign()
	}
	return mustIgnoreLeader
}

// getCondition returns Healthy for a member unless the shard would do better without it.
func (r *Replica) getCondition(member ids.ReplicaID) leadership.Condition {
	switch health, node := r.shared.Health, r.group.findNode(member); {
	case !health.IsSlow(node) || !r.hasWorkingQuorumWithout(member):
		return leadership.Healthy
	case health.IsImpaired(node):
		return leadership.Lossy
	case health.IsSlow(r.shared.NodeID):
		return leadership.Healthy
	}
	return leadership.Slow
}
