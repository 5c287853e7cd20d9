package kv

import (
	"bytes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// PreparedWrite is a valid write request in the form that fetches and evaluation read. It is immutable.
//
// A decoded transaction is a tree of six messages, and each task that walks it takes a chain of cache
// misses. The writes of one Preparer lie in three arrays, and are built while the messages are in the cache.
type PreparedWrite struct {
	// id is zero if the write has none.
	id         writeID
	conditions []condition
	mutations  []mutation
	// request is nil for a transaction without an idempotency key.
	request *pb.Request
	// phase is nil unless the write is part of a coordinated transaction.
	phase *pb.TxnPhase
}

type writeID struct {
	client              clientID
	sequence, watermark uint64
	deadline, sentTime  ids.Timestamp
	isInDoubt           bool
}

// hashedKey is a user key, or the store key of an idempotency row.
type hashedKey struct {
	key  []byte
	hash keyHash
}

func (k hashedKey) equals(other hashedKey) bool {
	return k.hash == other.hash && bytes.Equal(k.key, other.key)
}

type condition struct {
	hashedKey
	kind    pb.Condition_Kind
	version ids.Version
	value   []byte
}

type mutation struct {
	hashedKey
	kind  pb.Mutation_Kind
	ttlMs uint64
	value []byte
	// increment is nil for every other kind.
	increment *increment
}

type increment struct {
	delta    int64
	min, max *int64
}

// Preparer allocates the PreparedWrites of one batch together. Its zero value is ready.
type Preparer struct {
	writeCount, conditionCount, mutationCount int

	writes     []PreparedWrite
	conditions []condition
	mutations  []mutation
}

// ReserveWrite counts a write request. Every call must precede the first PrepareWrite.
func (p *Preparer) ReserveWrite(request *pb.Request) {
	p.writeCount++
	p.conditionCount += len(request.Txn.GetConditions())
	p.mutationCount += len(request.Txn.GetMutations())
}

// PrepareWrite takes a valid request that was reserved. The result aliases its keys and values.
func (p *Preparer) PrepareWrite(request *pb.Request) *PreparedWrite {
	if p.writes == nil {
		p.writes = make([]PreparedWrite, p.writeCount)
		p.conditions, p.mutations = make([]condition, p.conditionCount), make([]mutation, p.mutationCount)
	}
	w, txn := &cutFirst(&p.writes, 1)[0], request.Txn
	if id := request.WriteID(); id != nil {
		w.id = newWriteID(id)
	}
	if txn == nil || len(txn.IdempotencyKey) > 0 {
		w.request = request
	}
	if txn != nil {
		w.conditions, w.mutations = cutFirst(&p.conditions, len(txn.Conditions)), cutFirst(&p.mutations, len(txn.Mutations))
		w.phase = txn.Phase
		w.copyOperations(txn)
	}
	return w
}

func cutFirst[T any](list *[]T, count int) (first []T) {
	first, *list = (*list)[:count], (*list)[count:]
	return first
}

func newWriteID(id *pb.WriteID) writeID {
	return writeID{
		client: clientID{id.ClientHigh, id.ClientLow}, sequence: id.Sequence, watermark: id.Watermark, isInDoubt: id.InDoubt,
		deadline: ids.Timestamp(id.DeadlineMicros), sentTime: ids.Timestamp(id.SentMicros),
	}
}

func (w *PreparedWrite) copyOperations(txn *pb.TxnRequest) {
	for index, source := range txn.Mutations {
		m := &w.mutations[index]
		m.hashedKey, m.kind, m.ttlMs, m.value = hashKey(source.Key), source.Kind, source.TtlMs, source.Value
		if m.kind == pb.Mutation_KIND_INCREMENT {
			m.increment = &increment{source.Delta, source.Min, source.Max}
		}
	}
	for index, source := range txn.Conditions {
		c := &w.conditions[index]
		c.kind, c.version, c.value = source.Kind, ids.Version(source.Version), source.Value
		// A condition usually tests the key that is written. Later tasks then load only one copy of it.
		if len(w.mutations) > 0 {
			c.hashedKey = w.mutations[min(index, len(w.mutations)-1)].hashedKey
		}
		if !bytes.Equal(c.key, source.Key) {
			c.hashedKey = hashKey(source.Key)
		}
	}
}

// GetSentTime returns the sent_micros of the write's ID, or zero.
func (w *PreparedWrite) GetSentTime() ids.Timestamp { return w.id.sentTime }
