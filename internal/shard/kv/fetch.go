package kv

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	typicalKeyBytes = 48
	// A fetch ends with the write that takes its rows to maxFetchBytes.
	maxFetchBytes = 1 << 20
)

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
	// RequestTime, if later than the entry's TimeBounds, is the time from which the write's TTLs count.
	RequestTime ids.Timestamp
	// rows holds one record for each condition, one for each mutation, and one
	// for the idempotency key. Those that evaluation does not read stay zero. A
	// load has one for each conditional record, and an unused last one.
	rows []record
	// operandCount is the number of rows that were read, without the idempotency key's.
	operandCount int
	// isOversized says that rows is incomplete, because it passed pb.MaxStoredOperandBytes.
	isOversized bool
}

// Fetch reads the rows of writes from source. It is the part of evaluation
// that may touch the disk, and it runs in parallel, before the ordered step.
// A small request can name large rows, so Fetch may cover only a prefix of writes.
// It returns the length of that prefix, at least 1, and the size of its rows.
func Fetch(source RowSource, writes []Write) (writeCount, rowBytes int, err error) {
	storeKeys, targets := planFetch(writes)
	source.Prefetch(storeKeys)
	current, operandBytes := 0, 0
	for index, target := range targets {
		if target.writeIndex != current {
			if rowBytes >= maxFetchBytes {
				return target.writeIndex, rowBytes, nil
			}
			current, operandBytes = target.writeIndex, 0
		}
		// An oversized transaction may still have a stored result to replay.
		write := &writes[current]
		isOperand := target.row != &write.rows[len(write.rows)-1]
		if isOperand && write.isOversized {
			continue
		}
		row, err := source.Get(storeKeys[index])
		if err == nil {
			*target.row, err = decodeRecord(row)
		}
		if err != nil {
			return 0, 0, err
		}
		if rowBytes += len(row); isOperand {
			write.operandCount++
			operandBytes += len(target.row.value)
			write.isOversized = operandBytes > pb.MaxStoredOperandBytes
		}
	}
	return len(writes), rowBytes, nil
}

// fetchTarget is where a fetched row goes.
type fetchTarget struct {
	writeIndex int
	row        *record
}

// planFetch allocates the rows of writes, and lists those to read, in order.
func planFetch(writes []Write) (storeKeys [][]byte, targets []fetchTarget) {
	rowCount := 0
	for _, write := range writes {
		rowCount += countRows(write.Request)
	}
	rows := make([]record, rowCount)
	// About half of the rows are read. Keys that do not fit in buffer are allocated apart.
	buffer := make([]byte, 0, typicalKeyBytes*rowCount/2)
	storeKeys, targets = make([][]byte, 0, rowCount), make([]fetchTarget, 0, rowCount)
	for writeIndex := range writes {
		write := &writes[writeIndex]
		addRow := func(storeKey []byte, row *record) {
			buffer, storeKeys = storeKey[len(storeKey):], append(storeKeys, storeKey)
			targets = append(targets, fetchTarget{writeIndex, row})
		}
		count := countRows(write.Request)
		write.rows, rows, write.operandCount = rows[:count], rows[count:], 0
		for index, loaded := range write.Request.Load.GetConditionalRecords() {
			addRow(keys.AppendRecordKey(buffer, loaded.Key), &write.rows[index])
		}
		txn := write.Request.Txn
		if txn == nil {
			continue
		}
		conditionRows, mutationRows, idempotencyRow := write.splitRows()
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
	return storeKeys, targets
}

func countRows(request *pb.Request) int {
	if txn := request.Txn; txn != nil {
		return len(txn.Conditions) + len(txn.Mutations) + 1
	}
	return len(request.Load.GetConditionalRecords()) + 1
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
