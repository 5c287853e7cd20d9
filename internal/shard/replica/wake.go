package replica

import (
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// sendWakes sends wake to the other members.
func (r *Replica) sendWakes(wake *peerpb.Wake) {
	for _, member := range r.applied.Shard.Replicas {
		if member.ReplicaID() != r.id {
			r.group.send(member.ReplicaID(), &peerpb.ReplicaMessage{Wake: wake})
		}
	}
}

// announceResignation follows the end of a leader. If it stepped down because it
// hears nobody, its followers may still hear it, and need not wait for their timeouts.
func (l *leader) announceResignation() {
	if l.group.term == l.term && l.group.leaderID == 0 {
		l.replica.sendWakes(&peerpb.Wake{ResignedTerm: uint64(l.term)})
	}
}

func (r *Replica) receiveWake(sender ids.ReplicaID, wake *peerpb.Wake) {
	r.wake()
	if sender == r.group.leaderID && ids.Term(wake.ResignedTerm) == r.group.term {
		r.election.suspectLeader(false)
	}
}
