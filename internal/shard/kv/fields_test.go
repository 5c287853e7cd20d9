package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// describeEffects returns the responses and records that txn produces from several earlier states.
func describeEffects(t *testing.T, txn *pb.TxnRequest) (descriptions []string) {
	for _, earlier := range []*pb.TxnRequest{newDelete("a"), newIncrement("a", -5), newIncrement("a", 1), newIncrement("a", 5)} {
		s := newTestShard(t)
		s.execute(earlier)
		descriptions = append(descriptions, s.execute(txn).String(), s.get("a").String())
	}
	return descriptions
}

// The fields and kinds come from the descriptors, so new ones are covered too.
func TestEveryAcceptedFieldHasAnEffect(t *testing.T) {
	values := map[protoreflect.Kind]any{
		protoreflect.BytesKind: []byte("1"), protoreflect.Uint64Kind: uint64(1), protoreflect.Sint64Kind: int64(1),
	}
	withCondition, withMutation := newDelete("a"), newDelete("a")
	withCondition.Conditions = []*pb.Condition{{Key: []byte("a")}}
	for txn, part := range map[*pb.TxnRequest]proto.Message{
		withCondition: withCondition.Conditions[0], withMutation: withMutation.Mutations[0],
	} {
		message := part.ProtoReflect()
		fields := message.Descriptor().Fields()
		kinds := fields.ByName("kind").Enum().Values()
		for kindIndex := 1; kindIndex < kinds.Len(); kindIndex++ {
			message.Set(fields.ByName("kind"), protoreflect.ValueOfEnum(kinds.Get(kindIndex).Number()))
			withoutField := describeEffects(t, txn)
			for index := range fields.Len() {
				field := fields.Get(index)
				if message.Has(field) {
					continue
				}
				message.Set(field, protoreflect.ValueOf(values[field.Kind()]))
				if (&pb.Request{Txn: txn}).Validate() == nil {
					require.NotEqual(t, withoutField, describeEffects(t, txn), "%v ignores %s", part, field.Name())
				}
				message.Clear(field)
			}
		}
	}
}

func TestReplayStaysMarkedWhenItsOwnAttemptIsRetried(t *testing.T) {
	s, txn := newTestShard(t), newHold("a", time.Hour)
	txn.IdempotencyKey = []byte("once")
	for sequence := uint64(1); sequence <= 2; sequence++ {
		txn.WriteId = s.newWriteID(sequence, false)
		for range 2 {
			require.Equal(t, sequence == 2, s.execute(txn).Replayed)
			s.changeLeader()
		}
	}
}

func TestHighestLoadedVersionCanBeLoadedAgain(t *testing.T) {
	s := newTestShard(t)
	load := func(version uint64) *pb.Response {
		return s.evaluate(&Write{PreparedWrite: prepareWrite(&pb.Request{Load: &pb.LoadRequest{Records: []*pb.Record{{Key: []byte("a"), Version: version}}}})})
	}
	version := pb.GetMaxLoadedVersion(s.now.Add(expiryGrace).Time())
	require.Equal(t, pb.Failure_REASON_INVALID, load(version+1).Failure.GetReason())
	for range 3 {
		assigned := load(version).Version
		require.Greater(t, assigned, version)
		version = assigned
		s.now++
	}
}
