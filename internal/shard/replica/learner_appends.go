package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
)

// learnerAppends lets a learner log about one message's worth of its backlog for each sync.
// The node's other shards share the log, and on a slow disk would wait for all of it.
type learnerAppends struct {
	queue                      []queuedAppend
	queuedBytes, admittedBytes int
}

type queuedAppend struct {
	sender   ids.ReplicaID
	envelope *peerpb.Raft
}

// deferAppend reports whether envelope waits for releaseAppends, or was dropped.
func (r *Replica) deferAppend(sender ids.ReplicaID, envelope *peerpb.Raft) bool {
	a := &r.learnerAppends
	if raftpb.MessageType(envelope.Type) != raftpb.MsgApp || len(a.queue) == 0 && r.applied.Shard.FindReplica(r.id).IsVoter() {
		return false
	}
	r.shared.Counters.LearnerAppends.Add(1)
	if len(a.queue) == 0 && a.admittedBytes < raftgroup.MaxMessageBytes/2 {
		a.admittedBytes += envelope.SizeVT()
		return false
	}
	if int64(a.queuedBytes) < r.shared.Budget.UnsyncedLogBytes/2 {
		a.queue, a.queuedBytes = append(a.queue, queuedAppend{sender, envelope}), a.queuedBytes+envelope.SizeVT()
	}
	return true
}

// releaseAppends passes the next appends to Raft, once the earlier ones are durable.
func (r *Replica) releaseAppends() {
	if r.group.pendingSyncCount > 0 {
		return
	}
	queue := r.learnerAppends.queue
	r.learnerAppends = learnerAppends{}
	for _, next := range queue {
		r.receiveRaft(next.sender, next.envelope)
	}
}
