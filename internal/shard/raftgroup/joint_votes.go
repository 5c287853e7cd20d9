package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// jointVotes makes an incoming or outgoing voter collect its votes twice.
//
// A recovering replica asks the voters of the newest descriptor that it hears
// of, which may not list this candidate as one. It could then forget its vote
// unnoticed. Once the first round has reached a quorum, that cannot happen: one
// of the voters that it asks is in the candidate's term.
type jointVotes struct {
	term ids.Term
	// firstRound holds the members that granted a vote in term before the second round began.
	firstRound    map[uint64]bool
	isSecondRound bool
}

// permitVote reports whether Raft may see message.
func (g *Group) permitVote(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgVoteResp || message.GetReject() ||
		g.storage.applied.Shard.FindReplica(g.id).GetRole() == pb.Replica_ROLE_VOTER {
		return true
	}
	status, v := g.raft.Status(), &g.votes
	if status.RaftState != raft.StateCandidate || status.GetTerm() != message.GetTerm() {
		return true
	}
	if term := ids.Term(message.GetTerm()); v.term != term {
		v.term, v.firstRound, v.isSecondRound = term, map[uint64]bool{uint64(g.id): true}, false
	}
	if v.isSecondRound {
		return v.firstRound[message.GetFrom()]
	}
	v.firstRound[message.GetFrom()] = true
	if v.isSecondRound = status.Config.Voters.VoteResult(v.firstRound) == quorum.VoteWon; v.isSecondRound {
		g.requestVotes(raftpb.MsgVote, v.term, func(member *pb.Replica) bool { return v.firstRound[member.ReplicaId] })
	}
	return false
}
