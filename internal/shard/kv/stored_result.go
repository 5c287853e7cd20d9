package kv

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// A load supplies idempotency rows, so their content is a client's input. A replay must
// not pass on the fields with which an evaluator instructs a node, such as txn_state.

// storedResultFields has the fields of pb.Response that the result of an idempotency key can have.
var storedResultFields = listResponseFields(
	"id", "outcome", "version", "counters", "current", "failure", "records", "remainder", "conflict_index", "txn_home", "written_by_micros")

func listResponseFields(names ...protoreflect.Name) map[protowire.Number]bool {
	fields, numbers := (&pb.Response{}).ProtoReflect().Descriptor().Fields(), map[protowire.Number]bool{}
	for _, name := range names {
		numbers[fields.ByName(name).Number()] = true
	}
	return numbers
}

// isIdempotencyRowValid reports whether a transaction or a range delete could have stored value.
func isIdempotencyRowValid(value []byte) bool {
	// Each operation adds at most a counter or a record.
	const maxFieldCount = 2 * pb.MaxTxnOperations
	stored, err := readIdempotencyRow(value)
	if err != nil || len(value) > maxIdempotencyRowBytes {
		return false
	}
	if bytes.Equal(stored.detail, missingResult.detail) {
		return true
	}
	fieldCount := 0
	for field := range rpc.ListFields(stored.detail) {
		if fieldCount++; fieldCount > maxFieldCount || !storedResultFields[field.Number] {
			return false
		}
	}
	var response pb.Response
	if stored.fillResponse(&response) != nil || response.WrittenByMicros != 0 && response.Outcome != pb.Outcome_OUTCOME_APPLIED {
		return false
	}
	if isValueOmitted(&response) { // The replay replaces its failure.
		return true
	}
	return response.Failure == nil && (response.Outcome == pb.Outcome_OUTCOME_APPLIED || response.Outcome == pb.Outcome_OUTCOME_CONFLICT && response.Current != nil)
}

// isRemainderValid reports whether remainder, which may be nil, is a proper suffix of the range that write deletes.
func (w *Write) isRemainderValid(remainder *pb.DeleteRangeRequest) bool {
	deletion := w.request.GetDeleteRange()
	return remainder == nil ||
		deletion != nil && bytes.Equal(remainder.End, deletion.End) && bytes.Compare(remainder.Start, deletion.Range().Start) > 0
}

// replayFirstResult answers write from its idempotency row, whose fingerprint matches.
func (e *Evaluator) replayFirstResult(write *Write, value []byte, response *pb.Response) error {
	response.Replayed = true
	if err := e.replayIdempotencyRow(write, value, response); err != nil || isIdempotencyRowValid(value) && write.isRemainderValid(response.Remainder) {
		return err
	}
	_, idempotencyKey := keys.DecodeIdempotencyKey(write.idempotency.key)
	*response = pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: &pb.Failure{
		Reason: pb.Failure_REASON_INVALID, Message: fmt.Sprintf("the loaded result of idempotency key %q is malformed", idempotencyKey),
	}}
	return nil
}
