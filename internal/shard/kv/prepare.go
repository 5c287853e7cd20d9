package kv

import (
	"bytes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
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
	// order is nil unless the write has waited for the intents of a watched partition.
	order *pb.CommitOrder
	// encodedTxn is nil unless the write is that of a FlatWrite.
	encodedTxn []byte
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
	ttlMs uint64
	value []byte
	kind  pb.Mutation_Kind
	// The rest is that of an increment.
	hasMin, hasMax  bool
	delta, min, max int64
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
	w.order = request.Order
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
		m.key, m.kind, m.ttlMs, m.value, m.delta = source.Key, source.Kind, source.TtlMs, source.Value, source.Delta
		m.min, m.hasMin, m.max, m.hasMax = source.GetMin(), source.Min != nil, source.GetMax(), source.Max != nil
	}
	for index, source := range txn.Conditions {
		c := &w.conditions[index]
		c.key, c.kind, c.version, c.value = source.Key, source.Kind, ids.Version(source.Version), source.Value
	}
	hashOperations(w.conditions, w.mutations)
}

func hashOperations(conditions []condition, mutations []mutation) {
	for index := range mutations {
		mutations[index].hash = hashKey(mutations[index].key).hash
	}
	for index := range conditions {
		// A condition usually tests the key that is written. Later tasks then load only one copy of it.
		if c, other := &conditions[index], min(index, len(mutations)-1); other >= 0 && bytes.Equal(c.key, mutations[other].key) {
			c.hashedKey = mutations[other].hashedKey
		} else {
			c.hashedKey = hashKey(c.key)
		}
	}
}

// GetSentTime returns the sent_micros of the write's ID, or zero.
func (w *PreparedWrite) GetSentTime() ids.Timestamp { return w.id.sentTime }

// GetDeletedRange is pb.Request.GetDeletedRange.
func (w *PreparedWrite) GetDeletedRange() (_ keys.Range, deletesRange bool) {
	if w.request == nil {
		return keys.Range{}, false
	}
	return w.request.GetDeletedRange()
}
