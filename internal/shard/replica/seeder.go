package replica

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/snapshot"
)

// seedDelay lets an election or a late cutover make seeding unnecessary.
const seedDelay = 2 * time.Second

// seeder gives a store to a voter that has none, while the shard has no leader.
//
// Only a replica with a store votes, and normally only a leader sends one. A
// shard with one voter that missed its creation and one that lost its store
// would never elect a leader. Applied state is committed, so any member may send it.
type seeder struct {
	replica *Replica
	// leaderlessTicks counts from the last leader or the last transfer.
	leaderlessTicks int
	transfer        *snapshot.Transfer
}

func (s *seeder) tick() {
	if s.leaderlessTicks++; s.replica.group.leaderID != 0 {
		s.leaderlessTicks = 0
	}
}

// observeMissing handles a node's answer that the member does not run there.
func (s *seeder) observeMissing(id ids.ReplicaID) {
	r := s.replica
	member := r.applied.Shard.FindReplica(id)
	if s.transfer != nil || !member.IsVoter() || s.leaderlessTicks < int(seedDelay/TickInterval) {
		return
	}
	r.logger.Info("sending a snapshot to a missing voter, because the shard has no leader", "node", member.NodeId)
	offer := &peerpb.SnapshotOffer{Shard: r.applied.Shard, FromReplicaId: uint64(r.id), ToReplicaId: uint64(id)}
	s.transfer = r.shared.Snapshots.Send(member.NodeID(), offer, r.newSnapshotSource(), func(err error) {
		r.post(func() {
			s.transfer, s.leaderlessTicks = nil, 0
			r.handleStoreError(err)
		})
	})
}

func (s *seeder) close() {
	if s.transfer != nil {
		s.transfer.Cancel()
	}
}
