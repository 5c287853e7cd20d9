package txntable

import (
	"iter"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// IteratePendingWrites yields, for each key of keyRange that an intent would write, that intent.
func (t *Table) IteratePendingWrites(keyRange keys.Range) iter.Seq[*statepb.TxnIntent] {
	return func(yield func(*statepb.TxnIntent) bool) {
		t.VisitLocks(keyRange.Start, func(lock HeldLock) bool {
			return keyRange.Contains(lock.Key) && (lock.Mode == statepb.TxnLock_MODE_SHARED || yield(lock.Intent))
		})
	}
}

// IterateOrderedWrites is IteratePendingWrites for the intents whose events a watch can get.
// One from before its partition's lease is not among them, because a watch of its keys starts only after its release.
func (t *Table) IterateOrderedWrites(keyRange keys.Range) iter.Seq[*statepb.TxnIntent] {
	return func(yield func(*statepb.TxnIntent) bool) {
		for intent := range t.IteratePendingWrites(keyRange) {
			if !intent.IsUnwatched && !yield(intent) {
				return
			}
		}
	}
}

// HasTTL reports whether a lock has a TTL that counts from its commit.
func (t *Table) HasTTL() (hasTTL bool) {
	t.VisitLocks(nil, func(lock HeldLock) bool {
		hasTTL = lock.TtlMs != 0
		return !hasTTL
	})
	return hasTTL
}

// GetResolvedTime takes the log time of the table's entry. The log up to there has
// the events of every write to keyRange that committed before the result, since a commit follows its prepares.
func (t *Table) GetResolvedTime(keyRange keys.Range, logTime ids.Timestamp) ids.Timestamp {
	for intent := range t.IterateOrderedWrites(keyRange) {
		logTime = min(logTime, ids.Timestamp(intent.LogTimeMicros))
	}
	t.visitPostponed(keyRange, func(list *postponedList) bool {
		logTime = min(logTime, list.earliestTime)
		return true
	})
	return logTime
}

// GetPrecedingVersion bounds the versions of the intents that may have committed before the transaction of intent was sent.
func GetPrecedingVersion(intent *statepb.TxnIntent) uint64 {
	return intent.Version - 1 - intent.UnansweredVersionCount
}
