package kv

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/keys"
)

// RowSource is a consistent view of a store's rows.
type RowSource interface {
	// Get returns nil if storeKey is absent.
	Get(storeKey []byte) ([]byte, error)
	// Prefetch makes a Get of storeKey that follows shortly faster.
	Prefetch(storeKey []byte)
	Scan(span keys.Span, visit func(storeKey, row []byte) (more bool)) error
}

// Write is a write request with the stored rows that its evaluation reads.
type Write struct {
	Request *pb.Request
	// rows holds one record for each condition, one for each mutation, and one
	// for the idempotency key. Those that evaluation does not read stay zero.
	rows []record
}

// Fetch reads the rows of writes from source. It is the part of evaluation
// that may touch the disk, and it runs in parallel, before the ordered step.
func Fetch(source RowSource, writes []Write) error {
	rowCount := 0
	for _, write := range writes {
		rowCount += countRows(write.Request.Txn)
	}
	rows := make([]record, rowCount)
	for index := range writes {
		count := countRows(writes[index].Request.Txn)
		writes[index].rows, rows = rows[:count], rows[count:]
	}
	visitRows(writes, func(storeKey []byte, _ *record) { source.Prefetch(storeKey) })
	var err error
	visitRows(writes, func(storeKey []byte, target *record) {
		if err != nil {
			return
		}
		var row []byte
		if row, err = source.Get(storeKey); err == nil {
			*target, err = decodeRecord(row)
		}
	})
	return err
}

// visitRows passes each row that the evaluation of writes reads.
func visitRows(writes []Write, visit func(storeKey []byte, target *record)) {
	storeKey := make([]byte, 0, 128)
	for index := range writes {
		txn := writes[index].Request.Txn
		if txn == nil {
			continue
		}
		conditionRows, mutationRows, idempotencyRow := writes[index].splitRows()
		for index, condition := range txn.Conditions {
			visit(keys.AppendRecordKey(storeKey, condition.Key), &conditionRows[index])
		}
		for index, mutation := range txn.Mutations {
			if readsRecord(mutation) {
				visit(keys.AppendRecordKey(storeKey, mutation.Key), &mutationRows[index])
			}
		}
		if len(txn.IdempotencyKey) > 0 {
			visit(appendIdempotencyKey(storeKey, txn), idempotencyRow)
		}
	}
}

func countRows(txn *pb.TxnRequest) int {
	if txn == nil {
		return 0
	}
	return len(txn.Conditions) + len(txn.Mutations) + 1
}

func (w *Write) splitRows() (conditions, mutations []record, idempotency *record) {
	conditionCount, last := len(w.Request.Txn.Conditions), len(w.rows)-1
	return w.rows[:conditionCount], w.rows[conditionCount:last], &w.rows[last]
}

func readsRecord(mutation *pb.Mutation) bool {
	return mutation.Kind == pb.Mutation_KIND_INCREMENT || mutation.Kind == pb.Mutation_KIND_SET_TTL
}

func appendIdempotencyKey(buffer []byte, txn *pb.TxnRequest) []byte {
	return keys.AppendIdempotencyKey(buffer, keys.Partition(txn.Mutations[0].Key), txn.IdempotencyKey)
}
