package kv

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// A transaction takes effect at its commit, which can follow a prepare by seconds. So all its TTLs count from the
// commit's TTL base, which the decision stores. Until then a record that a prepare stages, or that one of its gets
// returns, has a pending expiry: the TTL in milliseconds, negated.

func addTTL(base ids.Timestamp, ttlMs uint64) ids.Timestamp {
	return base.Add(time.Duration(ttlMs) * time.Millisecond)
}

// computeExpiry returns a pending expiry if write is a prepare.
func (e *Evaluator) computeExpiry(write *Write, ttlMs uint64) ids.Timestamp {
	if write.phase.GetKind() == pb.TxnPhase_KIND_PREPARE && e.clusterVersion.Allows(ids.FeatureCommitTimes) {
		return -ids.Timestamp(ttlMs)
	}
	return addTTL(e.getTTLBase(write), ttlMs)
}

// resolveExpiry returns expiry unchanged unless it is pending.
func resolveExpiry(expiry, ttlBase ids.Timestamp) ids.Timestamp {
	if expiry < 0 {
		return addTTL(ttlBase, uint64(-expiry))
	}
	return expiry
}

// setLockExpiry takes an expiry that may be pending.
func setLockExpiry(lock *statepb.TxnLock, expiry ids.Timestamp) {
	lock.ExpiresAtMicros, lock.TtlMs = int64(max(expiry, 0)), uint64(max(-expiry, 0))
}

// getCommittedExpiry returns the expiry of the record that lock puts.
func getCommittedExpiry(lock *statepb.TxnLock, commit pb.TxnCommit) ids.Timestamp {
	if lock.TtlMs == 0 {
		return ids.Timestamp(lock.ExpiresAtMicros)
	}
	return addTTL(ids.Timestamp(commit.Time.GetTtlBaseMicros()), lock.TtlMs)
}

// newCommitTime returns nil if the decision of write, a commit, needs no time.
func (e *Evaluator) newCommitTime(write *Write) *pb.TxnCommitTime {
	var ttlBase, hybridTime ids.Timestamp
	if write.phase.HasParticipantTTL() { // That proves the cluster version, even if this node has yet to learn it.
		ttlBase = e.getTTLBase(write)
	}
	if e.clusterVersion.Allows(ids.FeatureCommitTimes) {
		hybridTime = e.entry.HybridTime
	}
	if ttlBase == 0 && hybridTime == 0 {
		return nil
	}
	return &pb.TxnCommitTime{TtlBaseMicros: int64(ttlBase), HybridTimeMicros: int64(hybridTime)}
}
