package node

import (
	"errors"
	"slices"
	"syscall"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/health"
)

// A store that keeps failing is not known to be damaged, but it pins the node's log and
// memory. Its replica therefore stops as damaged, which is reversible, and a snapshot rebuilds it
// in another directory. It stops only while a majority of the shard reports no
// trouble, so a fault on all replicas stops none. See journal/bug-hang-24-failing-store.md.
//
// A member with only latent damage still serves, and may complete that majority beside a
// healthy one. Of two such members, the one with the lower ID stops first.

const (
	storeFailureTimeout = 10 * time.Second
	// A failing store may verify. It is not reinstated until snapshotWaitTimeout after the stop, or after a snapshot's last file.
	snapshotWaitTimeout = 10 * time.Second
)

// failureSurvey is the latest query of a failing replica to the other members. replicaSet.mu guards it.
type failureSurvey struct {
	failureStartTime time.Duration
	nonce            uint64
	// commitIndex is that of the time of the query. minIndex is the previous survey's, which a healthy member must hold.
	commitIndex, minIndex ids.Index
	// replies has those of the members that can serve.
	replies map[ids.ReplicaID]*peerpb.RecoveryReply
}

// allowsStop reports whether the shard serves, and can send a snapshot, without the replica of record, which has failure.
func (s *failureSurvey) allowsStop(record *statepb.Catalog, failure error) bool {
	isHealthy := func(member *pb.Replica) bool {
		reply := s.replies[member.ReplicaID()]
		return reply != nil && !reply.Impaired
	}
	return slices.ContainsFunc(record.Shard.Replicas, isHealthy) && raftgroup.HasQuorum(record.Shard, func(member *pb.Replica) bool {
		return isHealthy(member) || s.replies[member.ReplicaID()] != nil && (!health.IsLatentDamage(failure) || member.ReplicaId > record.ReplicaId)
	})
}

// getStoreFailure returns the error that holds up the replica of record, or nil. A child
// that has not started has the error of the frozen ancestor that must cut it.
func (s *replicaSet) getStoreFailure(record *statepb.Catalog) error {
	owner := record
	for owner.IsPending() && s.get(owner.Shard.ShardID()) == nil {
		owner = s.shared.Catalog.Get(ids.ShardID(owner.ParentId))
	}
	if r := s.get(owner.GetShard().ShardID()); r != nil && !record.IsFrozen() {
		return r.GetStoreFailure()
	}
	return nil
}

// isResourceShortage reports whether err would strike any store of the node, so that no snapshot can help.
func (s *replicaSet) isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) ||
		errors.Is(err, syscall.ENOSPC) && s.node.IsDiskLow()
}

// stopFailingReplicas evaluates each failing replica's survey, and starts the next.
func (s *replicaSet) stopFailingReplicas() {
	// A child that has no space for its first flush keeps its parent, whose deletion may be the only source of that space.
	needsSpaceByParent := map[uint64]bool{}
	retainsNeededSpace := func(record *statepb.Catalog, err error) bool {
		if !record.IsPending() || !errors.Is(err, syscall.ENOSPC) || s.get(record.Shard.ShardID()) == nil {
			return false
		}
		if _, isKnown := needsSpaceByParent[record.ParentId]; !isKnown {
			needsSpaceByParent[record.ParentId] = s.needsSpaceOfAncestors(record)
		}
		return needsSpaceByParent[record.ParentId]
	}
	for _, shard := range s.shared.Catalog.Shards() {
		record := s.shared.Catalog.Get(shard)
		err := s.getStoreFailure(record)
		s.mu.Lock()
		survey := s.failureSurveys[shard]
		delete(s.failureSurveys, shard)
		s.mu.Unlock()
		if err == nil || s.isResourceShortage(err) && !retainsNeededSpace(record, err) {
			continue
		}
		record = s.findNewestMembers(record)
		switch {
		case survey == nil:
			s.startSurvey(record, &failureSurvey{failureStartTime: s.shared.Runtime.Elapsed()})
		case s.shared.Runtime.Elapsed()-survey.failureStartTime < storeFailureTimeout:
			s.startSurvey(record, survey)
		case survey.allowsStop(record, err):
			s.stopFailingReplica(shard, err)
		default:
			s.requestSnapshotIfUnstarted(record, err)
			s.startSurvey(record, survey)
		}
	}
}

