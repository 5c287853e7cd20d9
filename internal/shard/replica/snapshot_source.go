package replica

import (
	"errors"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/snapshot"
)

var errStoreReplaced = errors.New("a snapshot has replaced the store that was being sent")

// sendSnapshot sends the applied state, which lists member, and runs done on the
// Raft queue. leaderTerm is zero unless the replica leads.
func (r *Replica) sendSnapshot(member *pb.Replica, leaderTerm ids.Term, done func(error)) *snapshot.Transfer {
	a, store := r.applier, r.applied.store
	offer := &peerpb.SnapshotOffer{
		Shard: r.applied.Shard, FromReplicaId: uint64(r.id), ToReplicaId: member.ReplicaId, LeaderTerm: uint64(leaderTerm),
		EstimatedBytes: uint64(store.EstimateLiveBytes()), TableBytes: uint64(store.DiskBytes()),
	}
	openStream := func(mayCopyTables bool, opened func(snapshot.Stream, error)) {
		a.queue.Post(func() {
			switch {
			case a.store != store:
				opened(nil, errStoreReplaced)
			case a.IsFrozen(): // The receiver must apply the cutover itself, to create the children.
				opened(store.StreamDurableFiles(mayCopyTables))
			default:
				opened(store.StreamFiles(a.Encode(a.retries.Encode()), mayCopyTables))
			}
		})
	}
	var transfer *snapshot.Transfer
	transfer = r.shared.Snapshots.Send(member.NodeID(), offer, openStream, func(err error) {
		r.post(func() {
			if sentBytes, totalBytes := transfer.GetProgress(); sentBytes > 0 {
				r.logger.Info("snapshot ended", "node", member.NodeId, "sent_bytes", sentBytes, "total_bytes", totalBytes, "error", err)
			} else {
				r.logger.Debug("snapshot failed", "node", member.NodeId, "error", err)
			}
			r.handleStoreError(err)
			done(err)
		})
	})
	return transfer
}
