package kv

import (
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// pb.MaxStoredOperandBytes bounds the memory of a fetch, but applies to the records
// that are present when the write is evaluated. A fetch cannot know which of its
// rows will have expired or been replaced by then, so it decides nothing.

var (
	oversizedOperands = &pb.Failure{
		Reason: pb.Failure_REASON_INVALID,
		Message: fmt.Sprintf("the stored values that the transaction tests or keeps exceed %d bytes; use fewer keys",
			pb.MaxStoredOperandBytes),
	}
	staleOperands = &pb.Failure{
		Reason: pb.Failure_REASON_OVERLOADED, Transient: true,
		Message: "large values that the transaction tests were replaced while it read them",
	}
)

// dropExpiringValues takes a write whose first readCount operands hold retainedBytes, which
// is past the limit. It drops the values that expire first, and returns the bytes that remain.
// While a dropped value is present, so are all that stayed, and together they pass the limit.
func (w *Write) dropExpiringValues(readCount, retainedBytes int) int {
	if w.droppedBytes == nil {
		w.droppedBytes = make(map[int]int)
	}
	for retainedBytes > pb.MaxStoredOperandBytes {
		first := -1
		for index, operand := range w.operands[:readCount] {
			if operand.expiry != 0 && len(operand.value) > 0 && (first < 0 || operand.expiry < w.operands[first].expiry) {
				first = index
			}
		}
		if first < 0 {
			break
		}
		w.droppedBytes[first], w.operands[first].value = len(w.operands[first].value), nil
		retainedBytes -= w.droppedBytes[first]
	}
	return retainedBytes
}

// listOperandKeys returns the keys that a transaction reads, in the order of its operands.
func (w *Write) listOperandKeys() (operandKeys []hashedKey) {
	for _, c := range w.conditions {
		operandKeys = append(operandKeys, c.hashedKey)
	}
	for _, m := range w.mutations {
		if m.readsRecord() {
			operandKeys = append(operandKeys, m.hashedKey)
		}
	}
	return operandKeys
}

// checkOperands returns nil if a transaction has every value that its evaluation can read.
func (e *Evaluator) checkOperands(write *Write) *pb.Failure {
	if write.droppedBytes == nil {
		return nil
	}
	operandKeys := write.listOperandKeys()
	presentBytes, isIncomplete := 0, len(write.operands) < len(operandKeys)
	for index, fetched := range write.operands {
		current := e.getRecord(operandKeys[index], &fetched)
		if presentBytes += len(current.value); current.version == fetched.version && len(current.value) < write.droppedBytes[index] {
			presentBytes, isIncomplete = presentBytes+write.droppedBytes[index], true
		}
	}
	switch {
	case !isIncomplete:
		return nil
	case presentBytes > pb.MaxStoredOperandBytes:
		return oversizedOperands
	}
	return staleOperands
}
