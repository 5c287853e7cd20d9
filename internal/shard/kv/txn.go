package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

var oversizedOperands = &pb.Failure{
	Reason: pb.Failure_REASON_INVALID,
	Message: fmt.Sprintf("the stored values that the transaction tests or keeps exceed %d bytes; use fewer keys",
		pb.MaxStoredOperandBytes),
}

// stagedRecord is a mutation's outcome while a later one may still conflict.
type stagedRecord struct {
	key []byte
	record
}

func (e *Evaluator) getTTLBase(write *Write) ids.Timestamp {
	return max(e.ttlBase, write.RequestTime.Add(expiryGrace))
}

func (e *Evaluator) evaluateTxn(write *Write, response *pb.Response) {
	if write.isOversized {
		response.Outcome, response.Failure = pb.Outcome_OUTCOME_REJECTED, oversizedOperands
		return
	}
	txn := write.Request.Txn
	conditionRows, mutationRows, _ := write.splitRows()
	setConflict := func(key []byte, current record) {
		response.Outcome, response.Current, response.Counters = pb.Outcome_OUTCOME_CONFLICT, current.toProto(key), nil
	}
	for index, condition := range txn.Conditions {
		if current := e.getRecord(condition.Key, &conditionRows[index]); !meetsCondition(current, condition) {
			setConflict(condition.Key, current)
			return
		}
	}

	version, keptBytes := e.entry.LastVersion+1, 0
	e.staged = e.staged[:0]
	for index, mutation := range txn.Mutations {
		next := record{version: version, value: mutation.Value}
		if mutation.TtlMs > 0 {
			next.expiry = e.getTTLBase(write).Add(time.Duration(mutation.TtlMs) * time.Millisecond)
		}
		switch {
		case mutation.Kind == pb.Mutation_KIND_DELETE:
			next = record{}
		case readsRecord(mutation):
			current := e.getRecord(mutation.Key, &mutationRows[index])
			if !modifyRecord(e.getStaged(mutation.Key, current), mutation, &next, response) {
				setConflict(mutation.Key, current)
				return
			}
			keptBytes += len(next.value)
		}
		e.staged = append(e.staged, stagedRecord{mutation.Key, next})
	}
	// Fetch has not seen the values of the overlay, nor the transaction's own.
	if keptBytes > pb.MaxStoredOperandBytes {
		response.Outcome, response.Failure, response.Counters = pb.Outcome_OUTCOME_REJECTED, oversizedOperands, nil
		return
	}
	for index := range e.staged {
		e.putRecord(mutationRows[index].hash, e.staged[index].key, e.staged[index].record)
	}
	response.Outcome, response.Version = pb.Outcome_OUTCOME_APPLIED, uint64(e.assignVersion())
}

func (e *Evaluator) getRecord(key []byte, fetched *fetchedRow) record {
	return e.records.get(key, fetched).asOf(e.entry.LogTime)
}

// getStaged returns key's record after the transaction's earlier mutations.
func (e *Evaluator) getStaged(key []byte, current record) record {
	for _, staged := range slices.Backward(e.staged) {
		if bytes.Equal(staged.key, key) {
			return staged.record
		}
	}
	return current
}

func meetsCondition(current record, condition *pb.Condition) bool {
	switch condition.Kind {
	case pb.Condition_KIND_ABSENT:
		return !current.isPresent()
	case pb.Condition_KIND_PRESENT:
		return current.isPresent()
	case pb.Condition_KIND_VERSION_EQUALS:
		return current.version == ids.Version(condition.Version)
	default:
		return current.isPresent() && bytes.Equal(current.value, condition.Value)
	}
}

// modifyRecord completes next for a mutation that reads current, and returns
// false on a conflict.
func modifyRecord(current record, mutation *pb.Mutation, next *record, response *pb.Response) bool {
	if mutation.Kind == pb.Mutation_KIND_SET_TTL {
		next.value = current.value
		return current.isPresent()
	}
	var counter int64
	if current.isPresent() {
		var err error
		if counter, err = strconv.ParseInt(string(current.value), 10, 64); err != nil {
			return false
		}
	}
	sum := counter + mutation.Delta
	overflowed := (sum < counter) != (mutation.Delta < 0)
	if overflowed || mutation.Min != nil && sum < *mutation.Min || mutation.Max != nil && sum > *mutation.Max {
		return false
	}
	next.value = strconv.AppendInt(nil, sum, 10)
	if mutation.TtlMs == 0 {
		next.expiry = current.expiry
	}
	response.Counters = append(response.Counters, sum)
	return true
}
