package node

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node/replicagc"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// replicaSet holds the running replicas, and delivers their messages. A node
// has no placeholder replicas: nothing votes until it has a store.
type replicaSet struct {
	node   *Node
	shared *replica.Shared
	// storeFailure describes the first failing store, or is nil.
	storeFailure atomic.Pointer[string]
	// confirmedRemovals maps an ids.ShardID to the ids.ReplicaID whose removal a leader has confirmed.
	confirmedRemovals sync.Map
	// spaceRefusals maps an ids.ShardID to its spaceRefusal.
	spaceRefusals sync.Map
	// retainedAncestors holds the ids.ShardID of each replica that only retainForRecovery keeps.
	retainedAncestors sync.Map
	// damagedCount is the number of damaged replicas at the last removeStaleReplicas.
	damagedCount atomic.Uint32

	// mu is taken before the catalog's lock.
	mu      sync.RWMutex
	running map[ids.ShardID]*replica.Replica
	sorted  []*replica.Replica // nil when stale
	// changing holds the shards whose replica is being created or destroyed.
	changing map[ids.ShardID]bool
	parked   parkedMessages
	// damageReports has no entry for a running replica.
	damageReports   map[ids.ShardID]*damageReport
	inspectionCount int
	failureSurveys  map[ids.ShardID]*failureSurvey
	// mergeParents are frozen, and wait for the other parent or for a retry.
	mergeParents map[ids.ShardID]*mergeParent
	// taskCount counts the work on stores that close must wait for.
	taskCount int
	onClosed  func()
	closed    bool
}

func newReplicaSet(n *Node) *replicaSet {
	return &replicaSet{
		node: n, shared: n.shared, running: make(map[ids.ShardID]*replica.Replica),
		changing: make(map[ids.ShardID]bool), damageReports: make(map[ids.ShardID]*damageReport),
		failureSurveys: make(map[ids.ShardID]*failureSurvey), mergeParents: make(map[ids.ShardID]*mergeParent),
	}
}

func (s *replicaSet) get(shard ids.ShardID) *replica.Replica {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.running[shard]
}

// list returns the running replicas in shard order. The caller must not change the slice.
func (s *replicaSet) list() []*replica.Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listLocked()
}

func (s *replicaSet) listLocked() []*replica.Replica {
	if s.sorted == nil {
		s.sorted = slices.SortedFunc(maps.Values(s.running), func(a, b *replica.Replica) int {
			return cmp.Compare(a.ShardID(), b.ShardID())
		})
	}
	return s.sorted
}

func (s *replicaSet) hasSplit(shard ids.ShardID) bool {
	record := s.shared.Catalog.Get(shard)
	return record.IsFrozen() || record.GetState() == statepb.Catalog_STATE_RETIRED
}

func (s *replicaSet) start(options replica.Options) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startLocked(options)
}

func (s *replicaSet) startLocked(options replica.Options) {
	if s.closed {
		options.Store.Close(s.beginTaskLocked())
		return
	}
	r := replica.Start(s.shared, options)
	s.running[r.ShardID()], s.sorted = r, nil
	delete(s.damageReports, r.ShardID())
	s.node.routes.Update(r.View().Route())
	s.parked.deliver(r.ShardID(), r.ID(), r.Receive)
}

func (s *replicaSet) deliver(from ids.NodeID, message *peerpb.ReplicaMessage) {
	shard, to := ids.ShardID(message.ShardId), ids.ReplicaID(message.ToReplicaId)
	if message.Raft != nil && s.node.fence.Load().ExcludesReplica(shard, to) {
		return
	}
	if replicagc.ConfirmsRemoval(message.RecoveryReply, to) {
		s.confirmedRemovals.Store(shard, to)
	}
	s.recordSurveyReply(shard, ids.ReplicaID(message.FromReplicaId), message.RecoveryReply)
	r := s.get(shard)
	if r == nil {
		r = s.handleUndeliverable(from, message)
	}
	switch {
	case r == nil || to < r.ID():
	case to == r.ID():
		r.Receive(from, message)
	default: // The shard removed this replica, and has added the node again.
		s.destroy(r, statepb.Catalog_STATE_REMOVED)
	}
}

