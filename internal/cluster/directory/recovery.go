package directory

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/shard/peers"
)

// This file is the directory's part in package shardrecovery.

// A lost leader may have assigned numbers that no surviving node has seen, so a rebuilt directory skips
// this many. It does so again for each earlier recovery that the nodes' feeds have missed.
const (
	nodeIDGap   = 100
	revisionGap = 1_000_000
)

// ReadLocalView passes done the feed after feedRevision, and all that the node knows beyond
// its feed. If the node leads the system shard, silences has the age of each node's last report.
func (s *Service) ReadLocalView(feedRevision uint64, done func(view *directorypb.LocalView, silences []peers.Silence)) {
	s.queue.Post(func() {
		view := &directorypb.LocalView{Node: s.options.Self, Page: s.cache.feed.getPage(feedRevision, math.MaxInt)}
		for _, id := range s.cache.addresses.listLearned() {
			view.Addresses = append(view.Addresses, &pb.Node{Id: uint64(id), Address: s.GetAddress(id)})
		}
		generations := map[uint64]uint64{}
		for _, entry := range s.cache.feed.entries {
			generations[entry.Route.GetShard().GetId()] = entry.Route.GetShard().GetGeneration()
		}
		for _, route := range append(s.options.Routes.List(keys.Range{}), s.cache.getSystemRoute()) {
			if shard := route.GetShard(); shard.GetGeneration() > generations[shard.GetId()] {
				view.Shards = append(view.Shards, shard)
			}
		}
		var silences []peers.Silence
		if s.leader.isReady() {
			for _, m := range s.leader.registry.members {
				if m.hasReported {
					silences = append(silences, peers.Silence{Node: ids.NodeID(m.Id), Duration: s.getElapsed() - m.reportTime})
				}
			}
		}
		done(view, silences)
	})
}

// ListPresumedLiveNodes returns, in order, the known nodes that the registry marks neither as dead nor as removed.
// It includes those with only an address, because the saved registry can lag.
func (s *Service) ListPresumedLiveNodes() []ids.NodeID {
	return slices.DeleteFunc(s.cache.addresses.listKnownIDs(), func(id ids.NodeID) bool {
		entry := s.cache.addresses.getEntry(id)
		_, isUnused := s.unusedTokens.Load(entry.GetJoinToken())
		return isUnused || entry.GetIsDead() || s.IsNodeRemoved(id)
	})
}

// ListAbsentNodes returns, in order, the nodes that the registry marks as dead, and those that it marks
// as removed or retired. It omits those whose address another node has.
func (s *Service) ListAbsentNodes() (deadIDs, removedIDs []ids.NodeID) {
	b := &s.cache.addresses
	b.mu.RLock()
	defer b.mu.RUnlock()
	lastIDs := map[string]ids.NodeID{}
	for id, entry := range b.nodes {
		lastIDs[entry.Node.Address] = max(lastIDs[entry.Node.Address], id)
	}
	for _, id := range slices.Sorted(maps.Values(lastIDs)) {
		if entry := b.nodes[id]; entry.Node.State == pb.Node_STATE_REMOVED {
			removedIDs = append(removedIDs, id)
		} else if entry.IsDead {
			deadIDs = append(deadIDs, id)
		}
	}
	return deadIDs, removedIDs
}

// ListSuspectNodes returns, in order, the members that do not report to this leader of the system shard, and are not yet dead.
func (s *Service) ListSuspectNodes() []ids.NodeID {
	if nodeIDs := s.suspectIDs.Load(); nodeIDs != nil {
		return *nodeIDs
	}
	return nil
}

func (l *leader) recordSuspectNodes(now time.Duration) {
	var nodeIDs []ids.NodeID
	for _, m := range l.registry.members {
		if m.State != pb.Node_STATE_REMOVED && l.registry.getHealth(m, now) == placement.Suspect {
			nodeIDs = append(nodeIDs, ids.NodeID(m.Id))
		}
	}
	l.service.suspectIDs.Store(&nodeIDs)
}

// RetireNodes removes nodes permanently, and allocates an ID for the replacement of each lost shard.
func (s *Service) RetireNodes(request *directorypb.RetireNodes, done func(firstID ids.ShardID, err error)) {
	call := &directorypb.Call{Request: &directorypb.Call_RetireNodes{RetireNodes: request}}
	s.call(call, callTimeout, func(answer *directorypb.Answer, err error) { done(ids.ShardID(answer.GetFirstShardId()), err) })
}

