package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const nonce = 77

// newView returns a shard whose voters have the IDs of their nodes.
func newView(generation uint64, voterIDs ...uint64) View {
	view := View{Shard: &pb.Shard{Id: 2, Generation: generation}, Term: 3}
	for _, id := range voterIDs {
		view.Shard.Replicas = append(view.Shard.Replicas, &pb.Replica{ReplicaId: id, NodeId: id, Role: pb.Replica_ROLE_VOTER})
	}
	return view
}

func beginRecovery(t *testing.T, view View) *Guard {
	g := &Guard{Self: 1, Node: 1}
	g.Begin(nonce, view.Shard)
	require.Zero(t, g.Evaluate(view))
	return g
}

func newVoteRequest(term, logTerm, index uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: &term, LogTerm: &logTerm, Index: &index}
}

func TestReplicaVotesAsIfItHeldTheLongestLog(t *testing.T) {
	view := newView(1, 1, 2, 3)
	g := beginRecovery(t, view)
	require.True(t, g.AddReply(2, &peerpb.RecoveryReply{Nonce: nonce, Term: 5, LastTerm: 5, LastIndex: 20}))
	require.False(t, g.AddReply(3, &peerpb.RecoveryReply{Nonce: nonce + 1}))
	require.Zero(t, g.Evaluate(view))
	require.Contains(t, g.GetReason(), "nodes [3] have not answered")
	require.False(t, g.PermitMessage(newVoteRequest(9, 9, 99)))

	g.AddReply(3, &peerpb.RecoveryReply{Nonce: nonce, Term: 6, LastTerm: 4, LastIndex: 30})
	require.EqualValues(t, 6, g.Evaluate(view))
	require.False(t, g.PermitMessage(newVoteRequest(7, 5, 19)))
	require.True(t, g.PermitMessage(newVoteRequest(7, 5, 20)))
	_, hasEnded := g.Finish(ids.EntryID{Term: 4, Index: 30})
	require.False(t, hasEnded)
	_, hasEnded = g.Finish(ids.EntryID{Term: 5, Index: 20})
	require.True(t, hasEnded)
	require.False(t, g.PermitMessage(newVoteRequest(6, 5, 20)), "it may have voted in term 6")
}

func TestConfirmedLeaderNeedsAMajorityOfTheNewestMembers(t *testing.T) {
	view := newView(1, 1, 2, 3)
	g := beginRecovery(t, view)
	g.AddReply(2, &peerpb.RecoveryReply{Nonce: nonce, Term: 5, ConfirmedLeader: true, Shard: newView(2, 1, 2, 3, 4, 5).Shard})
	g.AddReply(3, &peerpb.RecoveryReply{Nonce: nonce, Term: 5})
	require.Zero(t, g.Evaluate(view))
	g.AddReply(4, &peerpb.RecoveryReply{Nonce: nonce, Term: 5})
	require.EqualValues(t, 5, g.Evaluate(view))
}

func TestConfirmedDiskWaitsForNoDamagedReplica(t *testing.T) {
	g := beginRecovery(t, newView(1, 1, 2, 3))
	g.AddReply(2, &peerpb.RecoveryReply{Nonce: nonce, Term: 5, LastTerm: 5, LastIndex: 20, Damaged: true})
	require.EqualValues(t, 5, g.ConfirmDisk(3, func(ids.ReplicaID) bool { return true }))
	_, hasEnded := g.Finish(ids.EntryID{})
	require.True(t, hasEnded)
}

func TestSoleVoterAsksEveryNode(t *testing.T) {
	view := newView(1, 1)
	view.ListOtherNodes = func() ([]ids.NodeID, []string) { return []ids.NodeID{8, 9}, nil }
	g := beginRecovery(t, view)
	require.True(t, g.AddDescriptor(8, g.NewDescriptorQuery()))
	require.Equal(t, []ids.NodeID{9}, g.ListUnansweredNodes(view))
	g.AddDescriptor(9, &peerpb.DescriptorExchange{Nonce: nonce, Shard: &pb.Shard{Id: 3, Generation: 2}})
	require.Zero(t, g.Evaluate(view))
	require.Contains(t, g.GetReason(), "shard 3 has replaced shard 2")
	g.AddDescriptor(9, g.NewDescriptorQuery())
	require.Equal(t, view.Term, g.Evaluate(view))
}
