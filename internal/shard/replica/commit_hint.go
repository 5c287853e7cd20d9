package replica

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Raft spreads a commit index only from the leader, and a leader can fail just after a
// change of members has committed. A member that has not heard of that commit can then block
// every election: a candidate needs the vote of a removed voter with a longer log, or
// the voter with the longest log takes itself for a learner. So members without a leader tell each other.

// sendCommitHint follows a pre-vote request or refusal of a member that may not know all that has committed.
func (r *Replica) sendCommitHint(to ids.ReplicaID, received *peerpb.Raft) {
	maxTerm := ids.Term(math.MaxUint64)
	switch messageType := raftpb.MessageType(received.Type); {
	case r.group.leaderID != 0 || ids.Index(received.Applied) >= r.group.commit:
		return
	case messageType == raftpb.MsgPreVote:
		maxTerm = ids.Term(received.LogTerm)
	case messageType != raftpb.MsgPreVoteResp || !received.Reject:
		return
	}
	if entry, ok := r.group.raft.FindCommittedEntry(maxTerm); ok {
		r.group.send(to, &peerpb.ReplicaMessage{CommitHint: &peerpb.CommitHint{Term: uint64(entry.Term), Index: uint64(entry.Index)}})
	}
}

func (r *Replica) receiveCommitHint(hint *peerpb.CommitHint) {
	if r.group.processReady(); r.group.leaderID == 0 {
		r.group.raft.LearnCommit(ids.EntryID{Term: ids.Term(hint.Term), Index: ids.Index(hint.Index)})
	}
}
