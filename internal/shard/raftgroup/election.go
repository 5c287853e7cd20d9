package raftgroup

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// candidateRetry is a pre-vote during which a candidate still counts the votes of its term.
//
// Raft's own pre-vote discards them, so no election would end while a voter's sync outlasts
// the timeout. A voter answers in order, so its grant shows that no vote of its is still to come.
type candidateRetry struct {
	// term is the one after the candidate's.
	term   ids.Term
	grants map[ids.ReplicaID]*raftpb.Message
}

// Campaign starts a pre-vote, and an election if that passes.
func (g *Group) Campaign() {
	if !g.IsCandidate() {
		_ = g.raft.Campaign() // never fails
		return
	}
	g.retry = candidateRetry{g.GetLatestTerm() + 1, map[ids.ReplicaID]*raftpb.Message{}}
	g.requestVotes(raftpb.MsgPreVote, g.retry.term, (*pb.Replica).IsVoter)
}

// requestVotes sends a MsgPreVote or MsgVote to each other member that meets condition.
func (g *Group) requestVotes(messageType raftpb.MessageType, term ids.Term, condition func(*pb.Replica) bool) {
	last := g.storage.LastEntry()
	for _, member := range g.storage.applied.Shard.Replicas {
		if member.ReplicaID() != g.id && condition(member) {
			g.outbox = append(g.outbox, &raftpb.Message{
				Type: &messageType, To: new(member.ReplicaId), Term: new(uint64(term)),
				LogTerm: new(uint64(last.Term)), Index: new(uint64(last.Index)),
			})
		}
	}
}

func (g *Group) isRetrying() bool {
	return g.retry.term != 0 && g.IsCandidate() && g.retry.term == g.GetLatestTerm()+1
}

// countRetryGrant gives the election up once a quorum has granted the candidate's pre-vote.
func (g *Group) countRetryGrant(message *raftpb.Message) {
	if isGrantedVote(message) { // The election advances, and may need a second round.
		g.retry = candidateRetry{}
	}
	if message.GetType() != raftpb.MsgPreVoteResp || message.GetReject() || ids.Term(message.GetTerm()) != g.retry.term || !g.isRetrying() {
		return
	}
	shard, grants := g.storage.applied.Shard, g.retry.grants
	grants[ids.ReplicaID(message.GetFrom())] = message
	if !HasQuorum(shard, func(member *pb.Replica) bool { return member.ReplicaID() == g.id || grants[member.ReplicaID()] != nil }) {
		return
	}
	_ = g.raft.Campaign() // never fails
	for _, id := range slices.Sorted(maps.Keys(grants)) {
		g.step(grants[id])
	}
}

func isGrantedVote(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVoteResp && !message.GetReject()
}

// HasUnsyncedVote reports whether an election waits for the member's own log.
func (g *Group) HasUnsyncedVote() bool {
	return slices.ContainsFunc(g.unsynced, func(responses []*raftpb.Message) bool { return slices.ContainsFunc(responses, isGrantedVote) })
}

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
	return g.raft.BasicStatus().RaftState == raft.StatePreCandidate || g.isRetrying()
}
