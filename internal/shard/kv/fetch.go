package kv

import (
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// A fetch ends with the write that takes its rows to maxFetchBytes.
const maxFetchBytes = 1 << 20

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
	// for the idempotency key. Records that evaluation does not read stay zero. A
	// load has one for each conditional record, and an unused last one.
	rows []fetchedRow
	// operandCount is the number of rows that were read, without the idempotency key's.
	operandCount int
	// isOversized says that rows is incomplete, because it passed pb.MaxStoredOperandBytes.
	isOversized bool
}

// fetchedRow is a stored record, with the hash of its key.
type fetchedRow struct {
	record
	hash keyHash
}

// Fetch reads the rows of writes from source. It is the part of evaluation
// that may touch the disk, and it runs in parallel, before the ordered step.
// A small request can name large rows, so Fetch may cover only a prefix of writes.
// It returns the length of that prefix, at least 1, and the size of its rows.
func Fetch(source RowSource, cached CachedVersions, writes []Write) (writeCount, rowBytes int, err error) {
	plan := fetchPlans.Get().(*fetchPlan)
	defer plan.release()
	plan.addWrites(writes)
	targets := cached.resolveTargets(plan.targets)
	for index := range targets {
		plan.storeKeys = append(plan.storeKeys, targets[index].storeKey)
	}
	source.Prefetch(plan.storeKeys)
	current, operandBytes := 0, 0
	for index := range targets {
		target := &targets[index]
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
		row, err := source.Get(target.storeKey)
		if err == nil {
			target.row.record, err = decodeRecord(row)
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

// fetchTarget is one row to read, and where it goes.
type fetchTarget struct {
	storeKey   []byte
	writeIndex int
	row        *fetchedRow
	// condition is nil unless the row is only tested.
	condition *pb.Condition
}

// fetchPlan is the scratch space of one fetch.
type fetchPlan struct {
	targets   []fetchTarget
	storeKeys [][]byte
	keyBuffer []byte
}

var fetchPlans = sync.Pool{New: func() any { return new(fetchPlan) }}

func (p *fetchPlan) release() {
	clear(p.targets)
	p.targets, p.storeKeys, p.keyBuffer = p.targets[:0], p.storeKeys[:0], p.keyBuffer[:0]
	fetchPlans.Put(p)
}

// addTarget takes p.keyBuffer with the target's key appended.
func (p *fetchPlan) addTarget(keyBuffer []byte, writeIndex int, row *fetchedRow, condition *pb.Condition) {
	p.targets, p.keyBuffer = append(p.targets, fetchTarget{keyBuffer[len(p.keyBuffer):], writeIndex, row, condition}), keyBuffer
}

// addWrites allocates the rows of writes, and lists those to read, in order.
func (p *fetchPlan) addWrites(writes []Write) {
	rowCount := 0
	for index := range writes {
		rowCount += countRows(writes[index].Request)
	}
	rows := make([]fetchedRow, rowCount)
	for writeIndex := range writes {
		write := &writes[writeIndex]
		count := countRows(write.Request)
		write.rows, rows, write.operandCount = rows[:count], rows[count:], 0
		for index, loaded := range write.Request.Load.GetConditionalRecords() {
			write.rows[index].hash = hashKey(loaded.Key)
			p.addTarget(keys.AppendRecordKey(p.keyBuffer, loaded.Key), writeIndex, &write.rows[index], nil)
		}
		txn := write.Request.Txn
		if txn == nil {
			continue
		}
		conditionRows, mutationRows, idempotencyRow := write.splitRows()
		for index, condition := range txn.Conditions {
			conditionRows[index].hash = hashKey(condition.Key)
			p.addTarget(keys.AppendRecordKey(p.keyBuffer, condition.Key), writeIndex, &conditionRows[index], condition)
		}
		for index, mutation := range txn.Mutations {
			if mutationRows[index].hash = hashKey(mutation.Key); readsRecord(mutation) {
				p.addTarget(keys.AppendRecordKey(p.keyBuffer, mutation.Key), writeIndex, &mutationRows[index], nil)
			}
		}
		if len(txn.IdempotencyKey) > 0 {
			p.addTarget(appendIdempotencyKey(p.keyBuffer, txn), writeIndex, idempotencyRow, nil)
			idempotencyRow.hash = hashKey(p.targets[len(p.targets)-1].storeKey)
		}
	}
}

func countRows(request *pb.Request) int {
	if txn := request.Txn; txn != nil {
		return len(txn.Conditions) + len(txn.Mutations) + 1
	}
	return len(request.Load.GetConditionalRecords()) + 1
}

func (w *Write) splitRows() (conditions, mutations []fetchedRow, idempotency *fetchedRow) {
	conditionCount, last := len(w.Request.Txn.Conditions), len(w.rows)-1
	return w.rows[:conditionCount], w.rows[conditionCount:last], &w.rows[last]
}

func readsRecord(mutation *pb.Mutation) bool {
	return mutation.Kind == pb.Mutation_KIND_INCREMENT || mutation.Kind == pb.Mutation_KIND_SET_TTL
}

func appendIdempotencyKey(buffer []byte, txn *pb.TxnRequest) []byte {
	return keys.AppendIdempotencyKey(buffer, keys.Partition(txn.Mutations[0].Key), txn.IdempotencyKey)
}
