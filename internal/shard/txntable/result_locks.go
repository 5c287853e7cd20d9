package txntable

import (
	"bytes"
	"cmp"

	"github.com/google/btree"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// idempotencyLock indexes an intent by the idempotency key of its result lock; see kv/result_locks.go.
type idempotencyLock struct {
	partition, idempotencyKey []byte
	intent                    *statepb.TxnIntent
}

func newIdempotencyLock(intent *statepb.TxnIntent) idempotencyLock {
	return idempotencyLock{keys.Partition(intent.Locks[0].Key), intent.ResultLock.GetIdempotencyKey(), intent}
}

func isEarlierIdempotencyLock(a, b idempotencyLock) bool {
	return cmp.Or(bytes.Compare(a.partition, b.partition), bytes.Compare(a.idempotencyKey, b.idempotencyKey)) < 0
}

func (t *Table) addIdempotencyLock(intent *statepb.TxnIntent) {
	if len(intent.ResultLock.GetIdempotencyKey()) == 0 {
		return
	}
	if t.idempotencyLocks == nil {
		t.idempotencyLocks = btree.NewG(treeDegree, isEarlierIdempotencyLock)
	}
	t.idempotencyLocks.ReplaceOrInsert(newIdempotencyLock(intent))
}

func (t *Table) removeIdempotencyLock(intent *statepb.TxnIntent) {
	if len(intent.ResultLock.GetIdempotencyKey()) > 0 && t.HasIdempotencyLocks() {
		t.idempotencyLocks.Delete(newIdempotencyLock(intent))
	}
}

// HasIdempotencyLocks reports whether any result lock has an idempotency key.
func (t *Table) HasIdempotencyLocks() bool {
	return t != nil && t.idempotencyLocks != nil && t.idempotencyLocks.Len() > 0
}

// FindIdempotencyLock returns the intent that locks the result of idempotencyKey in partition, or nil.
func (t *Table) FindIdempotencyLock(partition, idempotencyKey []byte) *statepb.TxnIntent {
	if !t.HasIdempotencyLocks() {
		return nil
	}
	item, _ := t.idempotencyLocks.Get(idempotencyLock{partition: partition, idempotencyKey: idempotencyKey})
	return item.intent
}

// FindWriteIDLock returns the intent that locks the result of id, or nil. firstKey is that of the write, which each of its attempts locks.
func (t *Table) FindWriteIDLock(firstKey []byte, id *pb.WriteID) (holder *statepb.TxnIntent) {
	t.VisitLocks(firstKey, func(lock HeldLock) bool {
		if locked := lock.Intent.ResultLock.GetWriteId(); locked != nil &&
			locked.Sequence == id.Sequence && locked.ClientLow == id.ClientLow && locked.ClientHigh == id.ClientHigh {
			holder = lock.Intent
		}
		return holder == nil && bytes.Equal(lock.Key, firstKey)
	})
	return holder
}
