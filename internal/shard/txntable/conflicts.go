package txntable

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

const (
	// MaxBlockerCount bounds the intents that one request waits for at a time.
	MaxBlockerCount = 64
	// An intent of overdueAge in log time has probably lost its coordinator.
	overdueAge = 500 * time.Millisecond
)

// Blockers lists, without duplicates, some of the intents whose locks a request has met.
type Blockers []*statepb.TxnIntent

func (b *Blockers) addIntent(intent *statepb.TxnIntent) (hasRoom bool) {
	if len(*b) < MaxBlockerCount && !slices.Contains(*b, intent) {
		*b = append(*b, intent)
	}
	return len(*b) < MaxBlockerCount
}

// IsSufficient reports whether a request for many partitions need not look for the locks of later ones.
// Behind an overdue intent it must, so that all those of a dead coordinator are resolved in parallel.
func (b Blockers) IsSufficient(logTime ids.Timestamp) bool {
	return len(b) > 0 && logTime.Sub(ids.Timestamp(b[0].LogTimeMicros)) < overdueAge
}

// NewFailure returns nil if b is empty.
func (b Blockers) NewFailure() *pb.Failure {
	if len(b) == 0 {
		return nil
	}
	failure := &pb.Failure{}
	for _, intent := range b {
		failure.LockHolders = append(failure.LockHolders, DescribeHolder(intent))
	}
	return failure
}

// DescribeHolder returns what any node needs to resolve intent.
func DescribeHolder(intent *statepb.TxnIntent) *pb.LockHolder {
	participant := &pb.TxnParticipant{
		Key: intent.Locks[0].Key, StoresResult: intent.ResultLock != nil, HasTtl: len(intent.ResultLock.GetIdempotencyKey()) > 0,
	}
	participant.IsReadOnly = participant.StoresResult
	for _, lock := range intent.Locks {
		participant.IsReadOnly = participant.IsReadOnly && lock.Mode == statepb.TxnLock_MODE_SHARED
		if lock.Mode == statepb.TxnLock_MODE_RESERVED {
			participant.CounterKeys = append(participant.CounterKeys, lock.Key)
		}
		participant.HasTtl = participant.HasTtl || lock.TtlMs != 0
	}
	return &pb.LockHolder{Attempt: intent.Attempt, Participant: participant}
}

// blocksRead is true of a shared lock once its record is due to expire. Its attempt
// may yet commit on the condition that the record exists, so nobody may see it absent before.
func (l HeldLock) blocksRead(logTime ids.Timestamp) bool {
	return l.Mode != statepb.TxnLock_MODE_SHARED || l.ExpiresAtMicros != 0 && ids.Timestamp(l.ExpiresAtMicros) <= logTime
}

// IsLocked reports whether key has a lock of any mode.
func (t *Table) IsLocked(key []byte) bool {
	_, isLocked := t.FindLock(key)
	return isLocked
}

// FindLock returns one of the locks of key. They all have the same mode.
func (t *Table) FindLock(key []byte) (first HeldLock, isLocked bool) {
	t.VisitLocks(key, func(lock HeldLock) bool {
		first, isLocked = lock, bytes.Equal(lock.Key, key)
		return false
	})
	return first, isLocked
}

// AddWriteBlockers adds the intents that keep key from being written.
func (t *Table) AddWriteBlockers(blockers *Blockers, key []byte) {
	t.VisitLocks(key, func(lock HeldLock) bool { return bytes.Equal(lock.Key, key) && blockers.addIntent(lock.Intent) })
}

// FindRangeBlockers returns the intents that keep any key of keyRange from being written.
func (t *Table) FindRangeBlockers(keyRange keys.Range) (blockers Blockers) {
	t.VisitLocks(keyRange.Start, func(lock HeldLock) bool { return keyRange.Contains(lock.Key) && blockers.addIntent(lock.Intent) })
	return blockers
}

// AddReadBlockers adds the intents that keep key from being read at logTime.
func (t *Table) AddReadBlockers(blockers *Blockers, key []byte, logTime ids.Timestamp) {
	t.VisitLocks(key, func(lock HeldLock) bool {
		return bytes.Equal(lock.Key, key) && (!lock.blocksRead(logTime) || blockers.addIntent(lock.Intent))
	})
}

// FindScanBlockers returns the first partition in which keyRange cannot be read at logTime, and the intents to wait for.
func (t *Table) FindScanBlockers(keyRange keys.Range, logTime ids.Timestamp) (partition []byte, blockers Blockers) {
	t.VisitLocks(keyRange.Start, func(lock HeldLock) bool {
		if !keyRange.Contains(lock.Key) || blockers.IsSufficient(logTime) && !bytes.Equal(keys.Partition(lock.Key), partition) {
			return false
		}
		if !lock.blocksRead(logTime) {
			return true
		}
		if partition == nil {
			partition = keys.Partition(lock.Key)
		}
		return blockers.addIntent(lock.Intent)
	})
	return partition, blockers
}
