package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

// Campaign starts a pre-vote, and an election if that passes.
func (g *Group) Campaign() { _ = g.raft.Campaign() } // never fails

// CampaignAtOnce starts an election without a pre-vote, as after a leader transfer.
func (g *Group) CampaignAtOnce() { g.stepLocal(raftpb.MsgTimeoutNow, 0) }

// ForgetLeader lets a follower grant votes to others, until it hears a leader again.
func (g *Group) ForgetLeader() { _ = g.raft.ForgetLeader() } // never fails

// RaiseTerm makes the member a follower in term, if that is later than its own.
func (g *Group) RaiseTerm(term ids.Term) { g.stepLocal(raftpb.MsgHeartbeatResp, term) }

// IsCandidate reports whether the member is collecting votes.
func (g *Group) IsCandidate() bool { return g.raft.BasicStatus().RaftState == raft.StateCandidate }

// IsPreCandidate reports whether the member is collecting pre-votes.
func (g *Group) IsPreCandidate() bool {
	return g.raft.BasicStatus().RaftState == raft.StatePreCandidate
}
