package replica

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// missingVoterDelay lets a voter create a child by itself before it is sent a snapshot.
	missingVoterDelay = 500 * time.Millisecond
	snapshotBackoff   = 500 * time.Millisecond
)

// observeMissing handles a node's answer that the member does not run there.
func (f *followers) observeMissing(id ids.ReplicaID) {
	l := f.leader
	state := f.get(id)
	if state.missingSince == 0 {
		state.missingSince = l.now
	}
	state.hasResponded = false
	if !l.replica.applied.Shard.FindReplica(id).IsVoter() || l.now-state.missingSince >= missingVoterDelay {
		f.startSnapshot(id)
	}
}

// startSnapshot reports whether a transfer to the member is running.
func (f *followers) startSnapshot(id ids.ReplicaID) bool {
	l := f.leader
	r := l.replica
	state, member := f.get(id), r.applied.Shard.FindReplica(id)
	if state.transfer != nil || member == nil || l.now < state.nextSnapshotTime {
		return state.transfer != nil
	}
	offer := &peerpb.SnapshotOffer{
		Shard: r.applied.Shard, FromReplicaId: uint64(r.id), ToReplicaId: uint64(id), LeaderTerm: uint64(l.term),
	}
	state.snapshotIndex = r.applied.Entry.Index
	state.transfer = l.shared.Snapshots.Send(member.NodeID(), offer, r.newSnapshotSource(), func(err error) {
		r.post(func() {
			if sentBytes, totalBytes := state.transfer.GetProgress(); sentBytes > 0 {
				r.logger.Info("snapshot ended", "node", member.NodeId, "sent_bytes", sentBytes,
					"total_bytes", totalBytes, "error", err)
			}
			index := state.transfer.GetIndex()
			state.transfer, state.nextSnapshotTime = nil, l.shared.Runtime.Elapsed()+snapshotBackoff
			if err != nil {
				r.logger.Debug("snapshot failed", "node", member.NodeId, "error", err)
				r.handleStoreError(err)
				index = 0
			}
			if !l.closed {
				l.group.raft.ReportSnapshot(id, index)
			}
		})
	})
	return true
}

// isSendingSnapshot reports whether a member has accepted a snapshot, and does not have all of it yet.
func (f *followers) isSendingSnapshot() bool {
	return slices.ContainsFunc(f.leader.replica.applied.Shard.Replicas, func(member *pb.Replica) bool {
		transfer := f.get(member.ReplicaID()).transfer
		return transfer != nil && transfer.GetIndex() != 0
	})
}
