package node

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node/replicagc"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// compactTombstones reduces each tombstone that no reader needs in full to its state, and to the descriptors that have replaced it.
// It rests on no timer. journal/tombstones.md lists the readers.
func (s *replicaSet) compactTombstones() {
	records := s.shared.Catalog
	if !records.Identity().DecodeDiskVersion().Allows(ids.FeatureCompactTombstones) {
		return
	}
	s.mu.RLock() // A tombstone changes only under the lock, or while its shard is changing.
	defer s.mu.RUnlock()
	var tombstones, outdated []ids.ShardID
	var successors []*pb.Shard
	for _, shard := range records.Shards() {
		if record := records.Get(shard); isTombstone(record) && !s.needsFullRecordLocked(record) {
			if found := s.listReplacingSuccessors(record.Shard); found != nil {
				tombstones, successors = append(tombstones, shard), append(successors, found...)
			}
		}
	}
	for _, shard := range records.ListSuccessors() {
		if found := s.listReplacingSuccessors(shard); found != nil {
			outdated, successors = append(outdated, shard.ShardID()), append(successors, found...)
		}
	}
	records.Update(nil, func(batch *catalog.Batch) {
		for _, shard := range tombstones {
			batch.CompactTombstone(shard)
		}
		for _, shard := range outdated {
			batch.DeleteSuccessor(shard)
		}
		for _, shard := range successors {
			batch.AddSuccessor(shard)
		}
	})
	for _, shard := range tombstones {
		s.confirmedRemovals.Delete(shard)
		s.spaceRefusals.Delete(shard)
	}
}

// needsFullRecordLocked reports whether a task, the reinstatement of its parent, or a watch may still read tombstone.
func (s *replicaSet) needsFullRecordLocked(tombstone *statepb.Catalog) bool {
	shard := tombstone.Shard.ShardID()
	isOwnLog := func(retained catalog.RetainedLog) bool { return retained.Shard.ShardID() == shard }
	return s.changing[shard] || s.findRetainedParent(tombstone) != nil || s.isFenced(tombstone) ||
		slices.ContainsFunc(s.shared.Catalog.ListRetainedLogs(), isOwnLog)
}

// listReplacingSuccessors returns the owners of shard's keys, if their descriptors prove all that shard's does, and otherwise nil.
func (s *replicaSet) listReplacingSuccessors(shard *pb.Shard) (successors []*pb.Shard) {
	if !replicagc.HasEstablishedSuccessors(s.node.routes, shard) {
		return nil
	}
	for _, route := range s.node.routes.List(shard.Range()) {
		successor, record := route.Shard, s.shared.Catalog.Get(route.Shard.ShardID())
		isMember := successor.FindReplicaOnNode(s.shared.NodeID) != nil
		switch {
		case record == nil && isMember: // hasNeverHeldLocked may need the ancestor.
			return nil
		case record != nil && record.Shard.GetGeneration() <= shard.Generation:
			return nil
		case len(successor.Replicas) == 1 && !isMember: // It would not show that member that its disk is old; see answerDescriptorQuery.
			return nil
		}
		successors = append(successors, successor)
	}
	return successors
}
