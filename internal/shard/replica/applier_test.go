package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
)

func TestUnknownControlCommandIsNeverSkipped(t *testing.T) {
	const splitBeginField, cutField, unknownField = 1, 7, 999
	encodeMessage := func(number protowire.Number, body []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), body)
	}
	decodeCommand := func(command []byte) error {
		retries, err := kv.DecodeRetryTable(nil)
		require.NoError(t, err)
		evaluator := kv.NewEvaluator(1, kv.Base{Retries: retries})
		evaluator.BeginEntry(1, kv.TimeBounds{})
		_, _, _, err = decodeLoggedEntry(&raftpb.Entry{Term: new(uint64(1)), Data: evaluator.FinishEntry(command)})
		return err
	}
	unknownCut := protowire.AppendVarint(protowire.AppendTag(nil, cutField, protowire.VarintType), 99)

	require.NoError(t, decodeCommand(nil))
	require.NoError(t, decodeCommand(encodeMessage(splitBeginField, nil)))
	require.ErrorContains(t, decodeCommand(encodeMessage(unknownField, nil)), "Control has field 999")
	require.ErrorContains(t, decodeCommand(encodeMessage(splitBeginField, encodeMessage(unknownField, nil))), "Split has field 999")
	require.ErrorContains(t, decodeCommand(encodeMessage(splitBeginField, unknownCut)), "has value 99")
}

func FuzzDecodeLoggedEntry(f *testing.F) {
	retries, err := kv.DecodeRetryTable(nil)
	require.NoError(f, err)
	command, err := (&statepb.Control{Command: &statepb.Control_Membership{Membership: &pb.Shard{Id: 2}}}).MarshalVT()
	require.NoError(f, err)
	evaluator := kv.NewEvaluator(1, kv.Base{Retries: retries})
	evaluator.BeginEntry(1, kv.TimeBounds{})
	f.Add(int32(raftpb.EntryNormal), evaluator.FinishEntry(command))
	f.Add(int32(raftpb.EntryConfChangeV2), []byte{})
	f.Fuzz(func(t *testing.T, entryType int32, data []byte) {
		_, control, _, err := decodeLoggedEntry(&raftpb.Entry{Term: new(uint64(1)), Type: new(raftpb.EntryType(entryType)), Data: data})
		if err == nil && control != nil {
			require.Empty(t, control.ProtoReflect().GetUnknown())
		}
	})
}
