package node

import (
	"errors"
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// MarkCorrupt implements replica.LifeCycle.
func (s *replicaSet) MarkCorrupt(r *replica.Replica, err error) {
	if len(r.View().Shard.Replicas) == 1 {
		s.node.options.OnFailure(fmt.Errorf("the only replica of shard %d is corrupt: %w", r.ShardID(), err))
		return
	}
	if errors.Is(err, kv.ErrMalformed) {
		s.recordWrongRows(r.ShardID())
	}
	if !s.destroy(r, statepb.Catalog_STATE_DAMAGED) {
		return
	}
	s.reportDamage(r.ShardID(), err)
	s.announceCorruption(s.shared.Catalog.Get(r.ShardID()))
	if path := health.FindCorruptFile(err); path != "" {
		s.verifyLinks(path)
	}
}

func (s *replicaSet) reportDamage(shard ids.ShardID, cause error) {
	if health.IsMediaError(cause) {
		s.shared.Logger.Error("store is unreadable; waiting for a snapshot, or for its files to verify", "shard", shard, "error", cause)
	} else {
		s.shared.Logger.Error("store is corrupt; waiting for a snapshot", "shard", shard, "error", cause)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.getDamageReportLocked(shard).cause = cause
}

// recordWrongRows rules out the reinstatement of a replica whose damage no checksum shows.
func (s *replicaSet) recordWrongRows(shard ids.ShardID) {
	s.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		batch.Edit(shard, func(record *statepb.Catalog) { record.Damage = statepb.Catalog_DAMAGE_ROWS })
	})
}

// verifyLinks makes each replica check its own link, if it has one, to the damaged table at path.
func (s *replicaSet) verifyLinks(path string) {
	for _, r := range s.list() {
		r.VerifyLink(path)
	}
}

// MarkLineageCorrupt implements replica.LifeCycle.
func (s *replicaSet) MarkLineageCorrupt(origin *pb.Shard, err error) {
	// A merge's child records no parent, and its parents may have retired, so the keys identify the descendants.
	for _, shard := range s.shared.Catalog.Shards() {
		if other := s.shared.Catalog.Get(shard).GetShard(); other == nil || shard == ids.SystemShard ||
			other.Generation < origin.Generation || !other.Range().Overlaps(origin.Range()) {
			continue
		}
		s.recordWrongRows(shard)
		if r := s.get(shard); r != nil {
			s.MarkCorrupt(r, err)
		}
	}
}

// announceCorruption tells a damaged replica's peers, which do not notice while
// they are quiescent. The replicaCollector repeats it.
func (s *replicaSet) announceCorruption(record *statepb.Catalog) {
	s.sendToMembers(record, &peerpb.ReplicaMessage{Absence: &peerpb.Absence{Reason: peerpb.Absence_REASON_MISSING}})
}

// requestLogRelease asks the leader of a damaged replica's shard to commit an
// entry. Until it has, the local log may be one of a write's only two copies.
// The nonce is the log's last index, which ties the reply to this log.
func (s *replicaSet) requestLogRelease(record *statepb.Catalog) {
	lastIndex := s.shared.Log.Group(record.Shard.ShardID()).LastEntry().Index
	s.sendToMembers(s.findNewestMembers(record), &peerpb.ReplicaMessage{RecoveryQuery: &peerpb.RecoveryQuery{Nonce: uint64(lastIndex)}})
}

// releaseCorruptReplicaLog handles a reply to requestLogRelease. An entry that committed
// without the damaged replica shows that a quorum of others holds all earlier ones.
// The caller holds s.mu.
func (s *replicaSet) releaseCorruptReplicaLog(shard ids.ShardID, reply *peerpb.RecoveryReply) {
	record := s.shared.Catalog.Get(shard)
	if record.GetState() != statepb.Catalog_STATE_DAMAGED || s.changing[shard] || !reply.ConfirmedLeader || s.isNeededByChild(shard) {
		return
	}
	committed, err := s.findCommittedVoters(record)
	if errors.Is(err, raftlog.ErrCorrupt) { // The leader has applied every change that this log knows to be committed.
		committed = reply.Shard
	} else if err != nil {
		return
	}
	var discardedDirectory string
	var removeStore func()
	if s.isDiscardDueLocked(shard) {
		removeStore = func() {
			if discardedDirectory != "" {
				s.shared.Logger.Warn("deleting a store to make space for its snapshot", "shard", shard)
				s.RemoveDirectory(discardedDirectory)
			}
		}
	}
	s.shared.Catalog.Update(removeStore, func(batch *catalog.Batch) {
		if lastIndex := s.shared.Log.Group(shard).LastEntry().Index; reply.Nonce == uint64(lastIndex) {
			batch.Edit(shard, func(record *statepb.Catalog) { record.Shard = committed })
			batch.Write(raftlog.Write{Shard: shard, TruncateThrough: lastIndex})
			if removeStore != nil {
				discardedDirectory = s.shared.Layout.Store(batch.Get(shard).Directory)
				batch.Edit(shard, func(record *statepb.Catalog) { record.Damage = statepb.Catalog_DAMAGE_ROWS })
			} else if mayNeedParent(batch.Get(shard)) { // The parent can no longer rebuild it, and pins the log too.
				batch.Edit(shard, func(record *statepb.Catalog) { record.Damage = statepb.Catalog_DAMAGE_FILES })
			}
		}
	})
}

// findNewestMembers returns record's replica ID with the newest known descriptor.
// The replica may have applied none of the recent changes of membership.
func (s *replicaSet) findNewestMembers(record *statepb.Catalog) *statepb.Catalog {
	if newest := s.node.routes.Get(record.Shard.ShardID()).GetShard(); newest.GetGeneration() > record.Shard.Generation {
		return &statepb.Catalog{Shard: newest, ReplicaId: record.ReplicaId}
	}
	return record
}

// sendToMembers sends a copy of body from record's replica to each other member.
func (s *replicaSet) sendToMembers(record *statepb.Catalog, body *peerpb.ReplicaMessage) {
	for _, member := range record.Shard.Replicas {
		if member.ReplicaId != record.ReplicaId {
			message := body.CloneVT()
			message.ShardId, message.FromReplicaId, message.ToReplicaId = record.Shard.Id, record.ReplicaId, member.ReplicaId
			s.shared.Host.Send(member.NodeID(), message)
		}
	}
}
