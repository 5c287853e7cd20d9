package raftgroup

import "go.etcd.io/raft/v3/raftpb"

// A child's first leader is appointed by the parent's commit entry C, and holds
// no election. It leads in T, the term of C. Raft's safety rests on two
// properties of an election, and the appointment has both:
//
//   - A term has at most one leader, in one process. Every replica of the child
//     is created in term T or later, and a candidate raises its term, so nobody
//     can be elected in T. C names one replica. Options.IsAppointed is set only if no
//     earlier process of that replica can have applied C, so it never
//     leads T a second time with a different log.
//   - A leader holds every entry committed in earlier terms. The child's log
//     starts after C, and has no earlier term.
//
// If another member has won a later term, the appointed leader is an ordinary
// stale leader: no majority accepts its entries or confirms its reads.
//
// An election would also prove that a majority has created the child. Until an
// entry commits, nothing does, so the leader is provisional.

// acceptAppointment makes the member leader of the term in which it was
// created. Raft has no call for that, so it starts one term earlier, campaigns,
// and is given the votes.
func (g *Group) acceptAppointment() {
	g.CampaignAtOnce()
	g.raft.Ready() // discards the vote requests, and a vote that needs no record
	members := g.storage.applied.Shard.Replicas
	for _, member := range members {
		g.stepResponse(raftpb.MsgVoteResp, member.ReplicaID(), 0)
	}
	// No replica of the child lacks C. Raft would spend a round trip and a sync
	// to learn that, before it sent a second entry.
	for _, member := range members {
		g.stepResponse(raftpb.MsgAppResp, member.ReplicaID(), g.output.Commit)
	}
}
