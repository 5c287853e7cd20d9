package simulation

import (
	"maps"
	"slices"
	"weak"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/storage"
)

// monitor rebuilds each shard's committed log from the Raft messages on the
// network. It trusts no node, and it catches a double vote or a lost entry when
// it happens, even if no client ever notices.
type monitor struct {
	cluster *Cluster
	shards  map[ids.ShardID]*observedShard
	// rebuilds holds the orders for the user shards that recoveries have created, or have tried to.
	rebuilds []*recoverypb.Rebuild
}

type observedShard struct {
	votes     map[voteKey]uint64 // the candidate's replica ID
	leaders   map[ids.Term]*observedLeader
	entries   map[ids.EntryID]observedEntry
	committed map[ids.Index]observedEntry
}

type voteKey struct{ term, voterID uint64 }

type observedLeader struct {
	replicaID uint64
	// process is weak, so that the monitor retains no dead node.
	process weak.Pointer[incarnation]
	last    ids.EntryID
}

type observedEntry struct {
	*peerpb.Entry
	previous ids.EntryID
}

func (m *monitor) observeMessage(sender *incarnation, message *peerpb.ReplicaMessage) {
	raft := message.GetRaft()
	if raft == nil {
		return
	}
	shardID, term := ids.ShardID(message.ShardId), ids.Term(raft.Term)
	if m.shards[shardID] == nil {
		m.shards[shardID] = &observedShard{
			votes: map[voteKey]uint64{}, leaders: map[ids.Term]*observedLeader{},
			entries: map[ids.EntryID]observedEntry{}, committed: map[ids.Index]observedEntry{},
		}
	}
	shard := m.shards[shardID]
	switch messageType := raftpb.MessageType(raft.Type); {
	case messageType == raftpb.MsgVoteResp && !raft.Reject:
		key := voteKey{raft.Term, message.FromReplicaId}
		if candidateID, voted := shard.votes[key]; voted && candidateID != message.ToReplicaId {
			m.cluster.Failf("replica %d of shard %d voted for %d and %d in term %d",
				key.voterID, shardID, candidateID, message.ToReplicaId, term)
		}
		shard.votes[key] = message.ToReplicaId
	case messageType == raftpb.MsgPreVote || messageType == raftpb.MsgVote:
		if count := shard.countUnappliedChanges(raft); count > 1 {
			m.cluster.Failf("replica %d of shard %d campaigns with %d unapplied changes of members", message.FromReplicaId, shardID, count)
		}
		// A member without a leader can raise its commit index by itself.
		m.commitEntries(shardID, ids.EntryID{Term: ids.Term(raft.LogTerm), Index: ids.Index(raft.Index)}, ids.Index(raft.Applied))
	case messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat:
		if shard.leaders[term] == nil {
			m.cluster.Logf("shard %d: replica %d leads term %d", shardID, message.FromReplicaId, term)
			shard.leaders[term] = &observedLeader{replicaID: message.FromReplicaId, process: weak.Make(sender)}
		}
		leader := shard.leaders[term]
		if leader.replicaID != message.FromReplicaId {
			m.cluster.Failf("replicas %d and %d of shard %d both lead term %d",
				leader.replicaID, message.FromReplicaId, shardID, term)
		}
		if leader.process != weak.Make(sender) {
			m.cluster.Failf("two processes of replica %d of shard %d lead term %d", leader.replicaID, shardID, term)
		}
		m.addEntries(shardID, leader, raft)
		m.commitEntries(shardID, leader.last, ids.Index(raft.Commit))
	}
}

func (m *monitor) observeRecoveryStep(request *recoverypb.StepRequest) {
	for _, order := range request.GetRebuild().GetRebuilds() {
		if order.Shard.ShardID() != ids.SystemShard {
			m.rebuilds = append(m.rebuilds, order)
		}
	}
}

// findLastRebuild returns the ID of the last recovered shard before descendant that has held key, or zero.
func (m *monitor) findLastRebuild(key []byte, descendant ids.ShardID) (shardID uint64) {
	for _, order := range m.rebuilds {
		if order.Shard.ShardID() < descendant && order.Shard.Range().Contains(key) {
			shardID = max(shardID, order.Shard.Id)
		}
	}
	return shardID
}

