package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

// A child's first leader is appointed by the parent's commit entry C, and holds
// no election. It leads in T, the term of C. Raft's safety rests on two
// properties of an election, and the appointment has both:
//
//   - A term has at most one leader, in one process. Every replica of the child
//     is created in term T or later, and a candidate raises its term, so nobody
//     can be elected in T. C names one replica. That replica accepts only if no
//     earlier process can have applied C (canAcceptAppointment), so it never
//     leads T a second time with a different log.
//   - A leader holds every entry committed in earlier terms. The child's log
//     starts after C, and has no earlier term.
//
// If another member has won a later term, the appointed leader is an ordinary
// stale leader: no majority accepts its entries or confirms its reads.
//
// An election would also prove that a majority has created the child. Until an
// entry commits, nothing does, so the leader is provisional (isProvisional).

// canAcceptAppointment reports whether the parent applies its commit entry, at
// index, for the first time ever. An entry is applied only once it is durable,
// so an earlier process would have left it in the log. A disk that may have
// lost it creates recovering children, which Start never appoints.
func (g *group) canAcceptAppointment(index ids.Index) bool { return index > g.initialLastIndex }

// acceptAppointment makes the replica leader of the term in which it was
// created. Raft has no call for that, so it starts one term earlier, campaigns,
// and is given the votes.
func (g *group) acceptAppointment() {
	g.campaignAtOnce()
	g.raft.Ready() // discards the vote requests, and a vote that needs no record
	members, term := g.replica.applied.Shard.Replicas, uint64(g.term)
	for _, member := range members {
		g.step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: new(member.ReplicaId), Term: &term})
	}
	// No replica of the child lacks C. Raft would spend a round trip and a sync
	// to learn that, before it sent a second entry.
	for _, member := range members {
		g.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(member.ReplicaId), Term: &term, Index: new(uint64(g.commit))})
	}
}

// isProvisional reports whether the shard is a child with no entry known to be
// committed. Its route then has no term, because nodes delete a stale parent
// once the routes of its children have one.
func (r *Replica) isProvisional() bool {
	record := r.applied.Split
	return record != nil && ids.ShardID(record.ParentId) != r.shardID && r.group.commit == ids.Index(record.EndIndex)
}
