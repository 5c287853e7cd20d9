package kv

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

const typicalKeyBytes = 48

// RowSource is a consistent view of a store's rows.
type RowSource interface {
	// Get returns nil if storeKey is absent.
	Get(storeKey []byte) ([]byte, error)
	// Prefetch makes a Get of each of storeKeys that follows shortly faster.
	Prefetch(storeKeys [][]byte)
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
	// About half of the rows are read. Keys that do not fit in buffer are allocated apart.
	buffer := make([]byte, 0, typicalKeyBytes*rowCount/2)
	storeKeys, targets := make([][]byte, 0, rowCount), make([]*record, 0, rowCount)
	addRow := func(storeKey []byte, target *record) {
		buffer, storeKeys, targets = storeKey[len(storeKey):], append(storeKeys, storeKey), append(targets, target)
	}
	for index := range writes {
		txn := writes[index].Request.Txn
		if txn == nil {
			continue
		}
		writes[index].rows, rows = rows[:countRows(txn)], rows[countRows(txn):]
		conditionRows, mutationRows, idempotencyRow := writes[index].splitRows()
		for index, condition := range txn.Conditions {
			addRow(keys.AppendRecordKey(buffer, condition.Key), &conditionRows[index])
		}
		for index, mutation := range txn.Mutations {
			if readsRecord(mutation) {
				addRow(keys.AppendRecordKey(buffer, mutation.Key), &mutationRows[index])
			}
		}
		if len(txn.IdempotencyKey) > 0 {
			addRow(appendIdempotencyKey(buffer, txn), idempotencyRow)
		}
	}
	source.Prefetch(storeKeys)
	for index, storeKey := range storeKeys {
		row, err := source.Get(storeKey)
		if err == nil {
			*targets[index], err = decodeRecord(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