func (m *monitor) isRecovered(span keys.Range) bool {
	return slices.ContainsFunc(m.rebuilds, func(order *recoverypb.Rebuild) bool { return order.Shard.Range().Overlaps(span) })
}

// countUnappliedChanges follows the log of a vote request's sender. Quorums that are two changes apart need not intersect.
func (s *observedShard) countUnappliedChanges(request *peerpb.Raft) (count int) {
	last := ids.EntryID{Term: ids.Term(request.LogTerm), Index: ids.Index(request.Index)}
	for entry := s.entries[last]; entry.GetIndex() > request.Applied; entry = s.entries[entry.previous] {
		if isConfigurationChange(entry.Entry) {
			count++
		}
	}
	return count
}

func isConfigurationChange(entry *peerpb.Entry) bool {
	return raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2
}

func (m *monitor) addEntries(shardID ids.ShardID, leader *observedLeader, raft *peerpb.Raft) {
	s := m.shards[shardID]
	last := ids.EntryID{Term: ids.Term(raft.LogTerm), Index: ids.Index(raft.Index)}
	for _, entry := range raft.Entries {
		id := ids.EntryID{Term: ids.Term(entry.Term), Index: ids.Index(entry.Index)}
		if known, exists := s.entries[id]; exists && (known.previous != last || !known.EqualVT(entry)) {
			m.cluster.Failf("shard %d has two different entries at index %d of term %d", shardID, id.Index, id.Term)
		}
		s.entries[id], last = observedEntry{entry, last}, id
	}
	if leader.last.Less(last) {
		leader.last = last
	}
}

// commitEntries follows the log that ends with last back to the entries that are known to be committed.
func (m *monitor) commitEntries(shardID ids.ShardID, last ids.EntryID, commit ids.Index) {
	shard := m.shards[shardID]
	for entry := shard.entries[last]; entry.Entry != nil; entry = shard.entries[entry.previous] {
		index := ids.Index(entry.Index)
		if known, exists := shard.committed[index]; exists {
			// A deposed leader may hold other entries beyond its own commit index.
			if known.Term == entry.Term {
				return
			}
			if index <= commit {
				m.cluster.Failf("shard %d committed index %d in terms %d and %d", shardID, index, known.Term, entry.Term)
			}
		} else if index <= commit {
			shard.committed[index] = entry
		}
	}
}

// logSummary is what the committed logs of all user shards decided.
type logSummary struct {
	// owners lists, for each marker, the shards that logged it before their cutover.
	owners map[string][]ids.ShardID
	// splits holds every split that began, in its latest state.
	splits map[ids.SplitID]*pb.Split
	// claims holds the same for the right parents of merges.
	claims map[ids.SplitID]*pb.Split
}

func newLogSummary() logSummary {
	return logSummary{owners: map[string][]ids.ShardID{}, splits: map[ids.SplitID]*pb.Split{}, claims: map[ids.SplitID]*pb.Split{}}
}

// findRecord returns the shard's own record of a split or merge, or nil.
func (s logSummary) findRecord(shardID ids.ShardID, id uint64) *pb.Split {
	if claim := s.claims[ids.SplitID(id)]; claim.HasRightParent(shardID) {
		return claim
	}
	return s.splits[ids.SplitID(id)]
}

// checkMerges requires that both parents of each merge have frozen, or neither, unless a recovery has replaced one.
func (m *monitor) checkMerges(summary logSummary) {
	for _, id := range slices.Sorted(maps.Keys(summary.splits)) {
		record, claim := summary.splits[id], summary.claims[id]
		isReplaced := func(parent *pb.Split_Parent) bool { return m.isRecovered(parent.Shard.Range()) }
		if record.IsMerge() && !slices.ContainsFunc(record.Parents, isReplaced) && (record.State == pb.Split_STATE_COMPLETED) != (claim.GetState() == pb.Split_STATE_COMPLETED) {
			m.cluster.Failf("the parents of merge %d disagree: {%v} and {%v}", id, record, claim)
		}
	}
}

func (m *monitor) summarizeLogs() logSummary {
	summary := newLogSummary()
	for _, shardID := range slices.Sorted(maps.Keys(m.shards)) {
		committed := m.shards[shardID].committed
		for _, index := range slices.Sorted(maps.Keys(committed)) {
			if shardID == ids.SystemShard || m.summarizeEntry(summary, shardID, committed[index].Entry) {
				break
			}
		}
	}
	return summary
}

