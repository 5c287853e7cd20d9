package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

// filterSlowLeader runs a follower's leadership.Deposal, and reports whether Raft may see message.
func (r *Replica) filterSlowLeader(sender ids.ReplicaID, message *raftpb.Message) (isPermitted bool) {
	health := r.shared.Health
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if r.deposal.ObserveCandidate(r.group.term, r.shared.Runtime.Elapsed()) {
			r.group.raft.ForgetLeader()
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if ids.Term(message.GetTerm()) != r.group.term {
			break
		}
		isSlow := health.IsSlow(r.group.findNode(sender)) && !health.IsSlow(r.shared.NodeID) && r.hasWorkingQuorumWithout(sender)
		stagger := candidateStagger * time.Duration(r.election.getRank(sender))
		mustIgnore, mustCampaign := r.deposal.ObserveLeader(r.group.term, isSlow, r.shared.Runtime.Elapsed(), stagger)
		if mustCampaign {
			r.election.campaign()
		}
		return !mustIgnore
	}
	return true
}