// handleUndeliverable parks message or says why its replica is absent. It
// returns the replica instead, if that has just started.
func (s *replicaSet) handleUndeliverable(from ids.NodeID, message *peerpb.ReplicaMessage) *replica.Replica {
	shard := ids.ShardID(message.ShardId)
	s.mu.Lock()
	defer s.mu.Unlock()
	if message.Absence.GetReason() == peerpb.Absence_REASON_MISSING && s.shared.Catalog.Get(shard).GetState() == statepb.Catalog_STATE_DAMAGED {
		s.getDamageReportLocked(shard).missingMembers[ids.ReplicaID(message.FromReplicaId)] = true
	}
	if r := s.running[shard]; r != nil || message.Absence != nil || s.closed {
		return r
	}
	record := s.shared.Catalog.Get(shard)
	reply := &peerpb.ReplicaMessage{
		ShardId: message.ShardId, FromReplicaId: message.ToReplicaId, ToReplicaId: message.FromReplicaId,
	}
	messageType := raftpb.MessageType(message.Raft.GetType())
	isMissing := s.canCreateLocked(shard, ids.ReplicaID(message.ToReplicaId))
	switch {
	case record.GetState() == statepb.Catalog_STATE_RETIRED:
		reply.Absence = &peerpb.Absence{Reason: peerpb.Absence_REASON_RETIRED}
	case message.RecoveryQuery != nil && record.GetReplicaId() < message.ToReplicaId: // the node has never held the replica
		reply.RecoveryReply = &peerpb.RecoveryReply{Nonce: message.RecoveryQuery.Nonce}
	case message.RecoveryQuery != nil && (record.State == statepb.Catalog_STATE_DAMAGED || record.IsPending() && !s.changing[shard]):
		// Its log is intact. Without this answer, no majority could form after a power loss.
		log := s.shared.Log.Group(shard)
		committed, err := s.findCommittedVoters(record)
		if err != nil {
			return nil
		}
		reply.RecoveryReply = &peerpb.RecoveryReply{
			Nonce: message.RecoveryQuery.Nonce, Shard: committed, Damaged: !record.IsPending(), Impaired: true,
			Term: uint64(log.HardState().Term), LastTerm: uint64(log.LastEntry().Term), LastIndex: uint64(log.LastEntry().Index),
		}
	case message.RecoveryReply != nil:
		s.releaseCorruptReplicaLog(shard, message.RecoveryReply)
		return nil
	case message.SplitReport.GetFrozenShard() != nil && !s.holdsShardOrAncestor(message.SplitReport.FrozenShard):
		reply.Absence = &peerpb.Absence{Reason: peerpb.Absence_REASON_NO_ANCESTOR}
	case message.Raft == nil:
		return nil
	case messageType == raftpb.MsgHeartbeat && isMissing:
		reply.Absence = &peerpb.Absence{Reason: peerpb.Absence_REASON_MISSING}
	default:
		s.parked.add(from, message, s.shared.Runtime.Elapsed())
		if messageType != raftpb.MsgPreVote || !isMissing {
			return nil
		}
		reply.Absence = &peerpb.Absence{Reason: peerpb.Absence_REASON_MISSING}
	}
	s.shared.Host.Send(from, reply, reply.RecoveryReply.GetShard().GetReplicas()...)
	return nil
}

// findCommittedVoters is replica.FindCommittedVoters for a replica that does not run.
func (s *replicaSet) findCommittedVoters(record *statepb.Catalog) (*pb.Shard, error) {
	log := s.shared.Log.Group(record.Shard.ShardID())
	return replica.FindCommittedVoters(log, record.Shard, 0, log.HardState().Commit)
}

func (s *replicaSet) expireParked() {
	now := s.shared.Runtime.Elapsed()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parked.expire(now)
}

func (s *replicaSet) notifyPeerChange(node ids.NodeID) {
	for _, r := range s.list() {
		if r.View().Shard.FindReplicaOnNode(node) != nil {
			r.NotifyPeerChange(node)
		}
	}
}

// beginTaskLocked returns the function that ends the task. It takes no lock
// itself, so a store may call it before its Close returns.
func (s *replicaSet) beginTaskLocked() (end func()) {
	s.taskCount++
	return func() {
		s.shared.Runtime.Go(func() {
			s.mu.Lock()
			var onClosed func()
			if s.taskCount--; s.taskCount == 0 {
				onClosed, s.onClosed = s.onClosed, nil
			}
			s.mu.Unlock()
			if onClosed != nil {
				onClosed()
			}
		})
	}
}

func (s *replicaSet) close(done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed, s.onClosed = true, done
	for _, r := range s.listLocked() {
		r.Close(false, s.beginTaskLocked())
	}
	clear(s.running)
	s.sorted = nil
	s.beginTaskLocked()()
}
