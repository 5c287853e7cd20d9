package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func prepareWrite(request *pb.Request) *PreparedWrite {
	var preparer Preparer
	preparer.ReserveWrite(request)
	return preparer.PrepareWrite(request)
}

// fillMessage gives every field but an enum a value of its own, and every list two elements.
func fillMessage(message protoreflect.Message, lastValue *byte) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		*lastValue++
		switch field, value := fields.Get(index), *lastValue; {
		case field.IsList():
			fillMessage(message.Mutable(field).List().AppendMutable().Message(), lastValue)
			fillMessage(message.Mutable(field).List().AppendMutable().Message(), lastValue)
		case field.Message() != nil:
			fillMessage(message.Mutable(field).Message(), lastValue)
		case field.Kind() == protoreflect.BytesKind:
			message.Set(field, protoreflect.ValueOf([]byte{value}))
		case field.Kind() != protoreflect.EnumKind:
			valuesByZero := map[any]any{false: true, uint32(0): uint32(value), uint64(0): uint64(value), int64(0): int64(value)}
			message.Set(field, protoreflect.ValueOf(valuesByZero[field.Default().Interface()]))
		}
	}
}

// The fields come from the descriptors, so a new one that a PreparedWrite would lose fails this test.
func TestPreparedWritesKeepEveryField(t *testing.T) {
	var preparer Preparer
	var lastValue byte
	txns := []*pb.TxnRequest{{}, {}}
	for _, txn := range txns {
		fillMessage(txn.ProtoReflect(), &lastValue)
		require.False(t, prepareWrite(&pb.Request{Txn: txn}).IsSelfContained())
		txn.IdempotencyKey, txn.Conditions[1].Kind = nil, pb.Condition_KIND_PRESENT
		txn.Mutations[0].Kind, txn.Mutations[1].Kind = pb.Mutation_KIND_INCREMENT, pb.Mutation_KIND_INCREMENT
	}
	txns = append(txns, newHold("a", 0), newIncrement("b", 1))
	for _, txn := range txns {
		preparer.ReserveWrite(&pb.Request{Txn: txn})
	}
	var writes []*PreparedWrite
	for _, txn := range txns {
		writes = append(writes, preparer.PrepareWrite(&pb.Request{Txn: txn}))
	}
	for index, write := range writes {
		require.True(t, write.IsSelfContained())
		require.True(t, txns[index].EqualVT(write.BuildTxn()), "expected %v, got %v", txns[index], write.BuildTxn())
	}
}
