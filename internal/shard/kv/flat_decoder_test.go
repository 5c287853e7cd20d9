package kv

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func encodeRequest(request *pb.Request) []byte {
	encoded, _ := request.MarshalVT() // cannot fail
	return encoded
}

func newClientRequest(txn *pb.TxnRequest) *pb.Request {
	txn.WriteId = &pb.WriteID{ClientLow: 2, Sequence: 1, Watermark: 1, DeadlineMicros: 2e15, SentMicros: 2e15}
	return &pb.Request{Id: 1000, Generation: 2, RemainingMs: 1000, Txn: txn}
}

// checkFlatDecoding requires that a FlatWrite is valid, and equals what the generated decoder and a Preparer yield.
func checkFlatDecoding(t *testing.T, decoder *flatDecoder, encoded []byte) (isFlat bool) {
	flat, isFlat := decoder.decodeRequest(encoded)
	if !isFlat {
		return false
	}
	request, restored := &pb.Request{}, flat.NewRequest()
	require.NoError(t, request.UnmarshalVTUnsafe(encoded))
	require.NoError(t, request.Validate())
	require.False(t, request.IsTxnStep() || request.Txn.NeedsCoordinator())
	restored.Txn = flat.Write.DecodeTxn()
	require.True(t, request.EqualVT(restored))
	expected := prepareWrite(request)
	expected.encodedTxn = flat.Write.encodedTxn
	if flat.Write.conditions == nil {
		flat.Write.conditions = []condition{}
	}
	require.Equal(t, expected, flat.Write)
	require.Equal(t, request.FirstKey(), flat.Write.GetFirstKey())
	require.Equal(t, request.CountElements(), flat.Write.CountElements())
	require.Equal(t, request.EstimateBytes(), flat.Write.EstimateBytes())
	require.Equal(t, request.SummarizeWork(), flat.Write.SummarizeWork())
	require.Equal(t, expected, flat.Write.Detach())
	return true
}

func FuzzFlatDecoder(f *testing.F) {
	bounded := newIncrement("p#c", -3)
	bounded.Mutations[0].Min, bounded.Mutations[0].Max = new(int64(0)), new(int64(9))
	for _, txn := range []*pb.TxnRequest{newHold("p#a", time.Hour), newDelete("b"), bounded} {
		encoded := encodeRequest(newClientRequest(txn))
		f.Add(encoded)
		f.Add(slices.Concat(encoded, encoded))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) { checkFlatDecoding(t, &flatDecoder{}, encoded) })
}

// setRandomField takes the fields from the descriptor, so new ones are covered too.
func setRandomField(random *rand.Rand, message protoreflect.Message) {
	integers := []int64{0, 1, 2, 3, 4, 5, 50, -1, pb.MaxTTL.Milliseconds(), pb.MaxTTL.Milliseconds() + 1, math.MinInt64}
	longKey := "p#" + string(make([]byte, pb.MaxKeyBytes-2))
	texts := []string{"", "p", "p#", "p#a", "p#b#", "pq#a", longKey, longKey + "x"}
	fields := message.Descriptor().Fields()
	field, integer := fields.Get(random.IntN(fields.Len())), integers[random.IntN(len(integers))]
	if field.IsList() {
		for list, count := message.Mutable(field).List(), []int{0, 2, 127, 128}[random.IntN(4)]; list.Len() != count && list.Len() > 0; {
			if list.Len() > count {
				list.Truncate(count)
			} else {
				list.Append(protoreflect.ValueOf(proto.Clone(list.Get(0).Message().Interface()).ProtoReflect()))
			}
		}
		return
	}
	var value any
	switch message.NewField(field).Interface().(type) {
	case protoreflect.Message:
		message.Mutable(field)
		return
	case []byte:
		value = []byte(texts[random.IntN(len(texts))])
	case bool:
		value = integer != 0
	case protoreflect.EnumNumber:
		value = protoreflect.EnumNumber(integer)
	case uint32:
		value = uint32(integer)
	case uint64:
		value = uint64(integer)
	default:
		value = integer
	}
	message.Set(field, protoreflect.ValueOf(value))
}

func TestExactlyTheValidPlainTransactionsAreFlat(t *testing.T) {
	random, decoder, flatCount := rand.New(rand.NewPCG(1, 2)), &flatDecoder{}, 0
	const requestCount = 10_000
	for range requestCount {
		txn := []*pb.TxnRequest{newHold("p#a", time.Hour), newDelete("p#a"), newIncrement("p#a", 1)}[random.IntN(3)]
		txn.Conditions = newHold("p#a", 0).Conditions
		request := newClientRequest(txn)
		parts := []proto.Message{request, txn, txn.WriteId, txn.Conditions[0], txn.Mutations[0], txn.Mutations[0]}
		for range 1 + random.IntN(3) {
			setRandomField(random, parts[random.IntN(len(parts))].ProtoReflect())
		}
		encoded := encodeRequest(request)
		isPlain := request.Validate() == nil && txn.Phase == nil && len(txn.IdempotencyKey) == 0 && !request.ToFollower && request.Order == nil &&
			txn.WriteId.ClockId == 0 && len(encoded) <= maxFlatBytes
		require.Equal(t, isPlain, checkFlatDecoding(t, decoder, encoded), "%.500v", request)
		if isPlain {
			flatCount++
		}
	}
	require.InDelta(t, requestCount/2, flatCount, requestCount/3)
}

func TestDetachedWriteDoesNotAliasItsFrame(t *testing.T) {
	frame := encodeRequest(newClientRequest(newHold("p#a", time.Hour)))
	expected, _ := new(flatDecoder).decodeRequest(bytes.Clone(frame))
	flat, _ := new(flatDecoder).decodeRequest(frame)
	detached := flat.Write.Detach()
	clear(frame)
	require.Equal(t, expected.Write, detached)
}

func BenchmarkDecodeWrite(b *testing.B) {
	hold := newHold("seat/e42/sec101#r7s12", time.Hour)
	hold.Conditions, hold.Mutations = slices.Repeat(hold.Conditions, 3), slices.Repeat(hold.Mutations, 3)
	encoded := encodeRequest(newClientRequest(hold))
	var decoder RequestDecoder
	b.Run("flat", func(b *testing.B) {
		for b.Loop() {
			decoder.flat.decodeRequest(encoded)
		}
	})
	b.Run("messages", func(b *testing.B) {
		for b.Loop() {
			if request, _ := decoder.messages.DecodeRequest(encoded); request.Validate() == nil && !request.Txn.NeedsCoordinator() {
				prepareWrite(request)
			}
		}
	})
}
