package kv

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
)

// maxLargeKeyCount bounds Evaluator.largeKeys. A key that it forgets costs one more fetch among the small writes.
const maxLargeKeyCount = 1024

// EstimateCopiedBytes returns the size of the stored values that write would log if it were evaluated next: those
// that it gets or whose TTL it changes, or that of its idempotency key's conflict. It omits the copies that a rate limit bounds.
func (e *Evaluator) EstimateCopiedBytes(write *Write) (byteCount int) {
	if !write.copiesValue && (write.idempotency == nil || write.request.GetTxn() == nil) || e.isReplay(write) {
		return 0
	}
	current := Write{PreparedWrite: write.PreparedWrite, operands: slices.Grow(e.staged[:0], len(write.operands))[:len(write.operands)]}
	e.staged = current.operands
	defer clear(e.staged) // The values alias the request's frame.
	operandCount, operandBytes := 0, 0
	readOperand := func(key hashedKey) (valueBytes int) {
		if operandCount < len(write.operands) {
			current.operands[operandCount] = e.getRecord(key, &write.operands[operandCount])
			valueBytes = len(current.operands[operandCount].value)
		}
		operandCount, operandBytes = operandCount+1, operandBytes+valueBytes
		return valueBytes
	}
	for index := range write.conditions {
		readOperand(write.conditions[index].hashedKey)
	}
	for index := range write.mutations {
		if m := &write.mutations[index]; m.copiesValue() {
			valueBytes := readOperand(m.hashedKey)
			e.recordValueSize(m.hash, valueBytes)
			byteCount += valueBytes
		} else if m.readsRecord() {
			readOperand(m.hashedKey)
		}
	}
	if operandBytes <= smallConflictBytes {
		return byteCount
	}
	if conflict := current.predictConflict(e.entry.LogTime); conflict != nil {
		return e.estimateConflictBytes(write, conflict)
	}
	return byteCount
}

func (e *Evaluator) recordValueSize(key keyHash, valueBytes int) {
	if valueBytes < admission.MinLargeWriteBytes {
		delete(e.largeKeys, key)
		return
	}
	if e.largeKeys == nil || len(e.largeKeys) >= maxLargeKeyCount {
		e.largeKeys = map[keyHash]bool{}
	}
	e.largeKeys[key] = true
}

// CopiesLargeValue reports, without a fetch, whether write copies a value that was large when a write last copied it.
// A prepare comes again after each lock and each abort, and would read that value among the small writes every time.
func (e *Evaluator) CopiesLargeValue(write *PreparedWrite) bool {
	return len(e.largeKeys) > 0 && slices.ContainsFunc(write.mutations, func(m mutation) bool { return m.copiesValue() && e.largeKeys[m.hash] })
}

// copiesValue is true of a get, because the commit logs its record with the result.
func (m *mutation) copiesValue() bool {
	return m.kind == pb.Mutation_KIND_SET_TTL || m.kind == pb.Mutation_KIND_GET
}

func (e *Evaluator) isReplay(write *Write) bool {
	if write.id.sequence != 0 {
		if stored, _ := e.findRetryResult(&write.id); stored != nil {
			return true
		}
	}
	row := write.idempotency
	return row != nil && e.idempotency.get(row.hashedKey, &row.stored).asOf(e.entry.LogTime).isPresent()
}

func (e *Evaluator) estimateConflictBytes(write *Write, conflict *pb.Record) int {
	if write.idempotency == nil || write.request == nil {
		return 0
	}
	valueRow := e.getValueRow(write, getValueRowKey(conflict, checksumValue(conflict.Value)))
	if valueRow.expiry >= e.getTTLBase(write).Add(pb.IdempotencyWindow) {
		return 0
	}
	return len(conflict.Value)
}
