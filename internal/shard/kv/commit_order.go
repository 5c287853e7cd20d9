package kv

import (
	"bytes"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// A watch reports changes in log order, and a participant logs a transaction's writes only at its release, after the commit.
// So no change to a watched partition may pass an intent that can have committed before that change was sent.
// Such a write fails as if it had met a lock. Its node asks the intents' homes, releases those
// that have committed, and executes it again with a pb.CommitOrder that names the undecided ones.
// If a home does not answer, the write passes once that intent has settled; see postponed_events.go.

// GetLastVersion returns the highest version of the entries so far.
func (e *Evaluator) GetLastVersion() ids.Version { return e.entry.LastVersion }

// SetAnsweredVersion must precede the responses of each entry, with GetLastVersion as it was after that entry.
// An attempt cannot commit before its prepare has been answered, so later intents hold no write back.
func (e *Evaluator) SetAnsweredVersion(version ids.Version) { e.answeredVersion = version }

// checkOrder returns nil if no intent in partitions must precede write, or if it has begun to postpone the write's events.
// Those after throughVersion need not precede it.
func (e *Evaluator) checkOrder(write *Write, partitions keys.Range, throughVersion uint64) *pb.Failure {
	isRelease, hasPostponed := write.request.GetResolution() != nil, e.txns.HasPostponedWrites(partitions)
	// The intent of a release has taken its room, and a settled intent may have to follow it.
	mayPass := hasPostponed && isRelease ||
		(hasPostponed || write.order.GetPassesSettled() && e.clusterVersion.Allows(ids.FeaturePostponedEvents)) &&
			(isRelease || len(write.conditions)+len(write.mutations) > 0) && e.hasRoomToPostpone(write, partitions)
	if hasPostponed && !mayPass {
		return e.txns.FindPostponingIntents(partitions, e.entry.LogTime).NewFailure()
	}
	isPostponing := hasPostponed
	for intent := range e.txns.IterateOrderedWrites(partitions) {
		if intent.Version > throughVersion {
			continue
		}
		switch _, isUndecided := slices.BinarySearch(write.order.GetUndecidedIds(), intent.Attempt.IdLow); {
		case isUndecided:
		case mayPass && txntable.IsSettled(intent, e.entry.LogTime):
			isPostponing = true
		default:
			return &pb.Failure{
				LockHolders: []*pb.LockHolder{txntable.DescribeHolder(intent)},
				Order:       &pb.CommitOrder{ThroughVersion: throughVersion, ShardEnd: e.keyRange.End},
			}
		}
	}
	if isPostponing {
		e.beginPostponedWrite(throughVersion)
	}
	return nil
}

// checkArrivalOrder ignores the intents since the write's first failure, so that a busy partition cannot starve it.
func (e *Evaluator) checkArrivalOrder(write *Write, partitions keys.Range) *pb.Failure {
	// After a merge, a load or a range delete may also cover keys whose versions another shard has assigned.
	if write.order.GetThroughVersion() != 0 && bytes.Equal(write.order.ShardEnd, e.keyRange.End) {
		return e.checkOrder(write, partitions, write.order.ThroughVersion)
	}
	return e.checkOrder(write, partitions, uint64(e.answeredVersion))
}

// checkOrderBeforeEvaluation covers loads, those of a restore too, and the expiries that write would log. It also covers a prepare behind an
// intent whose home must be unavailable, because its own locks would stay as long. Under a mere overload that
// must not happen, since a prepare that waits leaves its coordinator's window.
func (e *Evaluator) checkOrderBeforeEvaluation(write *Write) *pb.Failure {
	if !e.txns.HasLocks() {
		return nil
	}
	isLoad, isPrepare := len(write.listLoadedRecords()) > 0, write.phase.GetKind() == pb.TxnPhase_KIND_PREPARE && write.changesRecords()
	if isPrepare && e.hasPostponedWrites(write.getFirstKey()) { // Its release will not wait, but needs room.
		if partition := keys.GetPartitionRange(write.getFirstKey()); !e.hasRoomToPostpone(write, partition) {
			return e.txns.FindPostponingIntents(partition, e.entry.LogTime).NewFailure()
		}
		isPrepare = false
	}
	for index := range write.watched {
		fetched := &write.watched[index]
		if isLoad || e.records.get(fetched.hashedKey, &fetched.record).isExpired(e.entry.LogTime) ||
			isPrepare && index == 0 && e.hasIntentBefore(fetched.key, e.entry.LogTime.Add(-pb.TxnAttemptLifetime)) {
			if failure := e.checkArrivalOrder(write, keys.GetPartitionRange(fetched.key)); failure != nil {
				return failure
			}
		}
	}
	return nil
}

// refuseUnorderedMutations follows the staging of write, so that a conflict does not wait.
func (e *Evaluator) refuseUnorderedMutations(write *Write, response *pb.Response) bool {
	if len(write.watched) == 0 || !e.txns.HasLocks() || !write.changesRecords() {
		return false
	}
	failure := e.checkArrivalOrder(write, keys.GetPartitionRange(write.watched[0].key))
	if failure != nil {
		setRejection(failure, response)
	}
	return failure != nil
}

func (w *PreparedWrite) changesRecords() bool {
	return slices.ContainsFunc(w.mutations, func(m mutation) bool { return m.kind != pb.Mutation_KIND_GET })
}

// checkReleaseOrder spares a prepare any wait: what committed before its transaction was sent has an earlier intent.
func (e *Evaluator) checkReleaseOrder(write *Write, released *statepb.TxnIntent) *pb.Failure {
	if !write.isPartitionWatched {
		return nil
	}
	return e.checkOrder(write, keys.GetPartitionRange(released.Locks[0].Key), txntable.GetPrecedingVersion(released))
}

// checkRangeOrder covers the partitions that deleted, which has no lock, divides.
func (e *Evaluator) checkRangeOrder(write *Write, deleted keys.Range) *pb.Failure {
	if write.RangeExpiries == nil {
		return nil
	}
	if deleted.Start = keys.Partition(deleted.Start); !keys.IsPartitionBoundary(deleted.End) {
		deleted.End = keys.GetPartitionRange(deleted.End).End
	}
	return e.checkArrivalOrder(write, deleted)
}

// hasIntentBefore reports whether the partition of key lacks a write that may have committed before logTime.
func (e *Evaluator) hasIntentBefore(key []byte, logTime ids.Timestamp) bool {
	return e.txns.HasLocks() && e.txns.GetResolvedTime(keys.GetPartitionRange(key), logTime) < logTime
}
