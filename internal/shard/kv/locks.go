package kv

import (
	"bytes"
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// A request that meets a lock is not evaluated. Its failure names the lock holders, and its node sends it again once they are gone.

// checkTxnLocks returns nil if no lock blocks write. The mutations that have reservations are exempt.
func (e *Evaluator) checkTxnLocks(write *Write, reservations map[int]*statepb.TxnLock) *pb.Failure {
	if failure := e.checkFences(write); failure != nil || !e.txns.HasLocks() {
		return failure
	}
	var blockers txntable.Blockers
	for index := range write.conditions {
		e.txns.AddReadBlockers(&blockers, write.conditions[index].key, e.entry.LogTime)
	}
	for index := range write.mutations {
		if m := &write.mutations[index]; m.kind == pb.Mutation_KIND_GET {
			e.txns.AddReadBlockers(&blockers, m.key, e.entry.LogTime)
		} else if reservations[index] == nil {
			e.txns.AddWriteBlockers(&blockers, m.key)
		}
	}
	return blockers.NewFailure()
}

// refuseLockedLoad refuses a load with a fenced key, or whose first record is locked. A later lock ends the load's prefix; see beginLoad.
func (e *Evaluator) refuseLockedLoad(load *pb.LoadRequest, response *pb.Response) bool {
	for index, loaded := range load.ListRecords() {
		// No key has the highest version. Every import probes each shard with such a condition.
		isProbe := index < len(load.ExpectedVersions) && load.ExpectedVersions[index] == math.MaxUint64 && !load.Session.GetUnconditional()
		if fence := e.txns.FindKeyFence(loaded.Key); fence != nil && !isProbe {
			setRejection(fence.NewFailure(), response)
			return true
		}
	}
	var blockers txntable.Blockers
	for _, loaded := range load.ListRecords() {
		if e.txns.AddWriteBlockers(&blockers, loaded.Key); len(blockers) == 0 || blockers.IsSufficient(e.entry.LogTime) {
			break
		}
	}
	if len(blockers) > 0 {
		setRejection(blockers.NewFailure(), response)
	}
	return len(blockers) > 0
}

// isLocked reports whether the record must not be written.
func (e *Evaluator) isLocked(userKey []byte) bool { return e.txns.IsLocked(userKey) }

// lockedError ends a read that has met a lock.
type lockedError struct{ txntable.Blockers }

func (lockedError) Error() string { return "record is locked" }

func convertBlockers(blockers txntable.Blockers) error {
	if len(blockers) == 0 {
		return nil
	}
	return lockedError{blockers}
}

// trimLockedKeys returns the keys before the first partition in which a lock blocks one of them.
// In a busy shard, many partitions are rarely all unlocked at once.
func (r *Reader) trimLockedKeys(userKeys [][]byte) ([][]byte, error) {
	for _, key := range userKeys {
		if fence := r.Locks.FindKeyFence(key); fence != nil {
			return nil, FencedError{fence}
		}
	}
	if !r.Locks.HasLocks() {
		return userKeys, nil
	}
	var blockers txntable.Blockers
	// A prefix of unsorted keys could divide a partition.
	partitionIndex, isSorted := 0, slices.IsSortedFunc(userKeys, bytes.Compare)
	for index, key := range userKeys {
		if isSorted && !bytes.Equal(keys.Partition(key), keys.Partition(userKeys[partitionIndex])) {
			if len(blockers) == 0 {
				partitionIndex = index
			} else if blockers.IsSufficient(r.LogTime) {
				break
			}
		}
		if r.Locks.AddReadBlockers(&blockers, key, r.LogTime); len(blockers) > 0 && partitionIndex > 0 {
			return userKeys[:partitionIndex], nil
		}
	}
	return userKeys, convertBlockers(blockers)
}

// checkPartitionLocks covers the later requests that read a pinned snapshot, which cannot wait for a release.
func (r *Reader) checkPartitionLocks(key []byte) error {
	partition := keys.Partition(key)
	_, blockers := r.Locks.FindScanBlockers(keys.Range{Start: partition, End: keys.PrefixEnd(partition)}, r.LogTime)
	return convertBlockers(blockers)
}

// trimFencedRange is trimLockedRange for fences.
func (r *Reader) trimFencedRange(scanned keys.Range) (keys.Range, error) {
	fence := r.Locks.FindFence(scanned)
	if fence == nil {
		return scanned, nil
	}
	if partition := keys.Partition(fence.Start); bytes.Compare(partition, scanned.Start) > 0 {
		return keys.Range{Start: scanned.Start, End: partition}, nil
	}
	return scanned, FencedError{fence}
}

// trimLockedRange returns the part of scanned before the first partition in which a lock blocks it.
func (r *Reader) trimLockedRange(scanned keys.Range) (keys.Range, error) {
	partition, blockers := r.Locks.FindScanBlockers(scanned, r.LogTime)
	if bytes.Compare(partition, scanned.Start) > 0 {
		return keys.Range{Start: scanned.Start, End: partition}, nil
	}
	return scanned, convertBlockers(blockers)
}