func (m *monitor) summarizeEntry(summary logSummary, shardID ids.ShardID, logged *peerpb.Entry) (isCutover bool) {
	if raftpb.EntryType(logged.Type) != raftpb.EntryNormal || len(logged.Data) == 0 {
		return false
	}
	entry, err := kv.DecodeEntry(logged.Data)
	m.cluster.requireNoError(err, "decode entry")
	if entry.Term != ids.Term(logged.Term) {
		return false
	}
	m.cluster.requireNoError(entry.ApplyEffects(func(effects []byte) error {
		return storage.RangeEffects(effects, func(storeKey, _ []byte) {
			if key := keys.UserKey(storeKey); (keys.Range{}).RecordSpan().Contains(storeKey) && isMarker(key) {
				summary.owners[string(key)] = append(summary.owners[string(key)], shardID)
			}
		}, func(keys.Span) {})
	}), "decode effects")

	control := &statepb.Control{}
	m.cluster.requireNoError(control.UnmarshalVT(entry.Control), "decode control")
	if begin := control.GetSplitBegin(); begin != nil {
		if begin.State = pb.Split_STATE_RUNNING; begin.HasRightParent(shardID) {
			summary.claims[ids.SplitID(begin.Id)] = begin
		} else {
			summary.splits[ids.SplitID(begin.Id)] = begin
		}
	}
	if ended := summary.findRecord(shardID, control.GetSplitAbort().GetSplitId()); ended.HasParent(shardID) &&
		control.GetSplitAbort().IsRelease == ended.HasRightParent(shardID) {
		ended.State = pb.Split_STATE_ABORTED
	}
	ended := summary.findRecord(shardID, control.GetSplitCommit().GetSplitId())
	if isCutover = ended.GetState() == pb.Split_STATE_RUNNING; isCutover {
		ended.State = pb.Split_STATE_COMPLETED
	}
	return isCutover
}

// checkOwners checks that each key had one writable owner at a time: every
// write took effect in exactly one log, and in version order a partition's
// owner changed only from a shard to one of its descendants.
//
// In a recovered range, a write may be in no observed log: the recovery commits
// the survivor's last entries, and those of a shard's only voter cross no network.
func (m *monitor) checkOwners(summary logSummary, final map[string]*pb.Record) {
	m.checkMerges(summary)
	creations := map[ids.ShardID]*pb.Split{}
	for _, split := range summary.splits {
		if split.State == pb.Split_STATE_COMPLETED {
			for _, child := range split.ListChildIDs() {
				creations[child] = split
			}
		}
	}
	for _, order := range m.rebuilds {
		creations[order.Shard.ShardID()] = &pb.Split{ParentId: order.SourceShardId}
	}
	var markers []*pb.Record
	for _, operation := range m.cluster.History.operations {
		marker, owners := final[string(operation.markerKey)], summary.owners[string(operation.markerKey)]
		switch {
		case marker != nil && len(owners) == 1:
			markers = append(markers, marker)
		case len(owners) == 0 && m.isRecovered(keys.GetPartitionRange(operation.markerKey)):
		case marker != nil || len(owners) > 0:
			m.cluster.Failf("shards %v committed a write that ended as {%v}: %v", owners, marker, operation)
		}
	}
	slices.SortStableFunc(markers, func(a, b *pb.Record) int { return int(a.Version) - int(b.Version) })
	lastOwners := map[string]ids.ShardID{}
	for _, marker := range markers {
		partition, owner := string(keys.Partition(marker.Key)), summary.owners[string(marker.Key)][0]
		ancestor := owner
		for ancestor != 0 && ancestor != lastOwners[partition] {
			creation := creations[ancestor]
			if creation == nil { // A recovered shard may have split while it had one voter.
				creation = &pb.Split{ParentId: m.findLastRebuild(marker.Key, ancestor)}
			}
			if ancestor = ids.ShardID(creation.GetParentId()); creation.IsMerge() && partition >= string(creation.Key) {
				ancestor = ids.ShardID(creation.Parents[1].Id)
			}
		}
		if ancestor != lastOwners[partition] {
			m.cluster.Failf("shard %d wrote {%v} after shard %d had owned the partition", owner, marker, lastOwners[partition])
		}
		lastOwners[partition] = owner
	}
}