func (s *replicaSet) startSurvey(record *statepb.Catalog, previous *failureSurvey) {
	shard, nonce := record.Shard.ShardID(), s.shared.Runtime.Uint64()
	s.mu.Lock()
	s.failureSurveys[shard] = &failureSurvey{
		failureStartTime: previous.failureStartTime, nonce: nonce, replies: map[ids.ReplicaID]*peerpb.RecoveryReply{},
		commitIndex: s.shared.Log.Group(shard).HardState().Commit, minIndex: previous.commitIndex,
	}
	s.mu.Unlock()
	s.sendToMembers(record, &peerpb.ReplicaMessage{RecoveryQuery: &peerpb.RecoveryQuery{Nonce: nonce, HasFloor: true}})
}

func (s *replicaSet) recordSurveyReply(shard ids.ShardID, sender ids.ReplicaID, reply *peerpb.RecoveryReply) {
	if reply.GetShard() == nil || reply.Damaged || reply.Impaired && !reply.HasOnlyLatentDamage {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if survey := s.failureSurveys[shard]; survey != nil && reply.Nonce == survey.nonce && ids.Index(reply.LastIndex) >= survey.minIndex {
		survey.replies[sender] = reply
	}
}

func (s *replicaSet) stopFailingReplica(shard ids.ShardID, cause error) {
	s.shared.Logger.Error("store keeps failing; waiting for a snapshot", "shard", shard, "error", cause)
	s.mu.Lock()
	report, r := s.getDamageReportLocked(shard), s.running[shard]
	report.cause, report.isFailing, report.snapshotDeadline = cause, true, s.shared.Runtime.Elapsed()+snapshotWaitTimeout
	if s.isUnstartedChildLocked(shard) {
		s.shared.Catalog.Update(nil, func(batch *catalog.Batch) { setState(batch, shard, statepb.Catalog_STATE_DAMAGED) })
	}
	s.mu.Unlock()
	if r != nil {
		s.destroy(r, statepb.Catalog_STATE_DAMAGED)
	}
}

// requestSnapshotIfUnstarted lets a snapshot race the failing cut of a child that its shard needs for a majority.
func (s *replicaSet) requestSnapshotIfUnstarted(record *statepb.Catalog, cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if shard := record.Shard.ShardID(); s.isUnstartedChildLocked(shard) {
		s.getDamageReportLocked(shard).cause = cause
		s.announceCorruption(record)
	}
}

// isUnwritable reports whether openErr is an error of the file system that affects only writes to the store of record.
func (s *replicaSet) isUnwritable(record *statepb.Catalog, openErr error) bool {
	if _, isErrno := errors.AsType[syscall.Errno](openErr); !isErrno || s.isResourceShortage(openErr) {
		return false
	}
	_, err := s.shared.Engine.ReadMark(s.shared.Layout.Store(record.Directory))
	return err == nil
}

func (s *replicaSet) isUnstartedChildLocked(shard ids.ShardID) bool {
	return !s.closed && !s.changing[shard] && s.running[shard] == nil && s.shared.Catalog.Get(shard).State == statepb.Catalog_STATE_PENDING
}

// postponeReinstatementLocked keeps a failing store from preempting the snapshot that is arriving.
// A voter's offer without a term means that the shard has no leader, and ends the wait instead.
func (s *replicaSet) postponeReinstatementLocked(offer *peerpb.SnapshotOffer) {
	report := s.damageReports[offer.Shard.ShardID()]
	if report == nil || !report.isFailing {
		return
	}
	if offer.LeaderTerm == 0 && offer.Shard.FindReplica(ids.ReplicaID(offer.ToReplicaId)).IsVoter() {
		report.snapshotDeadline = 0
	} else if len(offer.Files) > 0 {
		report.snapshotDeadline = s.shared.Runtime.Elapsed() + snapshotWaitTimeout
	}
}
