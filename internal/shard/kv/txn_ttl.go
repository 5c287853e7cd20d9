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
//
// A record's expiry may rest only on the clocks of its own shard. So the home takes the TTL base of a prepare, and a
// participant that of the commit, only if correct clocks can explain it. Then all have the same one.

const (
	// maxTTLBaseLead is the offset between two correct clocks.
	maxTTLBaseLead = 200 * time.Millisecond
	// No correct home sets a TTL base more than maxCommitTTLBaseDelay after its attempt's deadline.
	maxCommitTTLBaseDelay = time.Second
)

// IsTTLBaseAhead reports whether another shard's ttlBase is too late for a shard whose clocks have not passed latest.
func IsTTLBaseAhead(ttlBase, latest ids.Timestamp) bool {
	return ttlBase > latest.Add(expiryGrace+maxTTLBaseLead)
}

func (e *Evaluator) getLatestTime(write *Write) ids.Timestamp {
	return max(e.latestTime, write.RequestTime)
}

func (e *Evaluator) getTTLBase(write *Write) ids.Timestamp {
	latest := e.getLatestTime(write)
	if prepared := ids.Timestamp(write.phase.GetPrepared().GetCommitTime().GetTtlBaseMicros()); !IsTTLBaseAhead(prepared, latest) {
		return max(latest.Add(expiryGrace), prepared)
	}
	return latest.Add(expiryGrace)
}

// boundCommit returns commit with a TTL base between the prepare of intent and latest, which follows the commit.
func boundCommit(intent *statepb.TxnIntent, commit pb.TxnCommit, latest ids.Timestamp) pb.TxnCommit {
	ttlBase := ids.Timestamp(commit.Time.GetTtlBaseMicros())
	if IsTTLBaseAhead(ttlBase, latest) {
		ttlBase = latest.Add(expiryGrace)
	}
	if bounded := max(int64(ttlBase), intent.TtlBaseMicros); intent.TtlBaseMicros != 0 && bounded != commit.Time.GetTtlBaseMicros() {
		commit.Time = &pb.TxnCommitTime{TtlBaseMicros: bounded}
	}
	return commit
}

// boundUnreleasedCommit is boundCommit for a backup, which has no release that could read the clocks.
func boundUnreleasedCommit(intent *statepb.TxnIntent, commit pb.TxnCommit) pb.TxnCommit {
	return boundCommit(intent, commit, ids.Timestamp(intent.Attempt.DeadlineMicros).Add(maxCommitTTLBaseDelay))
}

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

// newCommitTime returns nil if write, a prepare or a commit, has no time to pass on. hasTTL proves the cluster version, even if this node has yet to learn it.
func (e *Evaluator) newCommitTime(write *Write, hasTTL bool) *pb.TxnCommitTime {
	var ttlBase, hybridTime ids.Timestamp
	if hasTTL {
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
