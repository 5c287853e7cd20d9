package node

import (
	"fmt"
	"math"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// minRewriteGain is the least ratio of the node's log to the entries that
// rewriteCorruptReplicaLog copies, which bounds the copies' share of all writes.
const minRewriteGain = 4

// MarkCorrupt implements replica.LifeCycle.
func (s *replicaSet) MarkCorrupt(r *replica.Replica, err error) {
	if len(r.View().Shard.Replicas) == 1 {
		s.node.options.OnFailure(fmt.Errorf("the only replica of shard %d is corrupt: %w", r.ShardID(), err))
		return
	}
	if !s.destroy(r, statepb.Catalog_STATE_DAMAGED) {
		return
	}
	s.shared.Logger.Error("store is corrupt; waiting for a snapshot", "shard", r.ShardID(), "error", err)
	s.announceCorruption(s.shared.Catalog.Get(r.ShardID()))
	if path := health.FindCorruptFile(err); path != "" {
		s.verifyLinks(path)
	}
}

// verifyLinks makes each replica check its own link, if it has one, to the damaged table at path.
func (s *replicaSet) verifyLinks(path string) {
	for _, r := range s.list() {
		r.VerifyLink(path)
	}
}

// MarkLineageCorrupt implements replica.LifeCycle.
func (s *replicaSet) MarkLineageCorrupt(shard ids.ShardID, err error) {
	if r := s.get(shard); r != nil {
		s.MarkCorrupt(r, err)
	}
	for _, child := range s.shared.Catalog.Shards() {
		if ids.ShardID(s.shared.Catalog.Get(child).ParentId) == shard {
			s.MarkLineageCorrupt(child, err)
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
	s.sendToMembers(record, &peerpb.ReplicaMessage{RecoveryQuery: &peerpb.RecoveryQuery{Nonce: uint64(lastIndex)}})
}

// releaseCorruptReplicaLog handles a reply to requestLogRelease. An entry that committed
// without the damaged replica shows that a quorum of others holds all earlier ones.
func (s *replicaSet) releaseCorruptReplicaLog(shard ids.ShardID, reply *peerpb.RecoveryReply) {
	s.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		if batch.Get(shard).GetState() != statepb.Catalog_STATE_DAMAGED || !reply.ConfirmedLeader {
			return
		}
		if lastIndex := s.shared.Log.Group(shard).LastEntry().Index; reply.Nonce == uint64(lastIndex) {
			batch.Write(raftlog.Write{Shard: shard, TruncateThrough: lastIndex})
		}
	})
}

// rewriteCorruptReplicaLog appends a damaged replica's entries again, so that they
// pin no old segment while the shard has no quorum to release them. It blocks.
func (s *replicaSet) rewriteCorruptReplicaLog(shard ids.ShardID) {
	record, log := s.shared.Catalog.Get(shard), s.shared.Log.Group(shard)
	if byteCount := log.BytesAfter(0); minRewriteGain*byteCount > s.shared.Log.DiskBytes() ||
		2*byteCount > s.shared.Host.GetResourceSignals().DiskFreeBytes {
		return
	}
	first, _ := log.FirstIndex()
	entries, err := log.Entries(first, uint64(log.LastEntry().Index)+1, math.MaxUint64)
	s.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		// Any other change of a damaged replica's log replaces its record, or truncates it.
		if currentFirst, _ := log.FirstIndex(); err == nil && currentFirst == first && batch.Get(shard) == record &&
			record.State == statepb.Catalog_STATE_DAMAGED {
			batch.Write(raftlog.Write{Shard: shard, Entries: entries})
		}
	})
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
