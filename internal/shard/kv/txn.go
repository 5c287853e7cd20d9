package kv

import (
	"bytes"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func setRejection(failure *pb.Failure, response *pb.Response) {
	*response = pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure}
}

func (e *Evaluator) evaluateTxn(write *Write, response *pb.Response) {
	defer func() { clear(e.staged) }() // The values alias the request's frame.
	if failure := e.checkOperands(write); failure != nil {
		setRejection(failure, response)
	} else if write.phase != nil {
		e.evaluatePhase(write, response)
	} else if failure := e.checkTxnLocks(write, nil); failure != nil {
		setRejection(failure, response)
	} else if e.stageMutations(write, e.getNextVersion(), response); response.Outcome == pb.Outcome_OUTCOME_APPLIED && !e.refuseUnorderedMutations(write, response) {
		for index := range e.staged {
			e.putRecord(write.mutations[index].hashedKey, e.staged[index])
		}
		response.Version = uint64(e.assignVersion())
	}
}

// stageMutations sets the response's outcome and results, and e.staged. For a conflict,
// it returns the index of the failed operation among the conditions and then the mutations.
func (e *Evaluator) stageMutations(write *Write, version ids.Version, response *pb.Response) (conflictIndex int) {
	setConflict := func(current *pb.Record) {
		response.Outcome, response.Current, response.Counters, response.Records = pb.Outcome_OUTCOME_CONFLICT, current, nil, nil
	}
	for index := range write.conditions {
		c := &write.conditions[index]
		if current := e.getRecord(c.hashedKey, &write.operands[index]); !c.isMetBy(current) {
			setConflict(write.reportConflict(index, current))
			return index
		}
	}

	keptBytes, operands := 0, write.operands[len(write.conditions):]
	e.staged = e.staged[:0]
	for index := range write.mutations {
		m := &write.mutations[index]
		next := record{version: version, value: m.value}
		if m.ttlMs > 0 {
			next.expiry = e.computeExpiry(write, m.ttlMs)
		}
		switch {
		case m.kind == pb.Mutation_KIND_DELETE:
			next = record{}
		case m.readsRecord():
			current := e.getRecord(m.hashedKey, &operands[0])
			if !m.modifyRecord(e.getStaged(write, m.key, current), &next, response, &e.counters) {
				setConflict(current.toProto(m.key))
				return len(write.conditions) + index
			}
			keptBytes, operands = keptBytes+len(next.value), operands[1:]
		}
		e.staged = append(e.staged, next)
	}
	// Fetch has not seen the values of the overlay, nor the transaction's own.
	if response.Outcome = pb.Outcome_OUTCOME_APPLIED; keptBytes > pb.MaxStoredOperandBytes {
		setRejection(oversizedOperands, response)
	}
	return 0
}

// prepareConflict builds the conflict that a plain write has if its first condition's row does not change.
// That takes the allocation of most failed holds out of the ordered step.
func (w *Write) prepareConflict(logTime ids.Timestamp) {
	if w.isPlain() && len(w.conditions) > 0 && w.droppedBytes == nil {
		if stored := w.operands[0].asOf(logTime); stored.isPresent() && !w.conditions[0].isMetBy(stored) {
			w.storedConflict = stored.toProto(w.conditions[0].key)
		}
	}
}

// reportConflict returns current as the record of a failed condition.
func (w *Write) reportConflict(conditionIndex int, current record) *pb.Record {
	if stored := &w.operands[0]; conditionIndex == 0 && w.storedConflict != nil &&
		current.version == stored.version && current.expiry == stored.expiry && bytes.Equal(current.value, stored.value) {
		return w.storedConflict
	}
	return current.toProto(w.conditions[conditionIndex].key)
}

func (e *Evaluator) getRecord(key hashedKey, fetched *record) record {
	return e.records.get(key, fetched).asOf(e.entry.LogTime)
}

// getStaged returns key's record after the transaction's earlier mutations.
func (e *Evaluator) getStaged(write *Write, key []byte, current record) record {
	for index, staged := range slices.Backward(e.staged) {
		if bytes.Equal(write.mutations[index].key, key) {
			return staged
		}
	}
	return current
}

func (c *condition) isMetBy(current record) bool {
	switch c.kind {
	case pb.Condition_KIND_ABSENT:
		return !current.isPresent()
	case pb.Condition_KIND_PRESENT:
		return current.isPresent()
	case pb.Condition_KIND_VERSION_EQUALS:
		return current.version == c.version
	default:
		return current.isPresent() && bytes.Equal(current.value, c.value)
	}
}

// modifyRecord completes next for a mutation that reads current, and returns
// false on a conflict.
func (m *mutation) modifyRecord(current record, next *record, response *pb.Response, counters *counterChunk) bool {
	switch m.kind {
	case pb.Mutation_KIND_SET_TTL:
		next.value = current.value
		return current.isPresent()
	case pb.Mutation_KIND_GET:
		*next, response.Records = current, append(response.Records, current.toProto(m.key))
		return true
	}
	counter, isCounter := current.parseCounter()
	if !isCounter {
		return false
	}
	sum := counter + m.delta
	overflowed := (sum < counter) != (m.delta < 0)
	if overflowed || m.hasMin && sum < m.min || m.hasMax && sum > m.max {
		return false
	}
	next.value = counters.formatCounter(sum)
	if m.ttlMs == 0 {
		next.expiry = current.expiry
	}
	response.Counters = append(response.Counters, sum)
	return true
}