func (l *leader) retireNodes(request *directorypb.RetireNodes) *directorypb.Answer {
	const actor, reason = "operator", "lost majority"
	for _, id := range request.GetNodeIds() {
		if m := l.registry.find(ids.NodeID(id)); m != nil && !m.isRetired {
			m.Node, m.isRetired = newNodeRecord(ids.NodeID(id), m.Node, pb.Node_STATE_REMOVED), true
			l.registry.publishMember(m)
			l.events.setOutcome(&pb.Event{Actor: actor, Action: fmt.Sprintf("retire node %d", id), Reason: reason}, doneOutcome)
		}
	}
	head := l.store.head
	answer := &directorypb.Answer{FirstShardId: head.LastShardId + 1}
	for _, id := range request.GetLostShardIds() {
		head.LastShardId++
		// The replacement's route would otherwise count as the completion of a running split.
		l.splits.finishRunning(ids.ShardID(id), math.MaxUint64, pb.Split_STATE_ABORTED)
		l.events.setOutcome(&pb.Event{Actor: actor, ShardId: id, Action: fmt.Sprintf("recover as shard %d", head.LastShardId), Reason: reason}, "accepted")
	}
	return answer
}

// GetHistoryRange returns the keys of the events and splits, which no node's feed has. They sort after all other records.
func GetHistoryRange() keys.Range { return keys.Range{Start: recordID{kind: eventRecord}.encodeKey()} }

// RebuildRecords returns the records outside GetHistoryRange for the new system shard system. views are those
// of all live nodes, one of which has its whole feed. Shard and split IDs start above the generation of system.
func RebuildRecords(views []*directorypb.LocalView, system *pb.Shard) []*pb.Record {
	entries, routes := map[recordID]*directorypb.Entry{}, routing.NewTable()
	var revision, lastNodeID uint64
	for _, view := range views {
		revision = max(revision, view.Page.GetThrough())
		for _, entry := range view.Page.GetEntries() {
			if id := getRecordID(entry); entry.Revision > entries[id].GetRevision() {
				entries[id], lastNodeID = entry, max(lastNodeID, entry.Node.GetId())
				routes.Update(entry.Route)
			}
		}
		for _, node := range append(slices.Clip(view.Addresses), view.Node) {
			lastNodeID = max(lastNodeID, node.Id)
		}
	}
	maps.DeleteFunc(entries, func(id recordID, _ *directorypb.Entry) bool {
		return id.kind == routeRecord && routes.Get(ids.ShardID(id.number)) == nil
	})

	knownGeneration := entries[recordID{routeRecord, system.Id}].GetRoute().GetShard().GetGeneration()
	gapCount := system.Generation/ids.RecoveryEpochStride - knownGeneration/ids.RecoveryEpochStride
	revision += gapCount * revisionGap
	publish := func(entry *directorypb.Entry) {
		revision++
		entry.Revision, entries[getRecordID(entry)] = revision, entry
	}
	publish(&directorypb.Entry{Route: &pb.Route{Shard: system, LeaderNodeId: system.Replicas[0].NodeId}})
	for _, view := range views {
		if entries[recordID{nodeRecord, view.Node.Id}] == nil {
			publish(&directorypb.Entry{Node: newNodeRecord(ids.NodeID(view.Node.Id), view.Node, pb.Node_STATE_ACTIVE)})
		}
	}
	// The registry has a record for every assigned ID.
	for id := uint64(1); id <= lastNodeID+gapCount*nodeIDGap; id++ {
		if entries[recordID{nodeRecord, id}] == nil {
			publish(&directorypb.Entry{Node: &pb.Node{Id: id, State: pb.Node_STATE_REMOVED}, IsRetired: true})
		}
	}

	head := &directorypb.Head{Format: format, Revision: revision, LastShardId: system.Generation, LastSplitId: system.Generation}
	records := []*pb.Record{{Key: recordID{kind: headRecord}.encodeKey(), Value: encode(head)}}
	for _, entry := range slices.SortedFunc(maps.Values(entries), func(a, b *directorypb.Entry) int { return cmp.Compare(a.Revision, b.Revision) }) {
		records = append(records, &pb.Record{Key: getRecordID(entry).encodeKey(), Value: encode(entry)})
	}
	return records
}
