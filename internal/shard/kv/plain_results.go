package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// The ordered step encodes the frequent details itself, because the generated code tests each field of pb.Response twice.

// Field numbers of pb.Response and pb.Record.
const (
	responseIDField, responseOutcomeField, responseVersionField             = 1, 2, 3
	responseCountersField, responseCurrentField, responseConflictIndexField = 4, 5, 51
	recordVersionField, recordExpiryField                                   = 3, 4
)

func appendVarintField(buffer []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, protowire.EncodeTag(number, protowire.VarintType)), value)
}

// detailBuffer holds the detail of one result at a time, unless that is larger.
type detailBuffer [1 << 10]byte

func measureConflictResult(current *pb.Record) int {
	return protowire.SizeTag(responseOutcomeField) + 1 + protowire.SizeTag(responseCurrentField) + protowire.SizeBytes(current.SizeVT())
}

// newConflictResult is newResult for a conflict with current.
func (b *detailBuffer) newConflictResult(current *pb.Record) result {
	size := current.SizeVT()
	detail := appendVarintField(b[:0], responseOutcomeField, uint64(pb.Outcome_OUTCOME_CONFLICT))
	detail = protowire.AppendVarint(protowire.AppendTag(detail, responseCurrentField, protowire.BytesType), uint64(size))
	detail = slices.Grow(detail, size)[:len(detail)+size]
	_, _ = current.MarshalToSizedBufferVT(detail) // cannot fail
	return result{detail: detail}
}

// newCounterResult is newResult for a response with one counter.
func (b *detailBuffer) newCounterResult(version uint64, counter int64) result {
	detail := appendVarintField(b[:0], responseOutcomeField, uint64(pb.Outcome_OUTCOME_APPLIED))
	detail = protowire.AppendTag(appendVarintField(detail, responseVersionField, version), responseCountersField, protowire.BytesType)
	encoded := protowire.EncodeZigZag(counter)
	return result{detail: protowire.AppendVarint(append(detail, byte(protowire.SizeVarint(encoded))), encoded)}
}

// newConditionResult is newResultWithoutValue, but omits the failure, and has the index of the failed
// condition in place of its key. A retry brings that key again. It needs ids.FeatureConditionResults.
func (b *detailBuffer) newConditionResult(conditionIndex int, current *pb.Record, reference uint64) result {
	record := appendVarintField(make([]byte, 0, 32), recordVersionField, current.Version)
	record = appendVarintField(record, recordExpiryField, uint64(current.ExpiresAtMicros))
	detail := appendVarintField(b[:0], responseIDField, reference)
	detail = appendVarintField(detail, responseOutcomeField, uint64(pb.Outcome_OUTCOME_UNKNOWN))
	detail = protowire.AppendBytes(protowire.AppendTag(detail, responseCurrentField, protowire.BytesType), record)
	return result{detail: appendVarintField(detail, responseConflictIndexField, uint64(conditionIndex))}
}

// findCondition returns the index of the first condition on key, or -1.
func (w *PreparedWrite) findCondition(key []byte) int {
	for index := range w.conditions {
		if bytes.Equal(w.conditions[index].key, key) {
			return index
		}
	}
	return -1
}

// restoreConflictKey completes a stored response of newConditionResult. A write that has reused the ID of another may lack the condition.
func (w *PreparedWrite) restoreConflictKey(stored *pb.Response) {
	if len(stored.Current.Key) > 0 {
		return
	}
	if index := int(stored.ConflictIndex); index < len(w.conditions) {
		stored.Current.Key = w.conditions[index].key
	}
	stored.ConflictIndex = 0
}
